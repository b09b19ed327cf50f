// Reads, writes and truncates the striped objects of a regular file.
#pragma once

#include <string>
#include <vector>

#include "cephfs/inode.h"
#include "job/filesystem_writer.h"

namespace nsrebuild::mount {

struct FileExtent {
  uint64_t offset = 0;
  std::string bytes;
};

store::ObjectId get_data_object(cephfs::InodeNumber inode, const cephfs::FileLayout& layout, uint64_t index);

// Returns `length` bytes from `offset`, which must lie within inode.size. Holes read as zeros, and
// their objects are added to `short_objects` unless that is null. Throws EIO if the layout is invalid.
std::string read_file_range(store::ObjectReader& store, const cephfs::Inode& inode, uint64_t offset,
                            uint64_t length, std::vector<store::ObjectId>* short_objects = nullptr);

// Later extents overwrite earlier ones. The layout must be valid. With `clears_digests`, the write of a
// partial object also does what clear_data_digests does.
void write_file_extents(const job::FilesystemWriter& writer, const cephfs::Inode& inode,
                        const std::vector<FileExtent>& extents, bool clears_digests = false);

// Removes the bytes below `end_offset` that only inode.truncate_size hides. Reads return the same afterwards.
// Throws EFBIG unless is_bounded_range holds for them.
void discard_hidden_data(const job::FilesystemWriter& writer, const cephfs::Inode& inode,
                         uint64_t end_offset);

// The truncate_seq of a file that was never truncated, while a flush extends it. That flush restores the
// former value, so it must differ from the one that a truncation would give.
constexpr uint32_t kExtensionTruncateSequence = 1U << 30;

// Whether the file may have been truncated between two states of its inode. In an erasure-coded pool, a mount
// raises time_warp_seq instead of truncate_seq.
inline bool may_be_truncated(const cephfs::Inode& earlier, const cephfs::Inode& later) {
  const auto get_sequence = [](const cephfs::Inode& inode) {
    return inode.truncate_seq == kExtensionTruncateSequence ? cephfs::Inode{}.truncate_seq
                                                            : inode.truncate_seq;
  };
  return get_sequence(earlier) != get_sequence(later) || earlier.time_warp_seq != later.time_warp_seq;
}

struct Truncation {
  cephfs::InodeNumber inode = 0;
  cephfs::FileLayout layout;
  uint64_t old_size = 0;
  uint64_t new_size = 0;
  NSREBUILD_FIELDS(inode, layout, old_size, new_size)
};

// Returns the truncation that removes what `extents` write beyond inode.size, unless that is nothing.
std::optional<Truncation> make_rollback(const cephfs::Inode& inode, const std::vector<FileExtent>& extents);

// Whether the objects of [new_size, old_size) are few enough to be visited in one operation.
bool is_bounded_range(const Truncation& range);

// Discards the data in [new_size, old_size). Object 0 is kept for its backtrace. Idempotent.
void truncate_file_objects(const job::FilesystemWriter& writer, const Truncation& truncation);

// Call it before `size` is stored as the truncate_size. In a client's first write with a higher truncate_seq,
// an OSD resizes the object to its share of that size but keeps its data digest. If the write is an append,
// the object then fails the digest check. A truncation to the object's own size clears the digest.
void clear_data_digests(const job::FilesystemWriter& writer, const cephfs::Inode& inode, uint64_t size);

}  // namespace nsrebuild::mount
