// A backup as one file: see docs/backup-format.md.
#pragma once

#include "backup/backup_pool.h"

namespace nsrebuild::backup {

// Replaces `path` atomically with a file of mode 0600. Throws Error(kRefused) if a segment is damaged.
void export_backup(const BackupPool& pool, const Manifest& manifest, const std::string& path);

// Throws Error(kRefused), with no backup added, if the file is damaged or is not of `filesystem`. If the pool
// has the same backup, this repairs it.
Manifest import_backup(const BackupPool& pool, const FilesystemIdentity& filesystem, const std::string& path);

}  // namespace nsrebuild::backup
