// Completes an interrupted reset of the journals and purge queues. The remains of a journal are false
// evidence: they may hold the creation of a file and lack its removal.
#pragma once

#include "job/filesystem_writer.h"

namespace nsrebuild::publish {

void register_log_reset_task(engine::TaskRegistry& registry);

// Stores what the functions below need outside the plan's runs. Idempotent.
void record_log_reset(engine::StageRunner& runner, const job::RecoveryJob& job,
                      const std::string& progress_label);

// Whether an object of a log has neither its prior nor its planned contents.
bool has_modified_logs(const job::RecoveryJob& job);

// False if no MDS has journaled anything since the scan, which it must to open a session.
bool may_have_served_clients(const job::RecoveryJob& job);

// If the job has reset some objects of the logs, resets the others, except those of a rank to whose logs an
// MDS or another program has written. Requires that every planned directory is written. Idempotent.
void complete_log_reset(const job::FilesystemWriter& writer);

}  // namespace nsrebuild::publish
