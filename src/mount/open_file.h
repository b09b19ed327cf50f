// The state that all open handles of one regular file share: its latest inode and its buffered writes.
// Thread-safe.
#pragma once

#include "mount/read_ahead.h"
#include "mount/tree_writer.h"

namespace nsrebuild::mount {

class OpenFile {
 public:
  // `total_dirty_bytes` counts the buffered bytes of all files.
  OpenFile(MountedTree& tree, TreeWriter& writer, std::atomic<size_t>& total_dirty_bytes, Entry entry);
  ~OpenFile() { total_dirty_bytes_ -= dirty_bytes_; }

  // Rereads the inode and applies the buffered writes to its size and times. If the dentry is gone, it keeps
  // the last state.
  Entry reload_entry();
  // Flushes, so that the file's objects match the result.
  InodeSnapshot prepare_read();
  // Returns the inode from before the latest truncation, if the kernel has requested the pages below
  // `end_offset` for that size. It fills a short reply with zeros until it has applied the new size, so the
  // objects are cut only by the next write or truncation, or by finish_truncation.
  InodeSnapshot find_untruncated_inode(uint64_t end_offset);
  // Cuts the objects, unless the truncation was stored after `latest_time`.
  void finish_truncation(engine::Duration latest_time);
  // `refusal_count` is as for flush_and_report. An append ignores an outdated `offset`.
  void write_range(uint64_t offset, std::string_view bytes, bool is_append, uint64_t& refusal_count);
  // The number of times that buffered writes were dropped.
  uint64_t get_refusal_count();
  // Makes the buffered writes durable. If Ceph refuses them, they are dropped; after any other error they
  // stay buffered. Throws the latest refusal since `refusal_count`, which it updates. So each writer learns
  // of the loss once, whoever caused the flush.
  void flush_and_report(uint64_t& refusal_count);
  // Likewise, for the refusal of this flush only.
  void flush_writes();
  // Flushes, and then sets `size`, if it is given, and applies `update`.
  Entry update_inode(std::optional<uint64_t> size, const std::function<void(cephfs::InodeStore&)>& update);

 private:
  void reload_locked();
  void flush_locked();
  void report_refusal(uint64_t& refusal_count);
  // Returns the inode, with no inline data and no unfinished truncation.
  cephfs::Inode prepare_objects();
  void store_dirty_extents();
  void drop_dirty_extents();
  void set_entry(Entry entry, bool has_data_changed);

  MountedTree& tree_;
  TreeWriter& writer_;
  std::atomic<size_t>& total_dirty_bytes_;

  std::mutex mutex_;
  Entry entry_;
  InodeSnapshot snapshot_;
  InodeSnapshot untruncated_snapshot_;
  engine::Duration truncated_at_{};
  std::vector<FileExtent> dirty_extents_;
  size_t dirty_bytes_ = 0;
  uint64_t dirty_end_offset_ = 0;
  cephfs::Time written_at_;
  bool hides_later_data_ = false;   // No object has seen the truncate_seq of the inode.
  bool has_failed_resize_ = false;  // It may have taken effect, unknown to the kernel and to entry_.
  uint64_t refusal_count_ = 0;
  std::exception_ptr last_refusal_;
};

}  // namespace nsrebuild::mount
