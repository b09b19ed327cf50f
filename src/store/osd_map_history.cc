#include "store/osd_map_history.h"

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

}  // namespace nsrebuild::store
