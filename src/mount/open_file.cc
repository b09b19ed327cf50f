#include "mount/open_file.h"

#include <unistd.h>

#include "mount/errno_error.h"

namespace nsrebuild::mount {
namespace {

constexpr size_t kMaxDirtyBytes = 32 << 20;
constexpr size_t kMaxTotalDirtyBytes = 256 << 20;
constexpr size_t kMaxDirtyExtentCount = 256;

// librados cannot give an object the inode's truncate_seq. An OSD resizes such an object in a client's first
// write but keeps its data digest, so an append can make it unreadable. The MDS therefore sends the
// truncation after reopening, for which truncate_from marks the inode: see recovery/truncations.h.
//
// The MDS also cuts the hidden data of a range that is too large for the mount.
void set_truncate_size(cephfs::Inode& inode, uint64_t size) {
  const bool has_uncut_range = inode.truncate_from != 0 && inode.truncate_from != inode.truncate_size + 1;
  inode.truncate_from = std::max(size + 1, has_uncut_range ? inode.truncate_from : 0);
  inode.truncate_size = size;
}

// Whether the inode has a truncation that the mount must finish before it changes the data.
bool has_unfinished_truncation(const cephfs::Inode& inode) {
  if (inode.truncate_from == 0) return false;
  if (inode.truncate_pending != 0 || inode.truncate_size != inode.size) return true;
  return inode.truncate_from != inode.size + 1 &&
         is_bounded_range({inode.number, inode.layout, inode.truncate_from, inode.size});
}

bool is_never_truncated(const cephfs::Inode& inode) {
  return inode.truncate_seq == cephfs::Inode{}.truncate_seq && inode.truncate_size == UINT64_MAX;
}

void mark_never_truncated(cephfs::Inode& inode) {
  inode.truncate_seq = cephfs::Inode{}.truncate_seq;
  inode.truncate_size = UINT64_MAX;
  inode.truncate_from = 0;
}

cephfs::Time subtract_nanosecond(cephfs::Time time) {
  return time.nanoseconds > 0 ? cephfs::Time{time.seconds, time.nanoseconds - 1}
                              : cephfs::Time{time.seconds - 1, 999'999'999};
}

// An OSD hides and cuts the data beyond truncate_size in objects that have not seen truncate_seq, which
// includes those that the mount creates. So the data that it hides below `size` must have been discarded.
void set_size(cephfs::Inode& inode, uint64_t size) {
  inode.size = size;
  if (inode.truncate_size != UINT64_MAX) set_truncate_size(inode, size);
}

// As after an MDS's truncation, no client sees the data in [size, end_offset) that the objects have now, or
// that the mount writes later, until the size grows. The MDS purges it with the file.
void hide_data_beyond(cephfs::Inode& inode, uint64_t size, uint64_t end_offset) {
  ++inode.truncate_seq;
  inode.max_size_ever = std::max(inode.max_size_ever, end_offset);
  inode.size = size;
  set_truncate_size(inode, size);
}

Truncation make_truncation(const cephfs::Inode& inode, uint64_t old_size, uint64_t size) {
  Truncation truncation{inode.number, inode.layout, old_size, size};
  if (!is_bounded_range(truncation)) throw ErrnoError(EFBIG);
  return truncation;
}

}  // namespace

OpenFile::OpenFile(MountedTree& tree, TreeWriter& writer, std::atomic<size_t>& total_dirty_bytes, Entry entry,
                   std::shared_ptr<WriteErrors> errors)
    : tree_(tree), writer_(writer), total_dirty_bytes_(total_dirty_bytes), errors_(std::move(errors)) {
  set_entry(std::move(entry), true);
}

OpenFile::~OpenFile() {
  if (!dirty_extents_.empty()) errors_->record_loss(std::make_exception_ptr(ErrnoError(EIO)));
  drop_dirty_extents();
}

Entry OpenFile::reload_entry() {
  const std::lock_guard lock(mutex_);
  reload_locked();
  Entry entry = entry_;
  if (!dirty_extents_.empty()) {
    cephfs::Inode& inode = entry.store.inode;
    inode.size = std::max(inode.size, dirty_end_offset_);
    inode.mtime = inode.ctime = written_at_;
  }
  return entry;
}

void OpenFile::reload_locked() {
  if (std::optional<Entry> entry = tree_.reload_entry(entry_.node)) set_entry(std::move(*entry), false);
}

InodeSnapshot OpenFile::prepare_read() {
  const std::lock_guard lock(mutex_);
  flush_locked();
  return snapshot_;
}

InodeSnapshot OpenFile::find_untruncated_inode(uint64_t end_offset) {
  const std::lock_guard lock(mutex_);
  return end_offset >= entry_.store.inode.size + getpagesize() ? untruncated_snapshot_ : nullptr;
}

void OpenFile::finish_truncation(engine::Duration latest_time) {
  const std::lock_guard lock(mutex_);
  if (truncated_at_ > latest_time || !std::exchange(untruncated_snapshot_, nullptr)) return;
  writer_.get_log().cut_file_objects(entry_.node->inode);
}

void OpenFile::write_range(uint64_t offset, std::string_view bytes, bool is_append,
                           WriteErrors::Cursor& cursor) {
  const std::lock_guard lock(mutex_);
  if (dirty_bytes_ >= kMaxDirtyBytes || dirty_extents_.size() >= kMaxDirtyExtentCount ||
      total_dirty_bytes_ >= kMaxTotalDirtyBytes) {
    flush_locked();
  }
  errors_->report_to_write(cursor);
  untruncated_snapshot_ = nullptr;
  if (is_append && has_failed_resize_) reload_locked();
  // The kernel's size may include writes that were dropped, or lack those of the lease's previous holder.
  const uint64_t size = std::max(entry_.store.inode.size, dirty_end_offset_);
  if (is_append && (offset > size || has_failed_resize_ || writer_.has_taken_over())) offset = size;
  writer_.require_permitted_size(entry_.store.inode, offset + bytes.size());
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

void OpenFile::store_or_drop_writes() {
  const std::lock_guard lock(mutex_);
  flush_locked();
}

bool OpenFile::try_store_writes() {
  const std::lock_guard lock(mutex_);
  return try_store_dirty_extents(false);
}

void OpenFile::flush_writes() {
  const WriteErrors::Cursor cursor = errors_->make_cursor();
  store_or_drop_writes();
  errors_->report_to_close(cursor);
}

Entry OpenFile::update_inode(std::optional<uint64_t> size,
                             const std::function<void(cephfs::InodeStore&)>& update) {
  const std::lock_guard lock(mutex_);
  flush_locked();
  std::optional<Truncation> truncation;
  if (size) {
    writer_.require_permitted_size(writer_.load_writable_inode(entry_.node).store.inode, *size);
    const cephfs::Inode inode = prepare_objects();
    if (*size < inode.size) truncation = {inode.number, inode.layout, inode.size, *size};
    if (truncation && !is_bounded_range(*truncation)) {
      // The size may be corrupt. Only hidden data can be left to the MDS.
      if (inode.size > writer_.get_max_file_size() || writer_.is_erasure_coded(inode))
        throw ErrnoError(EFBIG);
    }
    discard_hidden_data(writer_.get_filesystem_writer(), inode, *size);
    if (!truncation && inode.truncate_size != UINT64_MAX)
      clear_data_digests(writer_.get_filesystem_writer(), inode, *size);
  }
  const auto update_all = [&](cephfs::InodeStore& store, Transaction& transaction) {
    cephfs::Inode& inode = store.inode;
    if (truncation) {
      if (writer_.is_erasure_coded(inode)) {
        ++inode.time_warp_seq;  // See may_be_truncated.
      } else {
        hide_data_beyond(inode, *size, inode.size);
      }
      if (is_bounded_range(*truncation)) {
        transaction.defer_truncation(*truncation);
      } else {
        inode.truncate_from = std::max(inode.truncate_from, truncation->old_size);
      }
    }
    if (size) {
      set_size(inode, *size);
      inode.mtime = inode.ctime;
    }
    update(store);
  };
  const InodeSnapshot prior_snapshot = snapshot_;
  try {
    set_entry(writer_.update_inode(entry_.node, update_all), true);
  } catch (const UnknownOutcome&) {
    has_failed_resize_ |= size.has_value();
    throw;
  }
  if (size == 0) errors_->forget_losses();
  if (truncation) {
    untruncated_snapshot_ = prior_snapshot;
    truncated_at_ = writer_.get_runtime().get_monotonic_time();
    hides_later_data_ = true;
  }
  return entry_;
}

void OpenFile::flush_locked() { try_store_dirty_extents(true); }

bool OpenFile::try_store_dirty_extents(bool drops_refused_extents) {
  if (dirty_extents_.empty()) return true;
  try {
    store_dirty_extents();
  } catch (const store::StoreError& error) {
    if (!is_refused_write(error)) throw;
    if (drops_refused_extents) {
      errors_->record_loss(std::current_exception());
      drop_dirty_extents();
    }
    set_entry(entry_, true);  // A part of an overwrite may be stored.
    writer_.get_log().cut_file_objects(entry_.node->inode);
    return false;
  }
  drop_dirty_extents();
  return true;
}

// It uses a transaction of its own, because a replay of the truncation must not discard later data.
cephfs::Inode OpenFile::prepare_objects() {
  untruncated_snapshot_ = nullptr;
  set_entry(writer_.prepare_data_write(entry_.node), false);
  cephfs::Inode stored = entry_.store.inode;
  const bool is_inline = stored.inline_version != cephfs::kNoInlineData;
  if (!is_inline && !has_unfinished_truncation(stored)) return stored;
  discard_hidden_data(writer_.get_filesystem_writer(), stored, stored.size);
  if (is_inline)
    write_file_extents(writer_.get_filesystem_writer(), stored,
                       {{0, stored.inline_data.substr(0, stored.size)}});
  const auto update = [](cephfs::InodeStore& store, Transaction& transaction) {
    cephfs::Inode& inode = store.inode;
    inode.inline_version = cephfs::kNoInlineData;
    inode.inline_data.clear();
    // A truncation that the MDS did not finish leaves data beyond the size.
    if (!has_unfinished_truncation(inode)) return set_size(inode, inode.size);
    if (inode.truncate_from > inode.size) {
      transaction.set_truncation(make_truncation(inode, inode.truncate_from, inode.size));
      hide_data_beyond(inode, inode.size, inode.truncate_from);
    }
    inode.truncate_pending = 0;
    inode.truncate_from = 0;
    set_size(inode, inode.size);
  };
  set_entry(writer_.update_inode(entry_.node, update), true);
  return entry_.store.inode;
}

// The data is stored before the size, so that no reader takes missing data for a hole. An overwrite is
// visible at once, so an mtime is stored before it. A copy that is made in between must not get the final
// one.
void OpenFile::store_dirty_extents() {
  const cephfs::Inode inode = prepare_objects();
  const uint64_t size = std::max(inode.size, dirty_end_offset_);
  const job::FilesystemWriter& filesystem_writer = writer_.get_filesystem_writer();
  discard_hidden_data(filesystem_writer, inode, size);
  const std::optional<Truncation> rollback = make_rollback(inode, dirty_extents_);
  // The rollback cannot run once an MDS has started.
  const bool raises_sequence = rollback && (!hides_later_data_ || inode.truncate_size == UINT64_MAX) &&
                               !writer_.is_erasure_coded(inode);
  const bool restores_sequence = raises_sequence && is_never_truncated(inode);
  if (raises_sequence) {
    clear_data_digests(filesystem_writer, inode, inode.size);
    writer_.update_inode(entry_.node, [&](cephfs::InodeStore& store, Transaction& /*transaction*/) {
      hide_data_beyond(store.inode, store.inode.size, size);
      if (restores_sequence) store.inode.truncate_seq = kExtensionTruncateSequence;
    });
    hides_later_data_ = true;
  }
  // These are the last points at which a refusal has no effect.
  if (rollback) {
    writer_.get_log().begin_extension(*rollback);
  } else {
    filesystem_writer.check_precondition();
  }
  const auto update = [&](cephfs::InodeStore& store, Transaction& transaction) {
    if (restores_sequence) mark_never_truncated(store.inode);
    set_size(store.inode, size);
    store.inode.mtime = store.inode.ctime = written_at_;
    if (rollback) transaction.finish_extension(inode.number);
  };
  const bool is_overwrite = std::ranges::any_of(
      dirty_extents_, [&](const FileExtent& extent) { return extent.offset < inode.size; });
  run_with_unknown_outcome([&] {
    if (is_overwrite) {
      entry_ =
          writer_.update_inode(entry_.node, [&](cephfs::InodeStore& store, Transaction& /*transaction*/) {
            store.inode.mtime = store.inode.ctime = subtract_nanosecond(written_at_);
          });
    }
    const bool has_truncate_size = raises_sequence || inode.truncate_size != UINT64_MAX;
    write_file_extents(filesystem_writer, inode, dirty_extents_,
                       has_truncate_size && !writer_.is_erasure_coded(inode));
    if (has_truncate_size) clear_data_digests(filesystem_writer, inode, size);
    set_entry(writer_.update_inode(entry_.node, update), true);
  });
}

void OpenFile::drop_dirty_extents() {
  dirty_extents_.clear();
  total_dirty_bytes_ -= std::exchange(dirty_bytes_, 0);
  dirty_end_offset_ = 0;
}

void OpenFile::set_entry(Entry entry, bool has_data_changed) {
  const cephfs::Inode& inode = entry.store.inode;
  if (has_data_changed || inode.version != snapshot_->version || inode.size != snapshot_->size ||
      inode.mtime != snapshot_->mtime || inode.layout != snapshot_->layout ||
      may_be_truncated(*snapshot_, inode)) {
    snapshot_ = std::make_shared<const cephfs::Inode>(inode);
  }
  entry_ = std::move(entry);
}

}  // namespace nsrebuild::mount
