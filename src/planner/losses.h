// Sums the losses of a plan by directory, for the summary that the operator confirms.
#pragma once

#include "engine/task.h"
#include "plan/plan.h"

namespace nsrebuild::planner {

class LossCounter {
 public:
  // `directory_path` is in the format of rules::AuditRecord.
  void add_loss(plan::LossKind kind, std::string_view directory_path, plan::LossAmount amount);
  // Appends the sums to the task's output. Call it before each checkpoint.
  void flush_losses(engine::TaskContext& context);

 private:
  std::map<std::pair<plan::LossKind, std::string>, plan::LossAmount> amounts_;
};

// Returns the first component of `path` if that is a directory, otherwise "/".
std::string get_project_name(std::string_view path, bool is_directory);
// Appends partial counts to kProjectFindingsDataset.
void append_project_summary(const plan::ProjectSummary& project, engine::TaskContext& context);

// Combines the output of all counters, in bounded memory.
std::map<plan::LossKind, plan::LossSummary> summarize_losses(engine::DatasetReader& reader);

}  // namespace nsrebuild::planner
