#include "scan/torn_tail.h"

#include "cephfs/journal.h"

namespace nsrebuild::scan {

// Each write of the MDS ends with an entry or an object, and RADOS applies it atomically. So after a crash,
// either the object ends with the last live entry, or the next entry fills every object up to an absent one.
bool is_tail_torn(store::ObjectReader& reader, store::PoolId metadata_pool, cephfs::InodeNumber inode,
                  uint64_t object_size, uint64_t end_position) {
  for (std::string tail; cephfs::is_partial_journal_entry(tail);) {
    const uint64_t end = end_position + tail.size();
    const store::ByteRange range{end % object_size, object_size - end % object_size};
    const store::ObjectId object{metadata_pool, "", cephfs::format_object_name(inode, end / object_size)};
    const store::ReadResult result = reader.read_object({object, range});
    if (result.data.size() < range.length) return !result.exists || (tail.empty() && result.data.empty());
    tail += result.data;
  }
  return false;
}

}  // namespace nsrebuild::scan
