#include "mount/removed_data.h"

#include <algorithm>

#include "cephfs/journal.h"
#include "cephfs/journal_event.h"
#include "cephfs/journal_location.h"
#include "cephfs/purge_queue.h"
#include "mount/file_data.h"

namespace nsrebuild::mount {
namespace {

// A corrupt write_position must not make the search for later objects endless.
constexpr uint64_t kMaxAbsentObjectCount = 256;

std::string read_log_object(store::ObjectReader& store, store::PoolId pool, cephfs::InodeNumber inode,
                            uint64_t index) {
  return store.read_object({{pool, "", cephfs::format_object_name(inode, index)}, store::ByteRange{}}).data;
}

// A log without a readable header has no entries.
void read_log_entries(store::ObjectReader& store, store::PoolId pool, cephfs::InodeNumber inode,
                      const cephfs::JournalParser::EntryHandler& handler) {
  cephfs::JournalHeader header;
  try {
    header = cephfs::decode_journal_header(read_log_object(store, pool, inode, 0));
  } catch (const cephfs::DecodeError&) {
    return;
  }
  cephfs::JournalParser parser(header.expire_position, handler, header.stream_format);
  uint64_t absent_count = 0;
  for (uint64_t index = header.expire_position / header.layout.object_size;; ++index) {
    const uint64_t position = index * header.layout.object_size;
    const std::string data = read_log_object(store, pool, inode, index);
    if (!data.empty()) {
      parser.add_chunk(position, data);
    } else if (position >= header.write_position || ++absent_count > kMaxAbsentObjectCount) {
      break;
    }
  }
  parser.finish(header.write_position);
}

cephfs::InodeNumber read_journal_inode(store::ObjectReader& store, store::PoolId pool, cephfs::Rank rank) {
  cephfs::JournalPointer pointer;
  try {
    pointer = cephfs::decode_journal_pointer(
        read_log_object(store, pool, cephfs::get_journal_pointer_inode(rank), 0));
  } catch (const cephfs::DecodeError&) {
    pointer = {};
  }
  const cephfs::JournalLocation location = cephfs::locate_journal(rank, pointer);
  return location.fallback_inode && read_log_object(store, pool, location.inode, 0).empty()
             ? *location.fallback_inode
             : location.inode;
}

}  // namespace

bool RemovedDataDetector::is_first_object_superseded(const cephfs::Inode& inode) const {
  if (inode.size == 0 || inode.inline_version != cephfs::kNoInlineData ||
      !cephfs::is_valid_layout(inode.layout))
    return false;
  store::ObjectId object = get_data_object(inode.number, inode.layout, 0);
  const store::ReadResult first = store_.read_object({.object = object, .truncate_sequence = true});
  if (first.exists) return first.truncate_sequence > inode.truncate_seq;
  // A file that starts with a hole still has its backtrace, which is in the default namespace.
  object.rados_namespace.clear();
  return !store_.read_object({object}).exists;
}

bool RemovedDataDetector::is_data_removed(const cephfs::Inode& inode,
                                          std::span<const store::ObjectId> short_objects) {
  const LoggedRemovals& logged = load_logged_removals();
  if (logged.deleted_inodes.contains(inode.number)) return true;
  // The MDS empties a deleted file that snapshots still have without a new truncate_seq. If a journal has
  // lost the deletion, only the clones show it.
  std::vector<store::ReadRequest> requests{
      {.object = get_data_object(inode.number, inode.layout, 0), .snap_set = true}};
  for (const store::ObjectId& object : short_objects) {
    requests.push_back({.object = object, .truncate_sequence = true});
    requests.push_back({.object = object, .snap_set = true});
  }
  return std::ranges::any_of(store_.read_batch(requests), [&](const store::ReadResult& object) {
    const std::vector<store::Clone>& clones = object.snap_set.clones;
    return object.truncate_sequence > inode.truncate_seq ||
           (object.size == 0 && !clones.empty() && clones.back().size > 0);
  });
}

void RemovedDataDetector::LoggedRemovals::add_journal_entry(std::string_view payload) {
  const cephfs::JournalEvent event = cephfs::decode_journal_event(payload);
  const cephfs::MetaBlob* metablob = event.get_metablob();
  if (metablob == nullptr) return;
  for (const auto& [dirfrag, lump] : metablob->lumps) {
    for (const cephfs::FullBit& bit : lump.full_bits) {
      if (bit.last == cephfs::kHeadSnapId && bit.store.inode.nlink <= 0)
        deleted_inodes.insert(bit.store.inode.number);
    }
  }
}

const RemovedDataDetector::LoggedRemovals& RemovedDataDetector::load_logged_removals() {
  const std::lock_guard lock(mutex_);
  if (logged_removals_) return *logged_removals_;
  LoggedRemovals logged;
  const store::PoolId pool = filesystem_.metadata_pool;
  for (store::Rank rank = 0; rank < filesystem_.count_registered_ranks(); ++rank) {
    read_log_entries(store_, pool, cephfs::get_purge_queue_inode(rank),
                     [&](uint64_t, std::string_view payload) {
                       logged.deleted_inodes.insert(cephfs::decode_purge_item(payload).inode);
                     });
    read_log_entries(store_, pool, read_journal_inode(store_, pool, rank),
                     [&](uint64_t, std::string_view payload) { logged.add_journal_entry(payload); });
  }
  return logged_removals_.emplace(std::move(logged));
}

}  // namespace nsrebuild::mount
