// The monitors learn these states from ceph-mgr, some seconds late, and name at most mon_health_max_detail
// PGs for each health check.
#include "store/missing_objects.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "store/ceph_json.h"

namespace nsrebuild::store {

MissingObjects query_missing_objects(RadosClient& client, PoolId pool) {
  const nlohmann::json checks =
      parse_ceph_json(
          client.run_monitor_command({{"prefix", "health"}, {"detail", "detail"}, {"format", "json"}}))
          .at("checks");
  if (checks.contains("MGR_DOWN")) return {};  // The PG states are outdated.
  MissingObjects missing;
  const std::string pg_prefix = fmt::format("{}.", pool);
  const auto add_pgs = [&](const char* code, std::string_view keyword, std::set<uint32_t>& pg_indexes) {
    if (!checks.contains(code)) return;
    for (const nlohmann::json& detail : checks.at(code).at("detail")) {
      // For example "pg 2.1f has 3 unfound objects" or "pg 2.1f is active+recovering+degraded, acting [0,1]".
      const std::string message = detail.at("message");
      const std::vector<std::string> words = absl::StrSplit(message, ' ');
      if (uint32_t index = 0; message.find(keyword) != std::string::npos &&
                              words.at(1).starts_with(pg_prefix) &&
                              absl::SimpleHexAtoi(words[1].substr(pg_prefix.size()), &index)) {
        pg_indexes.insert(index);
      }
    }
  };
  add_pgs("PG_DEGRADED", "recover", missing.recovering_pgs);
  add_pgs("OBJECT_UNFOUND", " has ", missing.unfound_pgs);
  return missing;
}

}  // namespace nsrebuild::store
