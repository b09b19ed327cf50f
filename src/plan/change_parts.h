// Splits a change that is larger than one write allows.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "plan/plan.h"

namespace nsrebuild::plan {

using PartConsumer = std::function<void(ObjectChange&&)>;

// Passes on each part as soon as it is full, so that it never holds the whole omap.
class PartSplitter {
 public:
  // `change` has no omap entries.
  PartSplitter(ObjectChange change, size_t max_part_entries, PartConsumer consume)
      : change_(std::move(change)), max_part_entries_(max_part_entries), consume_(std::move(consume)) {}

  // The keys must ascend.
  void add_entry(std::string key, ValueChange value);
  // Passes on the last part.
  void finish_change() { consume_(std::move(change_)); }

 private:
  ObjectChange change_;  // The last part so far.
  size_t max_part_entries_;
  PartConsumer consume_;
  size_t part_bytes_ = 0;
  uint32_t part_count_ = 0;  // Passed on so far.
};

// Returns at least one part: see ObjectChange::part_index.
std::vector<ObjectChange> split_into_parts(ObjectChange change);

}  // namespace nsrebuild::plan
