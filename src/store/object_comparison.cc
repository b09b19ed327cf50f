#include "store/object_comparison.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <utility>

namespace nsrebuild::store {
namespace {

constexpr uint64_t kKeysPerPage = 512;
// An object that is written during each of this many rounds has no state to compare.
constexpr int kMaxRepeatedRoundCount = 16;

bool has_same_version(const PageSummary& first, const PageSummary& second) {
  return first.exists == second.exists && first.version == second.version;
}

std::string describe_copy(int32_t osd, const PageSummary& page, uint64_t earlier_key_count) {
  if (!page.exists) return fmt::format("osd.{} has no copy", osd);
  return fmt::format("osd.{} has version {} with {} bytes, {}{} omap keys and digest {:08x}", osd,
                     page.version, page.size, earlier_key_count + page.key_count,
                     page.last_key ? " or more" : "", page.digest >> 32);
}

}  // namespace

PageSummary summarize_page(const ReadResult& result) {
  PageSummary page{result.exists, result.version, result.size, result.omap.size()};
  if (result.has_more_omap && !result.omap.empty()) page.last_key = result.omap.back().first;
  std::string bytes;
  Serializer(bytes).append_values(result.exists, result.version, result.size, result.xattrs,
                                  result.omap_header, result.omap, result.has_more_omap);
  page.digest = XXH3_64bits(bytes.data(), bytes.size());
  return page;
}

ObjectComparison::ObjectComparison(PoolId pool, const ReplicaRequest& request, size_t copy_count)
    : copy_count_(copy_count),
      page_request_{.object = {pool, "", request.name},
                    .xattrs = true,
                    .omap_header = true,
                    .omap_range = OmapRange{"", kKeysPerPage}} {}

bool ObjectComparison::add_page(int32_t osd, PageSummary page) {
  // osd_max_omap_entries_per_request may differ between the OSDs, so all are asked for the shortest page.
  if (page.last_key && page.key_count < page_request_.omap_range->max_entries) {
    page_request_.omap_range->max_entries = page.key_count;
    pages_.clear();
  }
  pages_[osd] = std::move(page);
  const auto is_read = [&](const auto& entry) { return has_page_from(entry.first); };
  if (pages_.size() < copy_count_ || !std::ranges::all_of(previous_pages_, is_read)) return false;
  complete_round();
  return true;
}

void ObjectComparison::omit_unread_copies() {
  copy_count_ = pages_.size();
  is_complete_ = pages_.empty();
  if (!is_complete_) complete_round();
}

// Two OSDs that return the same versions in consecutive rounds have both held them between those rounds.
bool ObjectComparison::has_confirmed_difference() const {
  const auto is_unchanged = [&](int32_t osd) {
    return previous_pages_.contains(osd) && has_same_version(previous_pages_.at(osd), pages_.at(osd));
  };
  for (const auto& [osd, page] : pages_) {
    for (const auto& [other_osd, other_page] : pages_) {
      if (page.digest == other_page.digest) continue;
      if (has_same_version(page, other_page) || (is_unchanged(osd) && is_unchanged(other_osd))) return true;
    }
  }
  return false;
}

void ObjectComparison::complete_round() {
  const PageSummary first_page = pages_.begin()->second;
  const auto is_different = [&](const auto& entry) { return entry.second.digest != first_page.digest; };
  if (has_confirmed_difference()) {
    for (const auto& [osd, page] : pages_)
      difference_ += (difference_.empty() ? "" : ", ") + describe_copy(osd, page, equal_key_count_);
  } else if (std::ranges::any_of(pages_, is_different)) {
    previous_pages_ = std::exchange(pages_, {});
    is_complete_ = ++repeated_round_count_ > kMaxRepeatedRoundCount;
    return;
  }
  previous_pages_.clear();
  repeated_round_count_ = 0;
  version_ = first_page.version;
  equal_key_count_ += first_page.key_count;
  pages_.clear();
  is_complete_ = !difference_.empty() || !first_page.last_key;
  if (!is_complete_) page_request_.omap_range->start_after = *first_page.last_key;
}

}  // namespace nsrebuild::store
