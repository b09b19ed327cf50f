// The output of the command `preflight`.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "admin/readiness.h"
#include "backup/format.h"

namespace nsrebuild::cli {

enum class KeyState : uint8_t { kComplete, kAbsent, kIncomplete, kUnreadable };
using KeyStates = std::map<std::string, KeyState>;  // By entity name.

struct ReadinessReport {
  admin::Readiness readiness;
  KeyStates key_states;
  std::optional<backup::Manifest> newest_backup;
};

std::string format_readiness(const ReadinessReport& report);
nlohmann::ordered_json make_readiness_json(const ReadinessReport& report);

}  // namespace nsrebuild::cli
