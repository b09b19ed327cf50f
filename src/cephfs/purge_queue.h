// The items of a purge queue. The queue has the container format of a journal (cephfs/journal.h).
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "cephfs/frag.h"
#include "cephfs/types.h"

namespace nsrebuild::cephfs {

enum class PurgeAction : uint8_t {
  kNone = 0,
  kPurgeFile = 1,
  kTruncateFile = 2,  // Deletes the head data of a stray that snapshots still use.
  kPurgeDirectory = 3,
};

struct PurgeItem {
  PurgeAction action = PurgeAction::kPurgeFile;
  InodeNumber inode = 0;
  uint64_t size = 0;
  FileLayout layout;
  std::vector<int64_t> old_pools;
  SnapId snap_sequence = 0;
  std::vector<SnapId> snap_ids;
  FragTree frag_tree;
  Time stamp;
  Envelope envelope{2, 1};

  bool operator==(const PurgeItem&) const = default;
};

PurgeItem decode_purge_item(std::string_view payload);
std::string encode_purge_item(const PurgeItem& item);

}  // namespace nsrebuild::cephfs
