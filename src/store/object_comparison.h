// The comparison of one object's copies, page by page. It does no I/O. A round reads a page from each OSD.
// Its reads are not simultaneous, so different versions count only if the next round returns them again.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "store/replica_comparator.h"

namespace nsrebuild::store {

// What one OSD has returned for one page.
struct PageSummary {
  bool exists = false;
  uint64_t version = 0;
  uint64_t size = 0;
  uint64_t key_count = 0;
  std::optional<std::string> last_key;  // Set if more keys follow.
  uint64_t digest = 0;                  // Of the whole reply.
};

PageSummary summarize_page(const ReadResult& result);

class ObjectComparison {
 public:
  ObjectComparison(PoolId pool, const ReplicaRequest& request, size_t copy_count);

  bool is_complete() const { return is_complete_; }
  const ReadRequest& get_page_request() const { return page_request_; }
  bool has_page_from(int32_t osd) const { return pages_.contains(osd); }
  bool is_repeating_page() const { return !previous_pages_.empty(); }
  // See ReplicaResult::difference.
  const std::string& get_difference() const { return difference_; }

  // Of the pages that were equal.
  uint64_t get_version() const { return version_; }
  uint64_t get_key_count() const { return equal_key_count_; }

  // Records a reply to get_page_request(). Returns whether it has completed the round.
  bool add_page(int32_t osd, PageSummary page);
  // Completes the current round without the other OSDs, and expects no more copies of the later pages.
  void omit_unread_copies();

 private:
  void complete_round();
  bool has_confirmed_difference() const;

  size_t copy_count_;
  ReadRequest page_request_;
  std::map<int32_t, PageSummary> pages_;           // By OSD.
  std::map<int32_t, PageSummary> previous_pages_;  // Of the previous round, if their versions differed.
  int repeated_round_count_ = 0;
  uint64_t version_ = 0;
  uint64_t equal_key_count_ = 0;
  std::string difference_;
  bool is_complete_ = false;
};

}  // namespace nsrebuild::store
