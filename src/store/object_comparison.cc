#include "store/object_comparison.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

namespace nsrebuild::store {
namespace {

constexpr uint64_t kKeysPerPage = 512;
constexpr uint64_t kBytesPerPage = 1 << 20;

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
  Serializer(bytes).append_values(result.exists, result.version, result.size, result.data, result.xattrs,
                                  result.omap_header, result.omap, result.has_more_omap);
  page.digest = XXH3_64bits(bytes.data(), bytes.size());
  return page;
}

ObjectComparison::ObjectComparison(PoolId pool, const ReplicaRequest& request, size_t copy_count)
    : compares_data_(request.compares_data),
      copy_count_(copy_count),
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
  if (pages_.size() < copy_count_) return false;
  complete_page();
  return true;
}

void ObjectComparison::omit_unread_copies() {
  copy_count_ = pages_.size();
  is_complete_ = pages_.empty();
  if (!is_complete_) complete_page();
}

void ObjectComparison::complete_page() {
  const PageSummary first_page = pages_.begin()->second;
  if (std::ranges::any_of(pages_,
                          [&](const auto& entry) { return entry.second.digest != first_page.digest; })) {
    for (const auto& [osd, page] : pages_)
      difference_ += (difference_.empty() ? "" : ", ") + describe_copy(osd, page, equal_key_count_);
  }
  equal_key_count_ += first_page.key_count;
  pages_.clear();
  is_complete_ = !difference_.empty() || !request_next_page(first_page);
}

// An OSD checks its stored digest in a read of all of an object's data, and a replica aborts if that fails.
// So the first byte is a page of its own.
bool ObjectComparison::request_next_page(const PageSummary& page) {
  if (page.last_key) {
    page_request_.omap_range->start_after = *page.last_key;
    return true;
  }
  const uint64_t offset = page_request_.data ? page_request_.data->offset + page_request_.data->length : 0;
  if (!compares_data_ || page.size <= std::max<uint64_t>(offset, 1)) return false;
  page_request_ = {.object = page_request_.object,
                   .data = ByteRange{offset, offset == 0 ? 1 : kBytesPerPage}};
  return true;
}

}  // namespace nsrebuild::store
