#include "mount/removed_data.h"

#include <algorithm>

#include "cephfs/journal.h"
#include "cephfs/purge_queue.h"

namespace nsrebuild::mount {
namespace {

// Reads up to the first absent object. A queue without a readable header adds nothing.
void append_queued_inodes(store::ObjectReader& store, store::PoolId metadata_pool, cephfs::Rank rank,
                          std::vector<cephfs::InodeNumber>& inodes) {
  const auto read_queue_object = [&](uint64_t index) {
    const std::string name = cephfs::format_object_name(cephfs::get_purge_queue_inode(rank), index);
    return store.read_object({{metadata_pool, "", name}, store::ByteRange{}});
  };
  cephfs::JournalHeader header;
  try {
    header = cephfs::decode_journal_header(read_queue_object(0).data);
  } catch (const cephfs::DecodeError&) {
    return;
  }
  cephfs::JournalParser parser(
      header.expire_position,
      [&](uint64_t, std::string_view payload) { inodes.push_back(cephfs::decode_purge_item(payload).inode); },
      header.stream_format);
  for (uint64_t index = header.expire_position / header.layout.object_size;; ++index) {
    const store::ReadResult object = read_queue_object(index);
    if (!object.exists) break;
    parser.add_chunk(index * header.layout.object_size, object.data);
  }
  parser.finish(header.write_position);
}

}  // namespace

bool RemovedDataDetector::is_first_object_superseded(const cephfs::Inode& inode) const {
  if (inode.size == 0 || inode.inline_version != cephfs::kNoInlineData ||
      !cephfs::is_valid_layout(inode.layout))
    return false;
  store::ObjectId object{inode.layout.pool, inode.layout.pool_namespace,
                         cephfs::format_object_name(inode.number, 0)};
  const store::ReadResult first = store_.read_object({.object = object, .truncate_sequence = true});
  if (first.exists) return first.truncate_sequence > inode.truncate_seq;
  // A file that starts with a hole still has its backtrace, which is in the default namespace.
  object.rados_namespace.clear();
  return !store_.read_object({object}).exists;
}

// The MDS empties a deleted file that snapshots still have without a new truncate_seq, which leaves clones
// that are longer than their heads.
bool RemovedDataDetector::is_data_removed(const cephfs::Inode& inode,
                                          std::span<const store::ObjectId> short_objects) {
  std::vector<store::ReadRequest> requests;
  for (const store::ObjectId& object : short_objects) {
    requests.push_back({.object = object, .truncate_sequence = true});
    requests.push_back({.object = object, .snap_set = true});
  }
  const auto shows_removal = [&](const store::ReadResult& object) {
    const std::vector<store::Clone>& clones = object.snap_set.clones;
    return object.truncate_sequence > inode.truncate_seq ||
           (!clones.empty() && clones.back().size > object.size);
  };
  return std::ranges::any_of(store_.read_batch(requests), shows_removal) || is_queued_for_purge(inode.number);
}

bool RemovedDataDetector::is_queued_for_purge(cephfs::InodeNumber inode) {
  const std::lock_guard lock(mutex_);
  if (!queued_inodes_) {
    std::vector<cephfs::InodeNumber> inodes;
    for (store::Rank rank = 0; rank < filesystem_.count_registered_ranks(); ++rank)
      append_queued_inodes(store_, filesystem_.metadata_pool, rank, inodes);
    std::ranges::sort(inodes);
    queued_inodes_ = std::move(inodes);
  }
  return std::ranges::binary_search(*queued_inodes_, inode);
}

}  // namespace nsrebuild::mount
