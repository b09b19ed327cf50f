#include "scan/stream_reader.h"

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

}  // namespace nsrebuild::scan
