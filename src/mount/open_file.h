// The state that all open handles of one regular file share: its latest inode and its buffered writes.
// Thread-safe.
#pragma once

#include "mount/read_ahead.h"
#include "mount/tree_writer.h"
#include "mount/write_errors.h"

namespace nsrebuild::mount {

class OpenFile {
 public:
  // `total_dirty_bytes` counts the buffered bytes of all files.
  OpenFile(MountedTree& tree, TreeWriter& writer, std::atomic<size_t>& total_dirty_bytes, Entry entry,
           std::shared_ptr<WriteErrors> errors);
  ~OpenFile();

  WriteErrors& get_errors() { return *errors_; }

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
  // An append ignores an outdated `offset`.
  void write_range(uint64_t offset, std::string_view bytes, bool is_append, WriteErrors::Cursor& cursor);
  // Makes the buffered writes durable. If Ceph refuses them, they are dropped, which only get_errors shows.
  // After any other error they stay buffered.
  void store_or_drop_writes();
  // Likewise, but it keeps the writes that Ceph refuses, and returns false.
  bool try_store_writes();
  // Like store_or_drop_writes, but it throws the refusal.
  void flush_writes();
  // Flushes, and then sets `size`, if it is given, and applies `update`.
  Entry update_inode(std::optional<uint64_t> size, const std::function<void(cephfs::InodeStore&)>& update);

 private:
  void reload_locked();
  void flush_locked();
  // Returns false if Ceph refuses them.
  bool try_store_dirty_extents(bool drops_refused_extents);
  // Returns the inode, with no inline data and no unfinished truncation.
  cephfs::Inode prepare_objects();
  void store_dirty_extents();
  void drop_dirty_extents();
  void set_entry(Entry entry, bool has_data_changed);

  MountedTree& tree_;
  TreeWriter& writer_;
  std::atomic<size_t>& total_dirty_bytes_;
  std::shared_ptr<WriteErrors> errors_;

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
};

}  // namespace nsrebuild::mount
