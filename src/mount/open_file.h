// The state that all open handles of one regular file share: its latest inode and its buffered writes.
// Thread-safe.
#pragma once

#include "mount/read_ahead.h"
#include "mount/tree_writer.h"

namespace nsrebuild::mount {

// Sets the size of a regular file, and discards the data beyond it once `transaction` commits.
void resize_file(const job::FilesystemWriter& writer, cephfs::Inode& inode, uint64_t size,
                 Transaction& transaction);

class OpenFile {
 public:
  // `total_dirty_bytes` counts the buffered bytes of all files.
  OpenFile(Tree& tree, TreeWriter& writer, std::atomic<size_t>& total_dirty_bytes, Entry entry);
  ~OpenFile() { total_dirty_bytes_ -= dirty_bytes_; }

  // Rereads the inode and applies the buffered writes to its size and times. If the dentry is gone, it keeps
  // the last state.
  Entry reload_entry();
  // Flushes, so that the file's objects match the result.
  InodeSnapshot prepare_read();
  void write_range(uint64_t offset, std::string_view bytes);
  // Makes the buffered writes durable. After an error they stay buffered.
  void flush_writes();
  // Flushes, and then applies `update`.
  Entry update_inode(const TreeWriter::InodeUpdate& update);

 private:
  void flush_locked();
  void set_entry(Entry entry, bool has_data_changed);

  Tree& tree_;
  TreeWriter& writer_;
  std::atomic<size_t>& total_dirty_bytes_;

  std::mutex mutex_;
  Entry entry_;
  InodeSnapshot snapshot_;
  std::vector<FileExtent> dirty_extents_;
  size_t dirty_bytes_ = 0;
  uint64_t dirty_end_offset_ = 0;
  cephfs::Time written_at_;
};

}  // namespace nsrebuild::mount
