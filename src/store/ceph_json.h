// The JSON that Ceph's commands print.
#pragma once

#include <absl/strings/str_replace.h>

#include <nlohmann/json.hpp>
#include <string>

namespace nsrebuild::store {

// Ceph prints a float that is not finite as a bare word, such as a pool's read balance score since Ceph 18.
// The result has null in its place.
inline nlohmann::json parse_ceph_json(const std::string& text) {
  return nlohmann::json::parse(absl::StrReplaceAll(
      text, {{"\":inf", "\":null"}, {"\":-inf", "\":null"}, {"\":nan", "\":null"}, {"\":-nan", "\":null"}}));
}

}  // namespace nsrebuild::store
