// The first line of the summary: whether the filesystem is damaged, and how.
#pragma once

#include <string>

#include "plan/plan.h"

namespace nsrebuild::cli {

using FindingCounts = std::map<audit::Finding, uint64_t>;

enum class Verdict : uint8_t {
  kUnknown,        // An earlier release has made the plan.
  kNoDamage,       // Replay explains every finding, except torn entries, unread replicas, stale backtraces.
  kDataUncertain,  // The same, except for kDataUncertain and kSnapshotUncertain.
  kRepairable,     // Every other finding has the severity `repaired`.
  kDamaged,
};

// Returns the counts of the findings that ordinary replay does not explain.
FindingCounts count_damage_findings(const plan::PlanSummary& summary);

Verdict get_verdict(const plan::PlanSummary& summary);
std::string_view get_verdict_name(Verdict verdict);
// Returns one sentence.
std::string format_verdict(const plan::PlanSummary& summary);

}  // namespace nsrebuild::cli
