// A move is a dentry that the plan removes from one dirfrag and inserts into another. The two writes are
// independent, so between them the filesystem has no copy: see publish/move_log.h.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "plan/plan.h"

namespace nsrebuild::plan {

struct DentryPosition {
  InodeNumber directory = 0;
  cephfs::Frag frag;
  std::string omap_key;
  NSREBUILD_FIELDS(directory, frag, omap_key)
};

struct Move {
  std::optional<DentryPosition> source;  // Absent for some entries of lost+found that had no dentry.
  uint64_t source_version = 0;           // Of the inode in a primary head dentry.
  DentryPosition target;
  std::string planned_dentry;
  bool lacks_backtrace = false;  // The inode had no backtrace before the plan.
  // Set for remote and snapshot dentries, which move only between the fragments of one directory.
  std::optional<std::string> prior_target_header;
  // Further primary head dentries with source_version. Without `source`, one of them would win.
  std::vector<DentryPosition> tied_sources;
  static constexpr size_t kRequiredFieldCount = 6;
  NSREBUILD_FIELDS(source, source_version, target, planned_dentry, lacks_backtrace, prior_target_header,
                   tied_sources)
};

// Whether `move` puts an inode with a former name, but with no backtrace, into lost+found. Its journal record
// does not keep it in existence once the dirfrag of that name is written.
bool is_lost_without_backtrace(const Move& move);

// A primary head dentry is identified by its inode. Any other is identified by its directory and omap key.
using DentryIdentity = std::pair<InodeNumber, std::string>;

uint64_t hash_identity(const DentryIdentity& identity);

// The record of kMovesDataset, under the hash of `identity`.
struct IdentifiedMove {
  DentryIdentity identity;
  Move move;
  NSREBUILD_FIELDS(identity, move)
};

// One object's part in a possible move.
struct DentryChange {
  enum Kind : uint8_t { kRemoval, kInsertion, kNewBacktrace };
  DentryIdentity identity;
  Kind kind = kRemoval;
  DentryPosition position;
  uint64_t version = 0;
  std::string encoded_dentry;  // A removal has it only if the plan is damaged, and may lack the insertion.
  std::optional<std::string> prior_header;
  NSREBUILD_FIELDS(identity, kind, position, version, encoded_dentry, prior_header)
};

// Returns the removal of the dentry in `value`, or nothing if that is corrupt.
std::optional<DentryChange> identify_dentry(const DentryPosition& position, std::string_view value);

struct DentryListing {
  bool is_plan_damaged = false;
  // Whether the planned primary dentry under an omap key derives from a dentry elsewhere. If this is set, the
  // dentries that cannot belong to a move are omitted.
  std::function<bool(const std::string& omap_key)> has_other_source;
};

std::vector<DentryChange> list_dentry_changes(const ObjectChange& change, const DentryListing& listing);

// Joins the changes under one hash into moves.
class MoveCollector {
 public:
  // Changes must be added in the order of their serialized bytes.
  void add_change(DentryChange change);
  // With `is_plan_damaged`, a removed primary dentry may be its own target.
  std::vector<IdentifiedMove> take_moves(bool is_plan_damaged = false);

 private:
  std::map<DentryIdentity, Move> moves_;
};

}  // namespace nsrebuild::plan
