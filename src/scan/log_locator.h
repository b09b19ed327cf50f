// Finds the objects of the journals and purge queues, which are together called logs.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cephfs/journal.h"
#include "engine/task.h"
#include "evidence/settings.h"

namespace nsrebuild::scan {

struct Log {
  struct Header {
    uint64_t trimmed_position = 0;
    uint64_t expire_position = 0;
    uint64_t write_position = 0;
    NSREBUILD_FIELDS(trimmed_position, expire_position, write_position)
    bool operator==(const Header&) const = default;
  };

  store::PoolId pool = -1;
  cephfs::Rank rank = 0;
  cephfs::InodeNumber inode = 0;
  bool is_current = false;  // Each rank has one current journal, and its purge queue is current.
  bool is_pointer_lost = false;
  std::optional<Header> header;
  uint64_t object_size = cephfs::kJournalObjectSize;
  std::map<uint64_t, uint64_t> object_lengths;  // By index, without the header's object.
  uint64_t version_sum = 0;                     // Of those objects. Any write changes it.
  NSREBUILD_FIELDS(pool, rank, inode, is_current, is_pointer_lost, header, object_size, object_lengths,
                   version_sum)
  bool operator==(const Log&) const = default;

  bool is_purge_queue() const { return inode == cephfs::get_purge_queue_inode(rank); }
  store::ObjectId get_object(uint64_t index) const {
    return {pool, "", cephfs::format_object_name(inode, index)};
  }
  // Whether the header tells where to look for the objects.
  bool is_locatable() const;
};

// Returns the logs of `settings.ranks` with the objects around the positions in their headers. A log that is
// not locatable gets none. Throws Error(kRefused) for a header or pointer of a newer Ceph release.
std::vector<Log> probe_logs(store::ObjectReader& reader, const evidence::Settings& settings);

// The same with the objects in `listing`, a cursor over records like those of kSystemObjectsDataset.
std::vector<Log> find_listed_logs(store::ObjectReader& reader, const evidence::Settings& settings,
                                  engine::Cursor& listing);

}  // namespace nsrebuild::scan
