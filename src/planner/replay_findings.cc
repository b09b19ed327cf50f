#include "planner/replay_findings.h"

#include <absl/algorithm/container.h>

namespace nsrebuild::planner {
namespace {

bool is_journal_claim(const evidence::Claim& claim) {
  return claim.source == evidence::Source::kJournal && claim.source_object != evidence::kEarlierJobRank;
}

}  // namespace

bool is_being_refragmented(const rules::Resolution& directory) {
  return absl::c_any_of(directory.claims, is_journal_claim) &&
         absl::c_any_of(directory.findings, [](const rules::FindingNote& note) {
           return note.finding == Finding::kFragmentLeftover || note.finding == Finding::kFragTreeChanged;
         });
}

bool is_replay_finding(const rules::FindingNote& note, const rules::FindingGroup& findings,
                       const StageParameters& parameters, bool is_parent_refragmented) {
  const rules::AuditRecord& record = findings.record;
  const auto has_finding = [&](Finding finding) {
    return absl::c_any_of(findings.notes, [&](const auto& other) { return other.finding == finding; });
  };
  const bool has_journal_winner = record.winner && is_journal_claim(*record.winner);
  const bool is_journaled = has_journal_winner || absl::c_any_of(record.claims, is_journal_claim);
  const bool has_no_lost_record = is_journaled || parameters.settings.incomplete_journal_ranks.empty();
  // Replay purges a deleted inode. It drops a file whose creation the MDS had answered but not yet journaled.
  const bool is_discarded = (has_finding(Finding::kDeleted) && has_no_lost_record) ||
                            (has_finding(Finding::kNoBacktrace) && !parameters.may_have_lost_renames);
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
    case Finding::kDentryMisplaced:
      return is_parent_refragmented;
    case Finding::kDuplicatePrimary:
      return is_journaled || is_discarded || is_parent_refragmented;
    case Finding::kVersionBehind:
    case Finding::kBacktraceMissing:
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
    case Finding::kLinkRemoved:
      return is_journaled && !parameters.may_have_lost_renames;
    case Finding::kSizeGrown:
      // The MDS records that a stray which only snapshots use is empty, and removes its data meanwhile.
      if (cephfs::is_stray_directory(findings.parent) && has_no_lost_record) return true;
      [[fallthrough]];
    case Finding::kTruncateScheduled:
      return has_finding(Finding::kOpenForWriting) || has_finding(Finding::kTruncateInterrupted);
    case Finding::kDataUncertain:  // The writer's cache had the absent data, if there was any.
      return is_discarded || (is_journaled && has_finding(Finding::kOpenForWriting) &&
                              !parameters.may_have_lost_renames && !parameters.has_damaged_pgs());
    case Finding::kFnodeCorrupt:
    case Finding::kDeleted:
    case Finding::kNoBacktrace:
    case Finding::kAttributesLost:
    case Finding::kOwnerInferred:
    case Finding::kObjectSizeInferred:
      return is_discarded;
    default:
      return false;
  }
}

// A readable table lags behind the journal.
bool is_system_replay_finding(const rules::FindingNote& note) {
  return (note.finding == Finding::kInodeTable || note.finding == Finding::kSnapTable) &&
         !note.detail.ends_with("unreadable");
}

}  // namespace nsrebuild::planner
