#include "planner/correction_policy.h"

#include <fmt/format.h>

#include <cstdlib>

#include "base/text.h"
#include "rules/audit_record.h"

namespace nsrebuild::planner {

void enforce_correction_policy(engine::DatasetReader& reader) {
  if (std::getenv(kRejectCorrectionsVariable) == nullptr) return;
  for (auto cursor = reader.open_cursor(rules::kAuditDataset, {}); cursor->is_valid(); cursor->advance()) {
    const auto record = cursor->get_record();
    if (record.finding != audit::Finding::kPlanCorrected) continue;
    throw Error(fmt::format("{} is set, and inode {:#x} at '{}' has the finding plan-corrected: {}",
                            kRejectCorrectionsVariable, record.inode, escape_name(record.path),
                            record.detail));
  }
}

}  // namespace nsrebuild::planner
