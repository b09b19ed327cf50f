#include "planner/replay_findings.h"

#include <absl/algorithm/container.h>

#include "rules/files/absent_objects.h"
#include "rules/fragments.h"

namespace nsrebuild::planner {
namespace {

bool is_journal_claim(const evidence::Claim& claim) {
  return claim.source == evidence::Source::kJournal && claim.source_object != evidence::kEarlierJobRank;
}

// The MDS answers a creation before it journals it. A file that was written before the first entry of that
// journal has lost its name in another way.
bool may_be_unjournaled_creation(const rules::AuditRecord& record, const StageParameters& parameters) {
  const auto start = parameters.journal_start_seconds.find(cephfs::get_inode_rank(record.inode));
  return !parameters.may_have_lost_renames && start != parameters.journal_start_seconds.end() &&
         record.change_seconds >= start->second;
}

// Whether only the file's absent objects suggest its deletion, which is when that finding has a detail.
// Replay then keeps the name.
bool is_linked_purged_file(const rules::FindingGroup& findings) {
  const std::optional<evidence::Claim>& winner = findings.record.winner;
  return winner && !cephfs::is_stray_directory(winner->parent) &&
         absl::c_linear_search(findings.record.claims, *winner) &&
         absl::c_any_of(findings.notes, [](const rules::FindingNote& note) {
           return note.finding == Finding::kDeleted && !note.detail.empty();
         });
}

}  // namespace

bool is_being_refragmented(const rules::Resolution& directory) {
  return absl::c_any_of(directory.claims, is_journal_claim) &&
         absl::c_any_of(directory.findings, [](const rules::FindingNote& note) {
           return note.finding == Finding::kFragmentLeftover || note.finding == Finding::kFragTreeChanged;
         });
}

bool is_replay_finding(const rules::FindingNote& note, const rules::FindingGroup& findings,
                       const StageParameters& parameters, ParentState parent) {
  const rules::AuditRecord& record = findings.record;
  const auto has_finding = [&](Finding finding) {
    return absl::c_any_of(findings.notes, [&](const auto& other) { return other.finding == finding; });
  };
  // A rank that has exported a subtree keeps its entries in the journal after another rank has purged them.
  if (findings.is_journal_only && !parameters.may_have_lost_renames &&
      (parent.is_in_deleted_subtree || has_finding(Finding::kUnlinked) || has_finding(Finding::kDeleted)))
    return true;
  if (findings.has_unjournaled_change || (!parent.is_in_deleted_subtree && is_linked_purged_file(findings)))
    return false;
  const bool has_journal_winner = record.winner && is_journal_claim(*record.winner);
  const bool is_journaled = has_journal_winner || absl::c_any_of(record.claims, is_journal_claim);
  const bool has_no_lost_record = is_journaled || parameters.settings.incomplete_journal_ranks.empty();
  // Replay purges a deleted inode. It drops a file whose creation the MDS had answered but not yet journaled.
  // Its purge can leave a backtrace behind, which is of no use without data.
  const bool is_leaked_backtrace = has_finding(Finding::kLeaked) && record.file_type == DT_REG &&
                                   record.size == 0 && !parameters.may_have_lost_renames &&
                                   !parameters.has_damaged_pgs();
  const bool is_discarded =
      is_leaked_backtrace || (has_finding(Finding::kDeleted) && has_no_lost_record) ||
      (has_finding(Finding::kNoBacktrace) && may_be_unjournaled_creation(record, parameters));
  switch (note.finding) {
    case Finding::kJournalUpdate:
    case Finding::kLinkRestored:
    case Finding::kSnapshotDentryRestored:
    case Finding::kOpenForWriting:
    case Finding::kTruncateInterrupted:
    case Finding::kSnapshotRemoved:
    case Finding::kLostFoundCreated:  // Its entries have their own findings.
      return true;
    case Finding::kDentryRestored:
    case Finding::kMoved:
      return has_journal_winner;
    case Finding::kBacktraceStale:
      return is_journaled || is_discarded || (has_finding(Finding::kLinkPromoted) && has_no_lost_record);
    case Finding::kFragmentMissing:
      return rules::is_unflushed_dirfrag(note);
    case Finding::kDentryMisplaced:
      return parent.is_refragmented;
    case Finding::kDuplicatePrimary:
      return is_journaled || is_discarded || parent.is_refragmented || !parameters.may_have_lost_renames;
    case Finding::kBacktraceMissing:
      return findings.has_pending_backtrace || is_discarded;
    case Finding::kVersionBehind:
    case Finding::kStatistics:
    case Finding::kFragTreeChanged:
    case Finding::kFragmentLeftover:
    case Finding::kSnapRealmStale:
      return is_journaled || is_discarded;
    case Finding::kDentryRemoved:
    case Finding::kLinkPromoted:
      return has_no_lost_record;
    case Finding::kMtimeUncertain:
      return has_no_lost_record || has_finding(Finding::kOpenForWriting);
    case Finding::kLinkRemoved:  // The MDS does not store the last removals from a directory that it purges.
      return (is_journaled || parent.is_deleted) && !parameters.may_have_lost_renames;
    case Finding::kSizeGrown:
      // The MDS records that a stray which only snapshots use is empty, and removes its data meanwhile.
      if (is_discarded || (cephfs::is_stray_directory(findings.parent) && has_no_lost_record)) return true;
      [[fallthrough]];
    case Finding::kTruncateScheduled:
      return has_finding(Finding::kOpenForWriting) || has_finding(Finding::kTruncateInterrupted);
    case Finding::kDataUncertain:  // The writer's cache had the absent data, if there was any.
      return is_discarded ||
             (is_journaled && (has_finding(Finding::kOpenForWriting) || rules::is_leading_hole(note)) &&
              !parameters.may_have_lost_renames && !parameters.has_damaged_pgs());
    case Finding::kFnodeCorrupt:
    case Finding::kDeleted:
    case Finding::kLeaked:
    case Finding::kNoBacktrace:
    case Finding::kAttributesLost:
    case Finding::kOwnerInferred:
    case Finding::kObjectSizeInferred:
    case Finding::kTruncateSequence:
      return is_discarded;
    default:
      return false;
  }
}

}  // namespace nsrebuild::planner
