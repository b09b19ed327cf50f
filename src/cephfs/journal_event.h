// The events of an MDS journal. Each is the payload of one journal entry.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "cephfs/metablob.h"

namespace nsrebuild::cephfs {

// ESubtreeMap. Its metablob is context only. A journal that an MDS replays starts with this event or with a
// ResetJournalEvent.
struct SubtreeMapEvent {
  Time stamp;
  MetaBlob metablob;
  std::map<DirfragId, std::vector<DirfragId>> subtrees;  // Each subtree of this rank, to its bounds.
  std::vector<DirfragId> ambiguous_subtrees;
  uint64_t expire_position = 0;
  uint64_t event_sequence = 0;
  Envelope envelope{6, 5};
};

struct ExportEvent {
  Time stamp;
  MetaBlob metablob;
  DirfragId base;
  std::vector<DirfragId> bounds;
  int32_t target_rank = 0;
  Envelope envelope{4, 3};
};

struct ImportStartEvent {
  Time stamp;
  DirfragId base;
  MetaBlob metablob;
  std::vector<DirfragId> bounds;
  uint64_t client_map_version = 0;
  std::string client_map;
  int32_t source_rank = 0;
  Envelope envelope{4, 3};
};

struct ImportFinishEvent {
  Time stamp;
  DirfragId base;
  bool success = true;
  Envelope envelope{3, 3};
};

enum class FragmentOperation : uint8_t { kPrepare = 1, kCommit, kRollback, kFinish, kOneShot };

struct FragmentEvent {
  Time stamp;
  FragmentOperation operation = FragmentOperation::kPrepare;
  InodeNumber inode = 0;
  Frag base_frag;
  int32_t bits = 0;  // Positive for a split, negative for a merge.
  MetaBlob metablob;
  std::vector<Frag> original_frags;
  std::string rollback;
  Envelope envelope{5, 4};
};

struct ResetJournalEvent {
  Time stamp;
  Envelope envelope{2, 2};
};

// ESession. The fields after `is_open` stay in envelope.tail.
struct SessionEvent {
  Time stamp;
  EntityInstance client;
  bool is_open = true;
  Envelope envelope{6, 5};
};

// ESessions: sessions that a subtree import opened. The fields after `clients` stay in envelope.tail.
struct SessionsEvent {
  std::map<int64_t, EntityInstance> clients;
  Envelope envelope{2, 1};
};

struct UpdateEvent {
  Time stamp;
  std::string description;  // For example "openc", "mkdir", "rename" or "unlink_local".
  MetaBlob metablob;
  std::string client_map;
  uint64_t client_map_version = 0;
  RequestId request_id;    // Set only if had_peers.
  bool had_peers = false;  // This event is the commit point of the PeerUpdateEvents with request_id.
  Envelope envelope{4, 4};
};

enum class PeerOperation : uint8_t { kPrepare = 1, kCommit, kRollback };
enum class PeerRequestType : uint8_t { kLink = 1, kRename, kRmdir };

// A peer's part of an operation that spans ranks. The metablob of kPrepare holds the new state, that of
// kRollback the restored state, and that of kCommit is empty.
struct PeerUpdateEvent {
  Time stamp;
  std::string description;
  RequestId request_id;
  int32_t leader_rank = 0;
  PeerOperation operation = PeerOperation::kPrepare;
  PeerRequestType request_type = PeerRequestType::kRename;
  MetaBlob metablob;
  std::string rollback;
  Envelope envelope{3, 3};
};

// A dentry before a rename. Later fields stay in the envelope.
struct RenamedDentry {
  DirfragId dirfrag;
  Time dirfrag_mtime;
  Time dirfrag_rctime;
  InodeNumber primary_inode = 0;  // 0 unless it is a primary dentry.
  InodeNumber remote_inode = 0;
  std::string name;
  uint8_t remote_type = 0;
  Envelope envelope{2, 2};
};

// The start of PeerUpdateEvent::rollback for a rename.
struct RenameRollback {
  RequestId request_id;
  RenamedDentry source;
  RenamedDentry destination;
  Envelope envelope{3, 2};
};

RenameRollback decode_rename_rollback(std::string_view bytes);
std::string encode_rename_rollback(const RenameRollback& rollback);

// The start of PeerUpdateEvent::rollback for a link or an unlink.
struct LinkRollback {
  RequestId request_id;
  InodeNumber inode = 0;
  bool is_increment = false;  // Of nlink.
  Time previous_ctime;
  Envelope envelope{3, 2};
};

LinkRollback decode_link_rollback(std::string_view bytes);
std::string encode_link_rollback(const LinkRollback& rollback);

struct OpenEvent {
  Time stamp;
  MetaBlob metablob;
  std::vector<InodeNumber> inodes;
  std::vector<std::pair<InodeNumber, SnapId>> snapshot_inodes;
  Envelope envelope{4, 3};
};

// The leader's record that every peer has committed request_id.
struct CommittedEvent {
  Time stamp;
  RequestId request_id;
  Envelope envelope{3, 3};
};

// The objects of a closed session's preallocated inodes have been deleted.
struct PurgedEvent {
  std::vector<InodeRange> inodes;
  uint64_t inode_table_version = 0;
  uint64_t segment_sequence = 0;
  Envelope envelope{1, 1};
};

constexpr uint16_t kSnapTableId = 1;

enum class TableOperation : int16_t {
  kPrepare = 3,
  kCommit = 5,
  kAck = -6,
  kRollback = 7,
  kServerUpdate = 8
};

struct TableClientEvent {
  Time stamp;
  uint16_t table = kSnapTableId;
  TableOperation operation = TableOperation::kAck;
  uint64_t transaction_id = 0;
  Envelope envelope{3, 3};
};

struct TableServerEvent {
  Time stamp;
  uint16_t table = kSnapTableId;
  TableOperation operation = TableOperation::kPrepare;
  uint64_t request_id = 0;
  int32_t rank = 0;
  std::string mutation;
  uint64_t transaction_id = 0;
  uint64_t table_version = 0;
  Envelope envelope{3, 3};
};

// Padding that `cephfs-journal-tool event splice` writes.
struct NoOpEvent {
  std::string padding;
  Envelope envelope{2, 2};
};

// Starts a log segment. Since Ceph 19.
struct SegmentEvent {
  uint64_t sequence = 0;
  Envelope envelope{1, 1};
};

// Ends the journal of a stopped rank. Since Ceph 19.
struct LidEvent {
  uint64_t sequence = 0;
  Envelope envelope{1, 1};
};

// The ESubtreeMap that the MDS writes after every event if mds_debug_subtrees is set.
struct SubtreeMapTestEvent : SubtreeMapEvent {};

struct JournalEvent {
  std::variant<UpdateEvent, SubtreeMapEvent, ExportEvent, ImportStartEvent, ImportFinishEvent, FragmentEvent,
               ResetJournalEvent, SessionEvent, SessionsEvent, PeerUpdateEvent, OpenEvent, CommittedEvent,
               PurgedEvent, TableClientEvent, TableServerEvent, NoOpEvent, SegmentEvent, LidEvent,
               SubtreeMapTestEvent>
      body;
  Envelope envelope{1, 1};

  // Returns nullptr if the event type has no metablob.
  const MetaBlob* get_metablob() const;
  // Returns Ceph's name of the event type, such as "UPDATE".
  std::string_view get_type_name() const;
};

// Returns the first event of a new journal: a subtree map that gives `rank` its mdsdir, and rank 0 the root.
// A ResetJournalEvent does the same, but its replay also raises the versions of the session map and the inode
// table without storing them, after which a later replay can fail.
JournalEvent make_initial_event(Rank rank);
// Whether `event` is a ResetJournalEvent or a result of make_initial_event.
bool is_initial_event(const JournalEvent& event);

JournalEvent decode_journal_event(std::string_view payload);
std::string encode_journal_event(const JournalEvent& event);

}  // namespace nsrebuild::cephfs
