#include "store/session_labels.h"

#include <boost/asio/ip/host_name.hpp>
#include <cstdlib>

#include "store/monitor_sessions.h"

namespace nsrebuild::store {
namespace {

// Ceph's clients report this variable to the monitors as their host name, up to its first dot.
constexpr char kHostVariable[] = "NODE_NAME";

}  // namespace

void set_session_label(const std::string& label) {
  setenv(kHostVariable, (kOwnHostPrefix + label).c_str(), /*replace=*/1);
}

void label_own_sessions() {
  const char* const host = std::getenv(kHostVariable);
  set_session_label(host != nullptr ? host : boost::asio::ip::host_name());
}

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
