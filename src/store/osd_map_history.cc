#include "store/osd_map_history.h"

#include <absl/algorithm/container.h>

#include <cerrno>

namespace nsrebuild::store {

nlohmann::json read_osd_map(RadosClient& client, std::optional<uint64_t> epoch) {
  nlohmann::json command = {{"prefix", "osd dump"}, {"format", "json"}};
  if (epoch) command["epoch"] = *epoch;
  try {
    return parse_ceph_json(client.run_monitor_command(command));
  } catch (const StoreError& error) {
    if (error.get_error_number() != ENOENT) throw;
    return nullptr;
  }
}

// A PG becomes active only once the up_thru of its primary has reached the first epoch of its interval.
bool may_have_peered(RadosClient& client, uint32_t begin_epoch, uint32_t end_epoch) {
  if (begin_epoch == end_epoch) return false;
  const nlohmann::json osd_map = read_osd_map(client, end_epoch);
  return osd_map.is_null() || absl::c_any_of(osd_map.at("osds"), [&](const nlohmann::json& osd) {
           return osd.at("up_thru").get<uint32_t>() > begin_epoch;
         });
}

}  // namespace nsrebuild::store
