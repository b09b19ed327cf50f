// Writes and reads the tables of a backup.
#pragma once

#include <functional>

#include "backup/backup_pool.h"

namespace nsrebuild::backup {

class SegmentWriter {
 public:
  SegmentWriter(const BackupPool& pool, std::string id) : pool_(pool), id_(std::move(id)) {}

  // Keys must not descend.
  void append_record(uint64_t key, std::string_view payload);
  bool is_full() const;
  // Stores the records since the last call, if there are any. It must not separate the records of one key.
  std::optional<SegmentInfo> finish_segment();

 private:
  BackupPool pool_;
  std::string id_;
  SegmentInfo segment_;
  std::string contents_;
};

class BackupReader {
 public:
  // `inode` is the one whose key the record has.
  using RecordConsumer = std::function<void(InodeNumber inode, std::string_view payload)>;

  BackupReader(const BackupPool& pool, Manifest manifest) : pool_(pool), manifest_(std::move(manifest)) {}

  const Manifest& get_manifest() const { return manifest_; }

  // Reads each segment at most once. Returns those of `inodes` whose segment is damaged.
  std::vector<InodeNumber> lookup_inodes(Table table, std::vector<InodeNumber> inodes,
                                         const RecordConsumer& consume) const;
  // Skips the damaged segments.
  void for_each_record(Table table, const RecordConsumer& consume) const;

 private:
  std::span<const SegmentInfo> get_segments(Table table) const;
  // Warns of the damaged segments, and returns them.
  std::vector<SegmentInfo> read_records(std::span<const SegmentInfo> segments,
                                        const RecordConsumer& consume) const;

  BackupPool pool_;
  Manifest manifest_;
};

// How many segments are read at once.
constexpr size_t kSegmentBatchSize = 32;

}  // namespace nsrebuild::backup
