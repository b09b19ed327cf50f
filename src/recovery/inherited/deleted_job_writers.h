// A job's writes replace the last writers and versions of objects, also if they are undone. So its datasets
// of list_writer_datasets outlive it in one object beside the job counter, until an MDS has run.
#pragma once

#include <functional>

#include "job/recovery_job.h"

namespace nsrebuild::recovery {

// Call it before `job` is deleted. It also removes the object once an MDS has run.
void store_writers_of_deleted_job(const job::RecoveryJob& job);

using WriterConsumer =
    std::function<void(const std::string& dataset, uint64_t key, std::string_view payload)>;
// Calls `consume` for the records of a deleted job whose number exceeds `job_number`, unless an MDS has
// failed between its deletion and the creation of `job`. Returns whether there is such a job.
bool read_writers_of_deleted_job(const job::RecoveryJob& job, uint64_t job_number,
                                 const WriterConsumer& consume);

}  // namespace nsrebuild::recovery
