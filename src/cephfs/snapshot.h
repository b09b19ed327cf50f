// Snapshot realms and the snap table.
#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>
#include <utility>

#include "cephfs/types.h"

namespace nsrebuild::cephfs {

struct SnapInfo {
  SnapId id = 0;
  InodeNumber inode = 0;
  Time stamp;
  std::string name;
  std::map<std::string, std::string> metadata;
  std::string alternate_name;  // Since version 4.
  Envelope envelope{3, 2};

  bool operator==(const SnapInfo&) const = default;
  NSREBUILD_FIELDS(id, inode, stamp, name, metadata, alternate_name, envelope.version,
                   envelope.compat_version, envelope.tail)
};

// snaplink_t
struct SnapLink {
  InodeNumber inode = 0;
  SnapId first = 0;
  Envelope envelope{2, 2};

  bool operator==(const SnapLink&) const = default;
};

constexpr uint32_t kSnapRealmParentIsGlobal = 1;  // Set on inodes with hard links.

// sr_t, the contents of InodeStore::snap_blob. The default value is that of a new filesystem's root.
struct SnapRealm {
  SnapId sequence = 1;
  SnapId created = 0;
  SnapId last_created = 0;
  SnapId last_destroyed = 0;
  SnapId current_parent_since = 1;
  std::map<SnapId, SnapInfo> snapshots;
  std::map<SnapId, SnapLink> past_parents;
  std::set<SnapId> past_parent_snapshots;
  uint32_t flags = 0;
  Envelope envelope{6, 4};

  bool operator==(const SnapRealm&) const = default;
};

SnapRealm decode_snap_realm(std::string_view bytes);
std::string encode_snap_realm(const SnapRealm& realm);

// mds_table_pending_t: a prepared table transaction that has not been committed.
struct PendingTransaction {
  uint64_t request_id = 0;
  int32_t rank = 0;
  uint64_t transaction_id = 0;
  Envelope envelope{2, 2};

  bool operator==(const PendingTransaction&) const = default;
};

// The data of kSnapTableObjectName. The default value is the table of a new filesystem.
struct SnapTable {
  uint64_t version = 1;
  SnapId last_snap = 1;
  std::map<SnapId, SnapInfo> snapshots;
  std::map<int32_t, std::set<SnapId>> need_to_purge;  // By data pool.
  // The pending containers are keyed by transaction id.
  std::map<uint64_t, SnapInfo> pending_update;
  std::map<uint64_t, std::pair<SnapId, SnapId>> pending_destroy;  // Removed id and new sequence.
  std::set<uint64_t> pending_noop;
  SnapId last_created = 1;
  SnapId last_destroyed = 1;
  SnapId snaprealm_v2_since = 2;
  std::map<uint64_t, PendingTransaction> pending_transactions;
  Envelope envelope{5, 3};

  bool operator==(const SnapTable&) const = default;
};

SnapTable decode_snap_table(std::string_view bytes);
std::string encode_snap_table(const SnapTable& table);

// The mutation in a journal event that prepares a transaction of the snap table.
struct SnapMutation {
  enum Kind : uint8_t { kCreate, kRename, kRemove, kNone };  // Those before kNone have Ceph's values.
  Kind kind = kNone;
  SnapInfo snapshot;  // kCreate has no id, and kRemove only the id and the inode.
};

SnapMutation decode_snap_mutation(std::string_view bytes);

}  // namespace nsrebuild::cephfs
