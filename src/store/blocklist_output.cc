#include "store/blocklist_output.h"

#include <nlohmann/json.hpp>
#include <sstream>

namespace nsrebuild::store {

std::set<std::string> parse_blocklist(const std::string& output) {
  nlohmann::json document;
  std::istringstream(output) >> document;
  const nlohmann::json values = document.flatten();  // By JSON pointer.
  std::set<std::string> addresses;
  for (const auto& [pointer, value] : values.items()) {
    if (pointer.ends_with("/addr")) addresses.insert(value.get<std::string>());
  }
  return addresses;
}

}  // namespace nsrebuild::store
