#include "store/session_labels.h"

#include <boost/asio/ip/host_name.hpp>
#include <cstdlib>

#include "store/monitor_sessions.h"

namespace nsrebuild::store {
namespace {

// Ceph's clients report this variable to the monitors as their host name, up to its first dot.
constexpr char kHostVariable[] = "NODE_NAME";

}  // namespace

const std::string& get_short_host_name() {
  static const std::string short_name = [] {
    const char* const variable = std::getenv(kHostVariable);
    const std::string name = variable != nullptr ? variable : boost::asio::ip::host_name();
    return name.substr(0, name.find('.'));
  }();
  return short_name;
}

void set_session_label(const std::string& label) {
  get_short_host_name();  // It must read the variable first.
  setenv(kHostVariable, (kOwnHostPrefix + label).c_str(), /*replace=*/1);
}

void label_own_sessions() { set_session_label(get_short_host_name()); }

std::vector<std::string> list_session_labels(const ConnectionOptions& options) {
  RadosClient client(options);
  std::vector<std::string> labels;
  for (const MonitorSessions& monitor : query_monitor_sessions(client)) {
    for (const nlohmann::json& session : monitor.sessions) {
      const std::string host = session.value("remote_host", "");
      if (host.starts_with(kOwnHostPrefix)) labels.push_back(host.substr(std::size(kOwnHostPrefix) - 1));
    }
  }
  return labels;
}

}  // namespace nsrebuild::store
