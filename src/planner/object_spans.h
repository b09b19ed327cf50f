// Keeps the evidence about a file with many objects small. Only the objects at its two ends stay single. The
// others of each pool and RADOS namespace become one evidence::ObjectSpan. See journal/planner-memory.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <span>

#include "evidence/inode_evidence.h"

namespace nsrebuild::planner {

// The `size` in the stat of an object that has turned out to be a whiteout.
constexpr uint64_t kWhiteoutSize = UINT64_MAX;

inline bool is_whiteout(const evidence::DataObject& object) {
  return object.stat && object.stat->size == kWhiteoutSize;
}

// Sets the `stat` of each object.
using StatFunction = absl::FunctionRef<void(std::span<evidence::DataObject>)>;

class ObjectSpanBuilder {
 public:
  // With more than `max_object_count` objects, half as many stay single at the file's end.
  explicit ObjectSpanBuilder(size_t max_object_count) : max_object_count_(max_object_count) {}

  // Call it after each record that is added to `evidence`, and finish_inode after the last one.
  void collect_objects(evidence::InodeEvidence& evidence);
  void finish_inode(evidence::InodeEvidence& evidence);

  // `positions` are from rules::list_needed_stats. If a span is among them, reads its stat. If it has one,
  // its objects differ for the rules, so it is bisected, or dissolved if it is small. Returns whether
  // `evidence` has changed.
  bool try_refine_span(evidence::InodeEvidence& evidence, std::span<const size_t> positions,
                       StatFunction read_stats) const;

 private:
  size_t max_object_count_;
  std::map<std::pair<int64_t, std::string>, evidence::IndexBitmap> indexes_;  // By pool and RADOS namespace.
};

}  // namespace nsrebuild::planner
