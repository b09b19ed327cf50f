// The rules for one name in one directory: null dentries and collisions.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "evidence/settings.h"
#include "rules/resolution.h"

namespace nsrebuild::rules {

// A decision about one link of an inode, made by looking beyond the inode's own evidence.
struct LinkDecision {
  enum Kind : uint8_t {
    kRequired,    // The directory is the parent of an inode that exists.
    kEvicted,     // The link does not survive, for `reason`.
    kSuperseded,  // Only a journal has the link, and its dirfrag was stored later without it.
    kMisplaced,   // The stored dentry is not in the leaf for its name.
    kNoted,       // The inode gets `note`, and keeps its links.
    kReparented,  // The parent has the new number `winner_inode`.
    // The parent is deleted. For kUnlinked, this is as kEvicted if the inode has objects, and otherwise it
    // keeps its link. For kDeleted, it keeps its link unless it was purged.
    kOrphaned,
    kRootOnly,  // As kNoted, and the file becomes root's: it may hold another user's data.
    kPurged,    // The file loses all of its links, and gets `note`: see rules/files/purged_files.h.
  };
  Kind kind = kRequired;
  Finding reason = Finding::kNameCollision;
  bool is_remote = false;
  InodeNumber parent = 0;
  std::string name;
  std::optional<Claim> winner;  // The claim or null dentry that took the name.
  InodeNumber winner_inode = 0;
  evidence::Rule rule = evidence::Rule::kOnlyLocation;
  HeapOptional<evidence::StoredPrimary>
      dentry;  // For a stored primary dentry: its inode may have no Resolution.
  FindingNote note;
  bool is_replaced = false;  // A journal has a later dentry at the name of this stored or journaled one.
  static constexpr size_t kRequiredFieldCount = 10;
  NSREBUILD_FIELDS(kind, reason, is_remote, parent, name, winner, winner_inode, rule, dentry, note,
                   is_replaced)
};

// Where the newest surviving attributes of an inode are from.
struct AttributeCopy {
  std::optional<cephfs::Rank> journal_rank;  // Set if a journal has them under the inode's present name.
  bool is_behind = false;                    // A backtrace has a higher version.
  NSREBUILD_FIELDS(journal_rank, is_behind)
};

struct Candidate {
  InodeNumber inode = 0;
  Claim claim;
  bool is_remote = false;
  bool is_journal_only = false;  // Nothing but journal entries implies that the link exists.
  std::optional<evidence::StoredPrimary> dentry;
  AbsenceProof absence_proof = AbsenceProof::kNothing;
  std::optional<cephfs::Time> rename_stamp;  // As in Resolution.
  // The claim is a backtrace that was written before another candidate had this name.
  bool is_outdated = false;
  int64_t file_count = 0;  // What the link adds to the parent's rstat, as far as records show it.
  std::optional<AttributeCopy> attribute_copy;  // Set if attributes survive, but no dirfrag has this dentry.
  bool exceeds_link_count = false;              // Of a hard link: its inode has more names than nlink counts.
  NSREBUILD_FIELDS(inode, claim, is_remote, is_journal_only, dentry, absence_proof, rename_stamp, is_outdated,
                   file_count, attribute_copy, exceeds_link_count)
};

struct NameConflict {
  std::vector<Candidate> candidates;   // At most one per inode.
  std::optional<Claim> null_dentry;    // The newest.
  std::optional<Claim> replacement;    // The newest journaled dentry, wherever its inode is now.
  InodeNumber replacement_target = 0;  // If `replacement` is a hard link.
  // get_committed_version() of the name's leaf; 0 if damage may have removed the name from it.
  uint64_t stored_fnode_version = 0;
  cephfs::Time stored_mtime;      // Of that leaf.
  bool is_parent_closed = false;  // The parent cannot have entries.
  // The parent was removed, so it was empty. The MDS does not store the last changes of a removed directory.
  bool is_parent_deleted = false;
  bool may_have_lost_renames = true;  // Some journal or dirfrag of the filesystem is incomplete.
  bool has_incomplete_journal = false;
  // The parent is case-insensitive, and no candidate has a stored dentry here.
  bool is_spelling_lost = false;
  cephfs::Time journaled_mtime;            // The latest JournalNull::dirfrag_mtime.
  std::vector<InodeNumber> purged_inodes;  // Those with a LinkDecision::kPurged.
  static constexpr size_t kRequiredFieldCount = 11;
  NSREBUILD_FIELDS(candidates, null_dentry, replacement, replacement_target, stored_fnode_version,
                   stored_mtime, is_parent_closed, is_parent_deleted, may_have_lost_renames,
                   has_incomplete_journal, is_spelling_lost, journaled_mtime, purged_inodes)
};

LinkDecision make_decision(LinkDecision::Kind kind, const Candidate& candidate);

// For an inode that keeps a name which it has left: it gets `note`, and loses its group and other
// bits.
LinkDecision make_restriction(FindingNote note);
bool is_restriction(const LinkDecision& decision);

// Whether `decision` shows that an MDS removed the inode's newest primary dentry. With complete journals, a
// rename would have left a newer claim.
bool proves_deletion(const LinkDecision& decision, const Settings& settings);
// Marks an inode as deleted if that holds for one of `decisions`, and neither an object nor a hard link
// remains.
void apply_purge_verdict(Resolution& resolution, std::span<const LinkDecision> decisions,
                         const Settings& settings);

// Returns a decision for every candidate that does not keep the name, or keeps one that it may have left.
std::vector<std::pair<InodeNumber, LinkDecision>> resolve_name_conflict(NameConflict conflict);

}  // namespace nsrebuild::rules
