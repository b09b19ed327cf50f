#include "backup/segment.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "engine/envelope.h"
#include "evidence/inode_key.h"

namespace nsrebuild::backup {
namespace {

// Before compression. A lookup reads a whole segment, and the manifest has about 35 bytes for each.
constexpr size_t kSegmentBytes = 1 << 20;

}  // namespace

void SegmentWriter::append_record(uint64_t key, std::string_view payload) {
  if (contents_.empty()) segment_ = {.first_key = key, .last_key = key};
  append_serialized(contents_, std::pair(key - std::exchange(segment_.last_key, key), payload));
}

bool SegmentWriter::is_full() const { return contents_.size() >= kSegmentBytes; }

std::optional<SegmentInfo> SegmentWriter::finish_segment() {
  if (contents_.empty()) return std::nullopt;
  std::string stored = engine::wrap_envelope(std::exchange(contents_, {}));
  segment_.byte_count = stored.size();
  segment_.checksum = stored.substr(0, engine::kChecksumBytes);
  pool_.write_segment(id_, segment_, std::move(stored));
  return segment_;
}

std::span<const SegmentInfo> BackupReader::get_segments(Table table) const {
  const auto found = manifest_.segments.find(table);
  return found == manifest_.segments.end() ? std::span<const SegmentInfo>() : found->second;
}

std::vector<SegmentInfo> BackupReader::read_records(std::span<const SegmentInfo> segments,
                                                    const RecordConsumer& consume) const {
  std::vector<SegmentInfo> damaged;
  while (!segments.empty()) {
    const auto batch = segments.first(std::min(segments.size(), kSegmentBatchSize));
    for (const std::optional<std::string>& stored : pool_.read_segments(manifest_.get_id(), batch)) {
      const std::optional<std::string> contents = stored ? engine::unwrap_envelope(*stored) : std::nullopt;
      if (!contents) damaged.push_back(segments.front());
      uint64_t key = segments.front().first_key;
      for (std::string_view records = contents ? std::string_view(*contents) : ""; !records.empty();) {
        std::pair<uint64_t, std::string_view> record;
        consume_serialized(records, record);
        key += record.first;
        consume(evidence::get_key_inode(key), record.second);
      }
      segments = segments.subspan(1);
    }
  }
  if (!damaged.empty())
    spdlog::warn("{} segments of backup {} are damaged or absent, and are not used", damaged.size(),
                 manifest_.get_id());
  return damaged;
}

std::vector<InodeNumber> BackupReader::lookup_inodes(Table table, std::vector<InodeNumber> inodes,
                                                     const RecordConsumer& consume) const {
  std::ranges::sort(inodes, {}, evidence::get_inode_key);
  const auto select_inodes = [&](const SegmentInfo& segment) {
    return std::span(std::ranges::lower_bound(inodes, segment.first_key, {}, evidence::get_inode_key),
                     std::ranges::upper_bound(inodes, segment.last_key, {}, evidence::get_inode_key));
  };
  std::vector<SegmentInfo> selected;
  for (const SegmentInfo& segment : get_segments(table)) {
    if (!select_inodes(segment).empty()) selected.push_back(segment);
  }
  const auto consume_selected = [&](InodeNumber inode, std::string_view payload) {
    if (std::ranges::binary_search(inodes, evidence::get_inode_key(inode), {}, evidence::get_inode_key))
      consume(inode, payload);
  };
  std::vector<InodeNumber> unreadable;
  for (const SegmentInfo& segment : read_records(selected, consume_selected))
    std::ranges::copy(select_inodes(segment), std::back_inserter(unreadable));
  return unreadable;
}

void BackupReader::for_each_record(Table table, const RecordConsumer& consume) const {
  read_records(get_segments(table), consume);
}

}  // namespace nsrebuild::backup
