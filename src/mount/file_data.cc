#include "mount/file_data.h"

#include <map>

#include "mount/errno_error.h"

namespace nsrebuild::mount {
namespace {

constexpr size_t kTruncationBatchSize = 1024;

store::ObjectId get_data_object(cephfs::InodeNumber inode, const cephfs::FileLayout& layout, uint64_t index) {
  return {layout.pool, layout.pool_namespace, cephfs::format_object_name(inode, index)};
}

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

// An OSD silently drops the part of a write that lies beyond the end of an object whose truncate_seq exceeds
// the write's, and librados sends 0. Extending the object first avoids that.
void extend_objects(store::ObjectStore& store, const std::vector<store::WriteRequest>& writes) {
  std::vector<store::ReadRequest> reads;
  reads.reserve(writes.size());
  for (const store::WriteRequest& write : writes) reads.push_back({write.object});
  const std::vector<store::ReadResult> results = store.read_batch(reads);
  std::vector<store::WriteRequest> extensions;
  for (size_t index = 0; index < writes.size(); ++index) {
    uint64_t end_offset = 0;
    for (const auto& [offset, bytes] : writes[index].write_data) {
      end_offset = std::max(end_offset, offset + bytes.size());
    }
    if (results[index].exists && results[index].size < end_offset) {
      extensions.push_back({.object = writes[index].object, .truncate_size = end_offset});
    }
  }
  store.write_batch(extensions);
}

}  // namespace

std::string read_file_range(store::ObjectReader& store, const cephfs::Inode& inode, uint64_t offset,
                            uint64_t length) {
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

void write_file_extents(store::ObjectStore& store, const cephfs::Inode& inode,
                        const std::vector<FileExtent>& extents) {
  std::map<uint64_t, size_t> request_indexes;
  std::vector<store::WriteRequest> requests;
  for (const FileExtent& extent : extents) {
    split_file_range(
        inode.layout, extent.offset, extent.bytes.size(),
        [&](cephfs::ObjectPosition position, uint64_t range_offset, uint64_t size) {
          const auto [found, is_new] = request_indexes.emplace(position.index, requests.size());
          if (is_new) requests.push_back({get_data_object(inode.number, inode.layout, position.index)});
          auto& parts = requests[found->second].write_data;
          if (parts.empty() || parts.back().first + parts.back().second.size() != position.offset) {
            parts.emplace_back(position.offset, "");
          }
          parts.back().second.append(extent.bytes, range_offset, size);
        });
  }
  if (inode.truncate_size != UINT64_MAX) extend_objects(store, requests);
  store.write_batch(requests);
}

void discard_hidden_data(store::ObjectStore& store, const cephfs::Inode& inode, uint64_t end_offset) {
  end_offset = std::min(end_offset, inode.max_size_ever);
  if (end_offset <= inode.truncate_size) return;
  const uint64_t object_count = cephfs::get_object_count(inode.layout, end_offset);
  for (uint64_t first = get_first_set_index(inode.layout, inode.truncate_size); first < object_count;
       first += kTruncationBatchSize) {
    std::vector<store::ReadRequest> reads;
    for (uint64_t index = first; index < std::min(object_count, first + kTruncationBatchSize); ++index) {
      reads.push_back(
          {.object = get_data_object(inode.number, inode.layout, index), .truncate_sequence = true});
    }
    const std::vector<store::ReadResult> results = store.read_batch(reads);
    std::vector<store::WriteRequest> writes;
    for (size_t index = 0; index < results.size(); ++index) {
      const uint64_t length = get_readable_length(inode, first + index, results[index]);
      if (length < results[index].size)
        writes.push_back({.object = reads[index].object, .truncate_size = length});
    }
    store.write_batch(writes);
  }
}

void truncate_file_objects(store::ObjectStore& store, const Truncation& truncation) {
  const cephfs::FileLayout& layout = truncation.layout;
  const uint64_t object_count = cephfs::get_object_count(layout, truncation.old_size);
  std::vector<store::WriteRequest> requests;
  for (uint64_t index = get_first_set_index(layout, truncation.new_size); index < object_count; ++index) {
    const uint64_t length = get_object_length(layout, index, truncation.new_size);
    store::WriteRequest request{.object = get_data_object(truncation.inode, layout, index)};
    if (length == 0 && index != 0) {
      request.remove = true;
    } else {
      request.require_exists = true;
      request.truncate_size = length;
    }
    requests.push_back(std::move(request));
    if (requests.size() == kTruncationBatchSize) store.write_batch(std::exchange(requests, {}));
  }
  store.write_batch(requests);
}

}  // namespace nsrebuild::mount
