#include "scan/stream_reader.h"

#include <algorithm>

namespace nsrebuild::scan {

cephfs::JournalParser::StreamReader make_stream_reader(store::ObjectReader& reader,
                                                       store::PoolId metadata_pool, cephfs::InodeNumber inode,
                                                       uint64_t object_size) {
  return [&reader, metadata_pool, inode, object_size](uint64_t position, size_t length) {
    std::string bytes;
    while (bytes.size() < length) {
      const uint64_t next = position + bytes.size();
      const store::ObjectId object{metadata_pool, "", cephfs::format_object_name(inode, next / object_size)};
      const store::ByteRange range{next % object_size,
                                   std::min(length - bytes.size(), object_size - next % object_size)};
      const std::string data = reader.read_object({object, range}).data;
      bytes += data;
      if (data.size() < range.length) break;
    }
    return bytes;
  };
}

void parse_stream_objects(store::ObjectReader& reader, store::PoolId metadata_pool, cephfs::InodeNumber inode,
                          uint64_t object_size, std::span<const uint64_t> indexes, uint64_t memory_budget,
                          cephfs::JournalParser& parser) {
  const size_t batch_size = std::clamp<uint64_t>(memory_budget / 2 / object_size, 2, 16);
  while (!indexes.empty()) {
    std::vector<store::ReadRequest> requests;
    for (const uint64_t index : indexes.first(std::min(indexes.size(), batch_size))) {
      requests.push_back(
          {{metadata_pool, "", cephfs::format_object_name(inode, index)}, store::ByteRange{0, object_size}});
    }
    for (const store::ReadResult& result : reader.read_batch(requests)) {
      parser.add_chunk(indexes.front() * object_size, result.data);
      indexes = indexes.subspan(1);
    }
  }
}

}  // namespace nsrebuild::scan
