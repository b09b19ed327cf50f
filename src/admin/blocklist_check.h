// The operator may clear the blocklist, and its entries expire while a plan awaits review.
#pragma once

#include "job/recovery_job.h"

namespace nsrebuild::admin {

// Blocklists again the former clients and the nsrebuild processes that `job` has blocklisted, and those of
// the jobs that it replaces.
void restore_blocklist(const job::RecoveryJob& job, const store::FilesystemInfo& filesystem);

}  // namespace nsrebuild::admin
