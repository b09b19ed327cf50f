// Replays a range of bytes of one WAL file by itself, so that several threads can share a replay.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "bluestore/bluefs.h"
#include "bluestore/wal_chunk.h"
#include "bluestore/wal_format.h"
#include "bluestore/wal_partition.h"
#include "bluestore/wal_window.h"

namespace nsrebuild::bluestore {

// The batches of `file` that start in [begin_offset, end_offset).
struct WalRange {
  uint64_t file_number = 0;
  const File* file = nullptr;
  uint64_t begin_offset = 0;  // The end of a batch, or a multiple of kWalBlockSize.
  uint64_t end_offset = 0;    // The file's size, or a multiple of kWalBlockSize.

  uint64_t get_size() const { return end_offset - begin_offset; }
};

// Its entries count only the range deletions of the same segment.
struct WalSegment {
  WalRange range;
  std::optional<SequenceRange> sequences;  // Absent if it has no complete batch.
  uint64_t skipped_end_offset = 0;         // Of the leading fragments, which continue an earlier batch.
  uint64_t batch_end_offset = 0;           // Of the last complete batch.
  uint64_t parsed_end_offset = 0;          // Of the last complete fragment.
  std::vector<std::pair<PartitionId, WalChunk>> chunks;  // Those of dropped groups have no bytes.
  // Serialized WalEntry values of PGs and collections, by family id and key.
  std::map<uint32_t, absl::flat_hash_map<std::string, std::string>> last_entries;
  std::vector<RangeDeletion> range_deletions;
};

// Damage of a WAL may be temporary: BlueFS can log a size before the bytes are written, and RocksDB deletes
// old files in any order.
[[noreturn]] void throw_stale_wal(const WalRange& range, uint64_t offset, std::string_view problem);

// For one thread at a time. It reuses its buffers, which grow to the size of a range.
class SegmentReplayer {
 public:
  SegmentReplayer(BlueFs& bluefs, const WalPartitioner& partitioner, std::span<const ColumnFamily> families,
                  std::string_view log_marker_prefix)
      : bluefs_(bluefs),
        partitioner_(partitioner),
        families_(families),
        log_marker_prefix_(log_marker_prefix) {}

  // Throws StaleStateError if the bytes are damaged.
  WalSegment replay_range(const WalRange& range, KeptGroups kept_groups, Codec codec);

 private:
  // Consecutive entries of one partition.
  struct Run {
    PartitionId partition_id;
    uint64_t offset;  // In entry_bytes_.
    uint64_t size = 0;
    uint64_t entry_count = 0;
  };

  void parse_range(WalFileParser& parser, const std::function<void(std::string_view)>& consume_batch);
  void add_operation(const ColumnFamily& family, const WalOperation& operation);
  bool is_needed_pg_entry(std::string_view key, std::string_view value) const;
  void append_entry(PartitionId id, const WalEntry& entry);
  void compress_runs(Codec codec);

  BlueFs& bluefs_;
  const WalPartitioner& partitioner_;
  std::span<const ColumnFamily> families_;
  std::string_view log_marker_prefix_;
  KeptGroups kept_groups_;
  WalSegment segment_;
  std::string entry_bytes_;
  Serializer entry_serializer_{entry_bytes_};
  std::vector<Run> runs_;
  std::string chunk_bytes_;
  ChunkCompressor compressor_;
};

}  // namespace nsrebuild::bluestore
