// The audit log's records as JSON.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "rules/audit_record.h"

namespace nsrebuild::report {

nlohmann::ordered_json make_record_json(const rules::AuditRecord& record);
nlohmann::ordered_json make_lost_changes_json(const rules::LostChanges& changes);
// Null for 0, which is an unknown time.
nlohmann::ordered_json make_time_json(uint32_t seconds);

}  // namespace nsrebuild::report
