// An optional value that takes little space while it is absent. It is serialized like std::optional.
#pragma once

#include <optional>
#include <vector>

#include "base/serialize.h"

namespace nsrebuild {

template <class T>
class HeapOptional {
 public:
  HeapOptional() = default;
  HeapOptional(std::optional<T> value) {
    if (value) values_.push_back(std::move(*value));
  }

  explicit operator bool() const { return !values_.empty(); }
  const T* operator->() const { return &values_.front(); }
  std::optional<T> copy_value() const { return *this ? std::optional(values_.front()) : std::nullopt; }

  NSREBUILD_FIELDS(values_)

 private:
  std::vector<T> values_;  // At most one.
};

}  // namespace nsrebuild
