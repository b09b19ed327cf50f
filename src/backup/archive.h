// A backup as one file: see docs/backup-format.md.
#pragma once

#include "backup/backup_pool.h"

namespace nsrebuild::backup {

// Replaces `path` atomically with a file of mode 0600. Throws Error(kRefused) if a segment is damaged.
void export_backup(const BackupPool& pool, const Manifest& manifest, const std::string& path);

// Returns nullopt unless `path` is an export with an intact manifest. Throws Error(kRefused) for a newer
// version.
std::optional<Manifest> read_exported_manifest(const std::string& path);

// Gives the export at `path` a second name, which ends with its id, and returns that.
std::string link_export(const std::string& path, const Manifest& manifest);

// Throws Error(kRefused), with no backup added, if the file is damaged or is not of `filesystem`. If the pool
// has the same backup, this repairs it.
Manifest import_backup(const BackupPool& pool, const FilesystemIdentity& filesystem, const std::string& path);

}  // namespace nsrebuild::backup
