// EMetaBlob: the metadata that a journal event carries.
#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "cephfs/dirfrag.h"
#include "cephfs/session_map.h"

namespace nsrebuild::cephfs {

// metareqid_t. It is the same in the journals of the leader and the peers of one operation.
struct RequestId {
  EntityName client;
  uint64_t transaction_id = 0;

  auto operator<=>(const RequestId&) const = default;
  NSREBUILD_FIELDS(client, transaction_id)
};

constexpr uint8_t kFullBitDirty = 1;
constexpr uint8_t kFullBitDirtyParent = 2;  // The backtrace must be rewritten.

// A primary dentry. In all three kinds of bit, `version` is the dentry's. A bit that is not dirty is context:
// an unchanged ancestor, which may be a replica of another rank's metadata.
struct FullBit {
  std::string name;
  SnapId first = kFirstSnapId;
  SnapId last = kHeadSnapId;
  uint64_t version = 0;
  InodeStore store;  // The journal has no damage_flags.
  uint8_t state = kFullBitDirty;
  std::string alternate_name;
  Envelope envelope{9, 5};

  bool is_dirty() const { return (state & kFullBitDirty) != 0; }
  bool operator==(const FullBit&) const = default;
};

// A remote dentry.
struct RemoteBit {
  std::string name;
  SnapId first = kFirstSnapId;
  SnapId last = kHeadSnapId;
  uint64_t version = 0;
  InodeNumber inode = 0;
  uint8_t dentry_type = 0;
  bool dirty = true;
  std::string alternate_name;
  Envelope envelope{3, 2};

  bool operator==(const RemoteBit&) const = default;
};

// A removed name.
struct NullBit {
  std::string name;
  SnapId first = kFirstSnapId;
  SnapId last = kHeadSnapId;
  uint64_t version = 0;
  bool dirty = true;
  Envelope envelope{2, 2};

  bool operator==(const NullBit&) const = default;
};

// Return the dentry that the MDS stores for `bit`.
Dentry make_dentry(const FullBit& bit);
Dentry make_dentry(const RemoteBit& bit);

constexpr uint32_t kDirlumpComplete = 2;
constexpr uint32_t kDirlumpDirty = 4;

// The journaled part of one dirfrag. Replay applies the full, remote and null bits in this order.
struct Dirlump {
  Fnode fnode;
  uint32_t state = 0;
  std::vector<FullBit> full_bits;
  std::vector<RemoteBit> remote_bits;
  std::vector<NullBit> null_bits;
  Envelope envelope{2, 2};

  bool operator==(const Dirlump&) const = default;
};

struct MetaBlob {
  std::vector<DirfragId> lump_order;  // The keys of `lumps` in replay order: ancestors first.
  std::map<DirfragId, Dirlump> lumps;
  std::vector<FullBit> roots;                                    // Base inodes.
  std::vector<std::pair<uint8_t, uint64_t>> table_transactions;  // Table and transaction id.
  InodeNumber opened_inode = 0;
  InodeNumber allocated_inode = 0;  // Taken from the inode table; 0 if none.
  InodeNumber used_preallocated_inode = 0;
  std::vector<InodeRange> preallocated_inodes;
  EntityName client;
  uint64_t inode_table_version = 0;
  uint64_t session_map_version = 0;
  std::vector<InodeNumber> truncate_start;
  std::map<InodeNumber, uint64_t> truncate_finish;  // To the log segment that started the truncate.
  std::vector<InodeNumber> destroyed_inodes;
  std::vector<std::pair<RequestId, uint64_t>> client_requests;  // With the client's oldest transaction id.
  InodeNumber renamed_directory = 0;
  std::vector<Frag> renamed_directory_frags;
  int64_t unused_pool = -1;
  uint8_t unused_flag = 0;
  std::vector<std::pair<RequestId, uint64_t>> client_flushes;
  Envelope envelope{8, 5};

  // Returns the lump of `dirfrag`, which is appended to lump_order if it is new.
  Dirlump& add_lump(DirfragId dirfrag);
  bool operator==(const MetaBlob&) const = default;
};

}  // namespace nsrebuild::cephfs
