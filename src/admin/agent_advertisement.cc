#include "admin/agent_advertisement.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

namespace nsrebuild::admin {
namespace {

constexpr std::string_view kLabelPrefix = "agent=";

}  // namespace

std::string format_agent_label(const AgentAdvertisement& advertisement) {
  return std::string(kLabelPrefix) + absl::WebSafeBase64Escape(serialize(advertisement));
}

std::vector<AgentAdvertisement> parse_agent_labels(std::span<const std::string> labels) {
  std::vector<AgentAdvertisement> advertisements;
  for (const std::string& label : std::set(labels.begin(), labels.end())) {
    std::string bytes;
    if (!label.starts_with(kLabelPrefix) ||
        !absl::WebSafeBase64Unescape(label.substr(kLabelPrefix.size()), &bytes))
      continue;
    try {
      advertisements.push_back(deserialize<AgentAdvertisement>(bytes));
    } catch (const SerializationError& error) {
      spdlog::debug("ignoring the session label '{}': {}", label, error.what());
    }
  }
  return advertisements;
}

}  // namespace nsrebuild::admin
