#include "bluestore/wal_segment.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

namespace nsrebuild::bluestore {
namespace {

constexpr uint64_t kFastDeviceReadBytes = 512 << 10;
// The last read of a range includes this much of the next, in which its last batch probably ends.
constexpr uint64_t kOverlapBytes = 2 * kWalBlockSize;
// A chunk of this size stays in the processor's cache while it is compressed.
constexpr uint64_t kMaxChunkBytes = 128 << 10;

// Only the data of logs, tables and base inodes is read. `name` is the part of an onode's key that starts
// with its RADOS namespace, which '!' ends.
bool may_be_system_object(std::string_view name) {
  return name.starts_with("!mds") ||
         (name.starts_with('!') && name.substr(0, 5).find('.') != std::string_view::npos);
}

}  // namespace

WalSegment SegmentReplayer::replay_range(const WalRange& range, KeptGroups kept_groups, Codec codec) {
  segment_ = {range};
  kept_groups_ = kept_groups;
  entry_serializer_.clear_output();
  runs_.clear();

  std::vector<const ColumnFamily*> unflushed_families;  // By id.
  for (const ColumnFamily& family : families_) {
    if (family.first_wal_number > range.file_number) continue;
    unflushed_families.resize(std::max<size_t>(unflushed_families.size(), family.id + 1));
    unflushed_families[family.id] = &family;
  }
  const std::function<void(const WalOperation&)> consume_operation = [&](const WalOperation& operation) {
    if (operation.family_id < unflushed_families.size() && unflushed_families[operation.family_id] != nullptr)
      add_operation(*unflushed_families[operation.family_id], operation);
  };
  WalFileParser parser(range.begin_offset, range.end_offset);
  parse_range(parser, [&](std::string_view batch) {
    if (!append_sequences(segment_.sequences, parse_write_batch(batch, consume_operation)))
      throw_damage("a write batch of the WAL", "does not continue the previous one");
    segment_.batch_end_offset = parser.get_offset();
  });
  segment_.skipped_end_offset = parser.get_skipped_end_offset();
  segment_.parsed_end_offset = parser.get_offset();
  compress_runs(codec);
  return std::move(segment_);
}

void SegmentReplayer::parse_range(WalFileParser& parser,
                                  const std::function<void(std::string_view)>& consume_batch) {
  const WalRange& range = segment_.range;
  const uint64_t file_size = range.file->fnode.size;
  for (uint64_t offset = range.begin_offset; offset < file_size && !parser.is_finished();) {
    uint64_t end = (offset + kFastDeviceReadBytes) / kWalBlockSize * kWalBlockSize;
    if (offset < range.end_offset && (end >= range.end_offset || bluefs_.is_slow()))
      end = range.end_offset + kOverlapBytes;
    end = std::min(end, file_size);
    const uint64_t begin = offset - offset % kBlockSize;
    const BlockBuffer buffer = bluefs_.read_file(*range.file, begin, end - begin);
    try {
      parser.parse_bytes(buffer.get_view().substr(offset - begin, end - offset), consume_batch);
    } catch (const store::StoreError& error) {
      if (error.get_error_number() != EIO) throw;
      throw_stale_wal(range, parser.get_offset(), error.what());
    }
    offset = end;
  }
}

// `key` is the id of the PG's onode, kOmapEntryTag and a name. The names of log entries start with a digit.
bool SegmentReplayer::is_needed_pg_entry(std::string_view key, std::string_view value) const {
  const std::string_view name = key.substr(std::min(key.size(), sizeof(Onode::id) + sizeof(kOmapEntryTag)));
  if (name.empty()) return false;
  if (name[0] >= '0' && name[0] <= '9') {
    return !log_marker_prefix_.empty() && memmem(value.data(), value.size(), log_marker_prefix_.data(),
                                                 log_marker_prefix_.size()) != nullptr;
  }
  return name == kPgFastInfoKey || name == kPgInfoKey || name.starts_with(kMissingObjectKeyPrefix);
}

void SegmentReplayer::add_operation(const ColumnFamily& family, const WalOperation& operation) {
  if (operation.type == WalOperation::Type::kDeleteRange) {
    segment_.range_deletions.push_back({family.id, std::string(operation.key), std::string(operation.value)});
    return;
  }
  const KeyClass key_class = partitioner_.classify_key(family, operation.key);
  if (!key_class.group) return;
  if (operation.type == WalOperation::Type::kMerge)
    throw store::StoreError("the WAL has a merge operation on an onode, an omap or a collection", EOPNOTSUPP);
  WalEntry entry{operation.key, operation.value, operation.type == WalOperation::Type::kDelete,
                 segment_.range_deletions.size()};
  if (key_class.key_space == kPgMetadataKeySpace &&
      !is_needed_pg_entry(entry.key.substr(family.get_key_prefix_size()), entry.value))
    return;
  if (key_class.key_space == kPgMetadataKeySpace || key_class.key_space == kCollectionKeySpace) {
    std::string& bytes = segment_.last_entries[family.id][{entry.key.data(), entry.key.size()}];
    bytes.clear();
    return append_serialized(bytes, entry);
  }
  if (key_class.key_space == kOnodeKeySpace &&
      !may_be_system_object(
          entry.key.substr(std::min(entry.key.size(), key_class.position_offset + sizeof(uint32_t))))) {
    if (is_extent_map_key(entry.key)) return;
    entry.value = remove_extent_map(entry.value);
  }
  append_entry(make_partition_id(*key_class.group, family.id, key_class.key_space), entry);
}

void SegmentReplayer::append_entry(PartitionId id, const WalEntry& entry) {
  if (runs_.empty() || runs_.back().partition_id != id || runs_.back().size >= kMaxChunkBytes)
    runs_.push_back({id, entry_serializer_.get_output().size()});
  if (kept_groups_.contains_group(get_group(id))) entry_serializer_.append_values(entry);
  Run& run = runs_.back();
  run.size = entry_serializer_.get_output().size() - run.offset;
  ++run.entry_count;
}

void SegmentReplayer::compress_runs(Codec codec) {
  std::ranges::stable_sort(runs_, {}, &Run::partition_id);
  for (auto run = runs_.begin(); run != runs_.end();) {
    const PartitionId id = run->partition_id;
    uint64_t entry_count = 0;
    chunk_bytes_.clear();
    for (; run != runs_.end() && run->partition_id == id && chunk_bytes_.size() < kMaxChunkBytes; ++run) {
      chunk_bytes_.append(entry_bytes_, run->offset, run->size);
      entry_count += run->entry_count;
    }
    segment_.chunks.emplace_back(id, compressor_.compress_entries(chunk_bytes_, entry_count, codec));
  }
}

void throw_stale_wal(const WalRange& range, uint64_t offset, std::string_view problem) {
  throw InvalidWalError(fmt::format("{} at offset {}: {}", range.file->path, offset, problem));
}

}  // namespace nsrebuild::bluestore
