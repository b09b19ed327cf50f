#include "mount/file_data.h"

#include <map>

#include "mount/change_marks.h"
#include "mount/errno_error.h"

namespace nsrebuild::mount {
namespace {

constexpr size_t kTruncationBatchSize = 1024;
constexpr uint64_t kMaxRangeObjectCount = 1 << 20;

// Calls `consume(position, range_offset, length)` for the part of a file range in each stripe unit.
template <class Consumer>
void split_file_range(const cephfs::FileLayout& layout, uint64_t offset, uint64_t length, Consumer consume) {
  for (uint64_t range_offset = 0; range_offset < length;) {
    const uint64_t file_offset = offset + range_offset;
    const uint64_t part_length =
        std::min<uint64_t>(length - range_offset, layout.stripe_unit - file_offset % layout.stripe_unit);
    consume(cephfs::map_file_offset(layout, file_offset), range_offset, part_length);
    range_offset += part_length;
  }
}

// Returns how many bytes of object `index` lie below `file_size`.
uint64_t get_object_length(const cephfs::FileLayout& layout, uint64_t index, uint64_t file_size) {
  const uint64_t set_bytes = uint64_t{layout.object_size} * layout.stripe_count;
  const uint64_t set_offset = index / layout.stripe_count * set_bytes;
  if (file_size <= set_offset) return 0;
  const uint64_t used_bytes = std::min(file_size - set_offset, set_bytes);
  const uint64_t stripe_bytes = uint64_t{layout.stripe_unit} * layout.stripe_count;
  const uint64_t unit_offset = index % layout.stripe_count * layout.stripe_unit;
  return used_bytes / stripe_bytes * layout.stripe_unit +
         std::clamp(used_bytes % stripe_bytes, unit_offset, unit_offset + layout.stripe_unit) - unit_offset;
}

// For a CephFS client, an OSD hides the bytes beyond truncate_size in an object that has not seen the inode's
// truncate_seq. librados sends neither value, so it reads them.
uint64_t get_readable_length(const cephfs::Inode& inode, uint64_t index, const store::ReadResult& object) {
  if (inode.truncate_size == UINT64_MAX || object.truncate_sequence >= inode.truncate_seq) return object.size;
  return std::min(object.size, get_object_length(inode.layout, index, inode.truncate_size));
}

// Returns the index of the first object of the object set that holds `file_offset`.
uint64_t get_first_set_index(const cephfs::FileLayout& layout, uint64_t file_offset) {
  return file_offset / (uint64_t{layout.object_size} * layout.stripe_count) * layout.stripe_count;
}

// The (offset, bytes) to write to one object.
using ObjectExtents = std::vector<std::pair<uint64_t, std::string>>;

uint64_t get_end_offset(const ObjectExtents& extents) {
  uint64_t end_offset = 0;
  for (const auto& [offset, bytes] : extents) end_offset = std::max(end_offset, offset + bytes.size());
  return end_offset;
}

// An OSD silently drops the part of a write that lies beyond the end of an object whose truncate_seq exceeds
// the write's, and librados sends 0. Extending the object first avoids that. An absent object may be a
// whiteout, which keeps its truncate_seq for the next object of that name.
std::optional<store::WriteRequest> make_extension(const store::ReadResult& object,
                                                  const ObjectExtents& extents) {
  const uint64_t end_offset = get_end_offset(extents);
  if (object.exists && (object.truncate_sequence == 0 || object.size >= end_offset)) return std::nullopt;
  return store::WriteRequest{.truncate_size = end_offset};
}

// Updates the objects of the object sets that hold the file's bytes in [range.new_size, range.old_size).
// `make_change` gets each object's index in the file, and the fields that `read` requests.
void update_file_objects(const job::FilesystemWriter& writer, const Truncation& range,
                         store::ReadRequest read, const job::FilesystemWriter::ChangeFunction& make_change) {
  const uint64_t object_count = cephfs::get_object_count(range.layout, range.old_size);
  for (uint64_t first = get_first_set_index(range.layout, range.new_size); first < object_count;
       first += kTruncationBatchSize) {
    std::vector<store::ReadRequest> reads;
    for (uint64_t index = first; index < std::min(object_count, first + kTruncationBatchSize); ++index) {
      read.object = get_data_object(range.inode, range.layout, index);
      reads.push_back(read);
    }
    writer.update_objects(reads, [&](size_t index, const store::ReadResult& object) {
      return make_change(first + index, object);
    });
  }
}

}  // namespace

store::ObjectId get_data_object(cephfs::InodeNumber inode, const cephfs::FileLayout& layout, uint64_t index) {
  return {layout.pool, layout.pool_namespace, cephfs::format_object_name(inode, index)};
}

std::string read_file_range(store::ObjectReader& store, const cephfs::Inode& inode, uint64_t offset,
                            uint64_t length, std::vector<store::ObjectId>* short_objects) {
  if (inode.inline_version != cephfs::kNoInlineData) {
    std::string bytes =
        inode.inline_data.substr(std::min<uint64_t>(offset, inode.inline_data.size()), length);
    bytes.resize(length);
    return bytes;
  }
  if (!cephfs::is_valid_layout(inode.layout)) throw ErrnoError(EIO);
  // The stripe units of a contiguous file range are contiguous within each object.
  std::map<uint64_t, size_t> request_indexes;
  std::vector<store::ReadRequest> requests;
  split_file_range(inode.layout, offset, length,
                   [&](cephfs::ObjectPosition position, uint64_t, uint64_t size) {
                     const auto [found, is_new] = request_indexes.emplace(position.index, requests.size());
                     if (is_new) {
                       requests.push_back({get_data_object(inode.number, inode.layout, position.index),
                                           store::ByteRange{position.offset}});
                       requests.back().truncate_sequence = offset + length > inode.truncate_size;
                     }
                     requests[found->second].data->length += size;
                   });
  std::vector<store::ReadResult> results = store.read_batch(requests);
  for (const auto& [object_index, index] : request_indexes) {
    const store::ByteRange range = *requests[index].data;
    std::string& data = results[index].data;
    if (requests[index].truncate_sequence) {
      const uint64_t end_offset =
          std::max(range.offset, get_readable_length(inode, object_index, results[index]));
      data.resize(std::min(range.length, end_offset - range.offset));
    }
    if (short_objects != nullptr && data.size() < range.length)
      short_objects->push_back(requests[index].object);
    data.resize(range.length);
  }
  if (results.size() == 1) return std::move(results[0].data);

  std::string bytes;
  bytes.reserve(length);
  split_file_range(inode.layout, offset, length,
                   [&](cephfs::ObjectPosition position, uint64_t, uint64_t size) {
                     const size_t index = request_indexes.at(position.index);
                     bytes.append(results[index].data, position.offset - requests[index].data->offset, size);
                   });
  return bytes;
}

void write_file_extents(const job::FilesystemWriter& writer, const cephfs::Inode& inode,
                        const std::vector<FileExtent>& extents, bool clears_digests) {
  std::map<uint64_t, size_t> request_indexes;
  std::vector<store::ReadRequest> reads;
  std::vector<ObjectExtents> object_extents;
  for (const FileExtent& extent : extents) {
    split_file_range(
        inode.layout, extent.offset, extent.bytes.size(),
        [&](cephfs::ObjectPosition position, uint64_t range_offset, uint64_t size) {
          const auto [found, is_new] = request_indexes.emplace(position.index, reads.size());
          if (is_new) {
            reads.push_back({get_data_object(inode.number, inode.layout, position.index)});
            object_extents.emplace_back();
          }
          ObjectExtents& parts = object_extents[found->second];
          if (parts.empty() || parts.back().first + parts.back().second.size() != position.offset) {
            parts.emplace_back(position.offset, "");
          }
          parts.back().second.append(extent.bytes, range_offset, size);
        });
  }
  std::vector<store::ReadRequest> sequence_reads = reads;
  for (store::ReadRequest& read : sequence_reads) read.truncate_sequence = true;
  writer.update_objects(sequence_reads, [&](size_t index, const store::ReadResult& object) {
    return make_extension(object, object_extents[index]);
  });
  writer.update_objects(reads, [&](size_t index, const store::ReadResult& object) {
    store::WriteRequest request{.write_data = object_extents[index]};
    const uint64_t size = std::max(object.size, get_end_offset(request.write_data));
    if (clears_digests && size < inode.layout.object_size) request.truncate_size = size;
    return request;
  });
}

void discard_hidden_data(const job::FilesystemWriter& writer, const cephfs::Inode& inode,
                         uint64_t end_offset) {
  end_offset = std::min(end_offset, inode.max_size_ever);
  if (end_offset <= inode.truncate_size) return;
  const Truncation range{inode.number, inode.layout, end_offset, inode.truncate_size};
  if (!is_bounded_range(range)) throw ErrnoError(EFBIG);
  update_file_objects(
      writer, range, {.truncate_sequence = true},
      [&](uint64_t index, const store::ReadResult& object) -> std::optional<store::WriteRequest> {
        const uint64_t length = get_readable_length(inode, index, object);
        if (length >= object.size) return std::nullopt;
        return store::WriteRequest{.truncate_size = length};
      });
}

void clear_data_digests(const job::FilesystemWriter& writer, const cephfs::Inode& inode, uint64_t size) {
  update_file_objects(
      writer, {inode.number, inode.layout, size, size}, {},
      [&](uint64_t index, const store::ReadResult& object) -> std::optional<store::WriteRequest> {
        if (object.size == 0 || object.size == get_object_length(inode.layout, index, size))
          return std::nullopt;
        return store::WriteRequest{.truncate_size = object.size, .ignores_full_flag = true};
      });
}

std::optional<Truncation> make_rollback(const cephfs::Inode& inode, const std::vector<FileExtent>& extents) {
  const uint64_t set_bytes = uint64_t{inode.layout.object_size} * inode.layout.stripe_count;
  Truncation rollback{inode.number, inode.layout, 0, UINT64_MAX};
  for (const auto& [offset, bytes] : extents) {
    if (offset + bytes.size() <= inode.size) continue;
    rollback.old_size = std::max(rollback.old_size, offset + bytes.size());
    rollback.new_size = std::min(rollback.new_size, std::max(inode.size, offset - offset % set_bytes));
  }
  return rollback.old_size > 0 ? std::optional(rollback) : std::nullopt;
}

bool is_bounded_range(const Truncation& range) {
  const uint64_t byte_count = range.old_size - std::min(range.old_size, range.new_size);
  return byte_count / range.layout.object_size <= kMaxRangeObjectCount;
}

void truncate_file_objects(const job::FilesystemWriter& writer, const Truncation& truncation) {
  const uint64_t kept_count =
      std::max<uint64_t>(1, cephfs::get_object_count(truncation.layout, truncation.new_size));
  if (kept_count < cephfs::get_object_count(truncation.layout, truncation.old_size))
    mark_removed_objects(writer.get_job(), {truncation.inode, kept_count});
  update_file_objects(
      writer, truncation, {},
      [&](uint64_t index, const store::ReadResult& object) -> std::optional<store::WriteRequest> {
        if (!object.exists) return std::nullopt;
        const uint64_t length = get_object_length(truncation.layout, index, truncation.new_size);
        if (length == 0 && index != 0) return store::WriteRequest{.remove = true, .ignores_full_flag = true};
        // A shorter object gets a new version too, so a write that timed out cannot extend it.
        return store::WriteRequest{.truncate_size = std::min(length, object.size), .ignores_full_flag = true};
      });
}

}  // namespace nsrebuild::mount
