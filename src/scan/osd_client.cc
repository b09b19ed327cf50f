#include "scan/osd_client.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>

namespace nsrebuild::scan {
namespace {

// A small part of a PG almost always has an object, and costs less to list.
constexpr uint32_t kTargetSearchDivisor = 128;

bool is_reply_to(const Batch& batch, store::HashRange range) {
  return batch.first_position == range.first && batch.next_position > range.first &&
         batch.next_position <= uint64_t{range.last} + 1 &&
         batch.listed_count == batch.counts.get_object_count() + batch.deferred_objects.size();
}

}  // namespace

OsdClient::OsdClient(store::ObjectReader& reader, const PoolTask& task, store::HashRange range)
    : reader_(reader), task_(task), next_position_(range.first), last_position_(range.last) {
  targets_ = list_targets({range.first, range.first + (range.last - range.first) / kTargetSearchDivisor});
  if (targets_.empty()) targets_ = list_targets(range);
}

std::vector<store::ObjectId> OsdClient::list_targets(store::HashRange range) const {
  std::vector<store::ObjectId> objects;
  reader_.list_objects(task_.pool, range, [&](store::ListPage& page) {
    objects = std::move(page.objects);
    return objects.empty();
  });
  return objects;
}

std::optional<store::HashRange> OsdClient::get_remaining_range() const {
  if (next_position_ > last_position_) return std::nullopt;
  return store::HashRange{static_cast<uint32_t>(next_position_), last_position_};
}

std::optional<Batch> OsdClient::fetch_batch() {
  const std::optional<store::HashRange> range = get_remaining_range();
  if (!range) return std::nullopt;
  store::ClassCall call{kClassName, kScanMethodName, std::string(get_evidence_fingerprint())};
  append_serialized(call.input, BatchRequest{task_.pool, task_.is_metadata_pool, *range});
  for (; !targets_.empty(); targets_.pop_back()) {
    const store::ReadResult result = reader_.read_object({.object = targets_.back(), .class_call = call});
    if (result.class_error == ENOENT) continue;  // The target is a whiteout.
    if (result.class_error != 0) {
      spdlog::debug("the agent scans pool {} from position {:#x}: the object class returned errno {}",
                    task_.pool, range->first, result.class_error);
      return std::nullopt;
    }
    auto batch = deserialize<Batch>(result.class_output);
    if (!is_reply_to(batch, *range)) {
      spdlog::warn("the agent scans pool {} from position {:#x}: the object class returned another batch",
                   task_.pool, range->first);
      return std::nullopt;
    }
    next_position_ = batch.next_position;
    return batch;
  }
  return std::nullopt;
}

}  // namespace nsrebuild::scan
