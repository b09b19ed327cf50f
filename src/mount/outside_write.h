// Finds the writes of other programs that a write of the mount would hide, since it replaces the mtime.
#pragma once

#include "job/filesystem_writer.h"
#include "mount/plan.h"

namespace nsrebuild::mount {

// Both make the job stale.
void record_lost_object(const job::ControlObject& control_object, const store::ObjectId& state_object);
void record_outside_write(const job::RecoveryJob& job, const store::ObjectId& object);

// The result calls record_outside_write for an object that another program has written since the scan began.
// For an object that the scan found and that is lost, it makes `job` stale and throws EIO: the next job could
// not tell the loss from a hole if the object were created again.
job::InspectFunction make_outside_write_detector(const job::RecoveryJob& job, std::shared_ptr<Plan> plan);

}  // namespace nsrebuild::mount
