// Keeps the planned journal of rank 0 in step with a mount's writes.
#pragma once

#include "job/filesystem_writer.h"

namespace nsrebuild::recovery {

// If a mount has written, replaces rank 0's planned journal, whose truncation event may hold outdated
// dentries. Such a job cannot be undone, so no undo image is needed. Runs after
// transaction::finalize_mount_writes. Idempotent.
void update_root_journal(engine::Coordinator& coordinator, const job::FilesystemWriter& writer);

}  // namespace nsrebuild::recovery
