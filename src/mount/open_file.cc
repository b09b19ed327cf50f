#include "mount/open_file.h"

#include "mount/errno_error.h"

namespace nsrebuild::mount {
namespace {

constexpr size_t kMaxDirtyBytes = 32 << 20;
constexpr size_t kMaxTotalDirtyBytes = 256 << 20;
constexpr size_t kMaxDirtyExtentCount = 256;

}  // namespace

void resize_file(const job::FilesystemWriter& writer, cephfs::Inode& inode, uint64_t size,
                 Transaction& transaction) {
  if (!cephfs::is_valid_layout(inode.layout)) throw ErrnoError(EIO);
  if (inode.inline_version != cephfs::kNoInlineData) {
    write_file_extents(writer, inode, {{0, inode.inline_data.substr(0, inode.size)}});
    inode.inline_version = cephfs::kNoInlineData;
    inode.inline_data.clear();
  }
  // A truncation that the MDS did not finish leaves data beyond the size.
  const uint64_t stored_size = std::max(inode.size, inode.truncate_from);
  if (const uint64_t kept_size = std::min(size, inode.size); kept_size < stored_size) {
    transaction.set_truncation({inode.number, inode.layout, stored_size, kept_size});
  }
  discard_hidden_data(writer, inode, size);
  inode.truncate_pending = 0;
  inode.truncate_from = 0;
  inode.size = size;
  // An OSD hides and cuts the data beyond truncate_size in objects that have not seen truncate_seq, which
  // includes those that the mount creates.
  if (inode.truncate_size != UINT64_MAX) inode.truncate_size = size;
}

OpenFile::OpenFile(Tree& tree, TreeWriter& writer, std::atomic<size_t>& total_dirty_bytes, Entry entry)
    : tree_(tree), writer_(writer), total_dirty_bytes_(total_dirty_bytes) {
  set_entry(std::move(entry), true);
}

Entry OpenFile::reload_entry() {
  const std::lock_guard lock(mutex_);
  if (std::optional<Entry> entry = tree_.reload_entry(entry_.node)) set_entry(std::move(*entry), false);
  Entry entry = entry_;
  if (!dirty_extents_.empty()) {
    cephfs::Inode& inode = entry.store.inode;
    inode.size = std::max(inode.size, dirty_end_offset_);
    inode.mtime = inode.ctime = written_at_;
  }
  return entry;
}

InodeSnapshot OpenFile::prepare_read() {
  const std::lock_guard lock(mutex_);
  flush_locked();
  return snapshot_;
}

void OpenFile::write_range(uint64_t offset, std::string_view bytes) {
  const std::lock_guard lock(mutex_);
  writer_.require_permitted_size(entry_.store.inode, offset + bytes.size());
  if (dirty_bytes_ >= kMaxDirtyBytes || dirty_extents_.size() >= kMaxDirtyExtentCount ||
      total_dirty_bytes_ >= kMaxTotalDirtyBytes) {
    flush_locked();
  }
  dirty_extents_.push_back({offset, std::string(bytes)});
  if (dirty_extents_.size() > 1) {
    FileExtent& previous = dirty_extents_[dirty_extents_.size() - 2];
    if (previous.offset + previous.bytes.size() == offset && previous.bytes.size() < kMaxDirtyBytes / 32) {
      previous.bytes += bytes;
      dirty_extents_.pop_back();
    }
  }
  dirty_bytes_ += bytes.size();
  total_dirty_bytes_ += bytes.size();
  dirty_end_offset_ = std::max(dirty_end_offset_, offset + bytes.size());
  written_at_ = get_current_time(writer_.get_runtime());
}

void OpenFile::flush_writes() {
  const std::lock_guard lock(mutex_);
  flush_locked();
}

Entry OpenFile::update_inode(const TreeWriter::InodeUpdate& update) {
  const std::lock_guard lock(mutex_);
  flush_locked();
  set_entry(writer_.update_inode(entry_.node, update), true);
  return entry_;
}

// The size is committed before the data, so a crash never leaves data beyond the size.
void OpenFile::flush_locked() {
  if (dirty_extents_.empty()) return;
  if (entry_.store.inode.truncate_from != 0) {
    // A separate transaction, because a replay of the truncation must not discard the new data.
    writer_.update_inode(entry_.node, [&](cephfs::InodeStore& store, Transaction& transaction) {
      resize_file(writer_.get_filesystem_writer(), store.inode, store.inode.size, transaction);
    });
  }
  Entry entry = writer_.update_inode(entry_.node, [&](cephfs::InodeStore& store, Transaction& transaction) {
    resize_file(writer_.get_filesystem_writer(), store.inode, std::max(store.inode.size, dirty_end_offset_),
                transaction);
    store.inode.mtime = store.inode.ctime = written_at_;
  });
  try {
    write_file_extents(writer_.get_filesystem_writer(), entry.store.inode, dirty_extents_);
  } catch (const store::StoreError& error) {
    throw InterruptedWriteError(error);
  } catch (const Error& error) {
    throw InterruptedWriteError(LeaseLostError(error.what()));
  }
  set_entry(std::move(entry), true);
  dirty_extents_.clear();
  total_dirty_bytes_ -= std::exchange(dirty_bytes_, 0);
  dirty_end_offset_ = 0;
}

void OpenFile::set_entry(Entry entry, bool has_data_changed) {
  const cephfs::Inode& inode = entry.store.inode;
  if (has_data_changed || inode.size != snapshot_->size || inode.mtime != snapshot_->mtime ||
      inode.layout != snapshot_->layout) {
    snapshot_ = std::make_shared<const cephfs::Inode>(inode);
  }
  entry_ = std::move(entry);
}

}  // namespace nsrebuild::mount
