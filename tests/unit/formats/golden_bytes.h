// Golden bytes are written out from the encoding in docs/job-state.md, and are never changed: a job of an
// earlier release has them.
#pragma once

#include <gtest/gtest.h>

#include <string>

#include "base/serialize.h"

namespace nsrebuild {

// Each of `parts` is the value of one byte, or a string.
template <class... Part>
std::string join_bytes(const Part&... parts) {
  std::string bytes;
  const auto append_part = [&]<class T>(const T& part) {
    if constexpr (std::is_integral_v<T>) {
      bytes += static_cast<char>(part);
    } else {
      bytes += part;
    }
  };
  (append_part(parts), ...);
  return bytes;
}

// A field that is later appended to `Record` passes only if `bytes` still decode, and give its default value.
template <class Record>
void expect_golden_bytes(const Record& record, const std::string& bytes) {
  const std::string encoded = serialize(record);
  EXPECT_EQ(encoded.substr(0, bytes.size()), bytes);
  EXPECT_EQ(serialize(deserialize<Record>(bytes)), encoded);
}

}  // namespace nsrebuild
