// What a job takes over from the jobs that it replaces: see journal/job-replacement.md.
#pragma once

#include <vector>

#include "job/recovery_job.h"

namespace nsrebuild::recovery {

// Returns the jobs before `job`, newest first, without which the filesystem is incomplete. The list ends at a
// complete repair that an MDS has served.
std::vector<job::RecoveryJob> list_required_predecessors(const job::RecoveryJob& job);
// Calls `read_findings` for each of them. Damage to its state is a reason for replacing a job, so it causes
// only a warning, also if `read_findings` throws for it.
void for_each_readable_predecessor(const job::RecoveryJob& job,
                                   const std::function<void(const job::RecoveryJob&)>& read_findings);

// Whether `job` has such predecessors, but was made by a release that did not read them.
bool ignores_predecessors(const job::RecoveryJob& job);

void register_inherited_evidence_tasks(engine::TaskRegistry& registry, const job::RecoveryJob& job);

// Returns the names of the datasets that hold what a job has derived from the last writers of objects.
std::vector<std::string> list_writer_datasets();
// Copies them from the newest earlier job with a plan, deleted or not, unless an MDS has run since that job.
// They include the records of that job's predecessors. Runs before the scan.
void inherit_writer_datasets(engine::StageRunner& runner, const job::RecoveryJob& job);

// Appends the predecessors' unfinished moves and the effects of their mounts to evidence::kEvidenceDataset.
// Also restores the traces of damage that their writes have removed, and lists the directories that they have
// published. Runs after the scan.
void scan_predecessors(engine::StageRunner& runner, const job::RecoveryJob& job);

}  // namespace nsrebuild::recovery
