// Reads the live part of a journal or purge queue, whatever is left of it. journal/log-salvage.md explains
// how the live part is delimited.
#pragma once

#include <optional>
#include <vector>

#include "cephfs/journal.h"
#include "engine/task.h"
#include "merge/evidence.h"

namespace nsrebuild::scan {

// Key: get_inode_key() of a journal or purge queue. The index of one of its listed objects.
constexpr char kLogObjectsDataset[] = "log_objects";

class LogReader {
 public:
  using EntryHandler = cephfs::JournalParser::EntryHandler;

  // Reads the pointer and the header and, where they do not delimit the live entries, the entries as well.
  LogReader(store::ObjectReader& reader, engine::DatasetReader& datasets, store::PoolId metadata_pool,
            cephfs::Rank rank, bool is_purge_queue);

  // Passes the live entries to `handler`. An entry for which it throws cephfs::DecodeError counts as lost.
  merge::JournalReport read_entries(const EntryHandler& handler) const;
  // Passes the entries that start at `positions`, which are ascending, to `handler`.
  void reread_entries(const std::vector<uint64_t>& positions, const EntryHandler& handler) const;

  // Whether an entry that was written at or after `position` may be missing from the pass that gave `report`.
  // A torn tail is no such loss: the MDS never acted on it.
  bool has_loss_from(const merge::JournalReport& report, uint64_t position) const;

 private:
  std::optional<cephfs::InodeNumber> read_pointer() const;
  std::optional<cephfs::JournalHeader> read_header(cephfs::InodeNumber inode) const;
  void select_log(engine::DatasetReader& datasets, cephfs::InodeNumber inode);
  void delimit_live_entries();
  // Feeds the stream's bytes in `range` to `parser`.
  void feed_parser(cephfs::JournalParser& parser, cephfs::ByteRange range) const;
  // Returns `handler`, with an incompatible encoding reported as a refusal that names its object.
  EntryHandler guard_handler(const EntryHandler& handler) const;
  store::ObjectId get_object(cephfs::InodeNumber inode, uint64_t index) const;
  uint64_t get_object_size() const {
    return header_ ? header_->layout.object_size : cephfs::kJournalObjectSize;
  }

  store::ObjectReader& reader_;
  store::PoolId pool_;
  cephfs::Rank rank_;
  bool is_purge_queue_;
  bool is_pointer_lost_ = false;
  cephfs::InodeNumber inode_ = 0;
  std::optional<cephfs::JournalHeader> header_;
  std::vector<uint64_t> object_indexes_;  // Ascending, without the header's.
  cephfs::ByteRange live_range_{0, UINT64_MAX};
  uint64_t committed_end_ = 0;  // Bytes from here on, if any, are a torn tail.
};

}  // namespace nsrebuild::scan
