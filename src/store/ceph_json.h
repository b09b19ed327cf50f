// The JSON that Ceph's commands print.
#pragma once

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <string>

namespace nsrebuild::store {

// Ceph prints a float that is not finite as a bare word, such as a pool's read balance score since Ceph 18.
// The result has null in its place. Ceph also copies bytes that are not UTF-8, such as those of a client's
// host name. They become U+FFFD.
inline nlohmann::json parse_ceph_json(const std::string& bytes,
                                      const nlohmann::json::parser_callback_t& callback = nullptr) {
  const auto text = nlohmann::json::parse(
                        nlohmann::json(bytes).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace))
                        .get<std::string>();
  return nlohmann::json::parse(
      absl::StrReplaceAll(
          text,
          {{"\":inf", "\":null"}, {"\":-inf", "\":null"}, {"\":nan", "\":null"}, {"\":-nan", "\":null"}}),
      callback);
}

// Returns the element of `array` whose `key` equals `value`, or null.
inline nlohmann::json find_element(const nlohmann::json& array, const char* key,
                                   const nlohmann::json& value) {
  const auto element = std::find_if(array.begin(), array.end(), [&](const nlohmann::json& candidate) {
    return candidate.at(key) == value;
  });
  return element == array.end() ? nlohmann::json() : *element;
}

}  // namespace nsrebuild::store
