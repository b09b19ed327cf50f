#include "scan/torn_tail.h"

#include "cephfs/journal.h"

namespace nsrebuild::scan {

// Each write of the MDS ends with an entry or an object, and RADOS applies it atomically. So after a crash,
// either the object ends with the last live entry, or the next entry fills every object up to an absent one.
std::optional<uint64_t> find_torn_tail_end(store::ObjectReader& reader, store::PoolId metadata_pool,
                                           cephfs::InodeNumber inode, uint64_t object_size,
                                           uint64_t end_position) {
  for (std::string tail; cephfs::is_partial_journal_entry(tail);) {
    const uint64_t end = end_position + tail.size();
    const store::ByteRange range{end % object_size, object_size - end % object_size};
    const store::ObjectId object{metadata_pool, "", cephfs::format_object_name(inode, end / object_size)};
    const store::ReadResult result = reader.read_object({object, range});
    if (!result.exists || (tail.empty() && result.data.empty())) return end;
    if (result.data.size() < range.length) break;
    tail += result.data;
  }
  return std::nullopt;
}

}  // namespace nsrebuild::scan
