#include "evidence/inode_evidence.h"

#include <dirent.h>

#include <algorithm>
#include <tuple>

namespace nsrebuild::evidence {
namespace {

// Merges adjacent claims only: that bounds memory for a directory with millions of descendants.
void add_claim(std::vector<Claim>& claims, Claim claim) {
  if (!claims.empty()) {
    Claim& last = claims.back();
    if (last.parent == claim.parent && last.source == claim.source && last.name == claim.name) {
      if (is_stronger_claim(claim, last)) last = std::move(claim);
      return;
    }
  }
  claims.push_back(std::move(claim));
}

// Merges adjacent records, for the same reason.
void add_clone_backtrace(std::vector<CloneBacktrace>& backtraces, CloneBacktrace backtrace) {
  if (backtraces.empty() || backtraces.back().parent != backtrace.parent ||
      backtraces.back().name != backtrace.name)
    return backtraces.push_back(std::move(backtrace));
  CloneBacktrace& last = backtraces.back();
  const SnapRange range{std::min(last.range.first, backtrace.range.first),
                        std::max(last.range.last, backtrace.range.last)};
  if (std::pair(backtrace.layout.has_value(), backtrace.version) >
      std::pair(last.layout.has_value(), last.version))
    last = std::move(backtrace);
  last.range = range;
}

void add_journaled_name(std::vector<JournaledName>& names, const JournalPrimary& record) {
  const JournaledName added{record.parent, record.name, record.summary.first, record.summary.version};
  const auto get_key = [](const JournaledName& entry) {
    return std::tie(entry.parent, entry.name, entry.first);
  };
  const auto position = std::ranges::lower_bound(names, get_key(added), {}, get_key);
  if (position != names.end() && get_key(*position) == get_key(added)) {
    position->version = std::max(position->version, added.version);
  } else {
    names.insert(position, added);
  }
}

// The order decides ties, so it must not depend on whether a record was stored in its plain form.
template <class Record>
void insert_in_sort_order(std::vector<Record>& records, Record record) {
  const auto position = std::upper_bound(
      records.begin(), records.end(), record,
      [](const Record& left, const Record& right) { return serialize(left) < serialize(right); });
  records.insert(position, std::move(record));
}

// An MDS creates the old_inode of a rename after it has encoded the inode. Of the records of that version,
// only the other rank's or a later, clean one has it. Their oldest_snap can differ too, and the lower one
// protects more snapshots. A replica gets the version with the state of any one lock, so its times may be
// older. The event that opens a file for writing has its dentry twice, before and after `first` is raised.
auto get_journal_order(const JournalPrimary& record) {
  const cephfs::InodeStore store = cephfs::decode_dentry(record.encoded_dentry).store;
  return std::tuple(record.summary.version, get_last_old_inode_id(record.summary), ~store.oldest_snap,
                    record.is_dirty, store.inode.ctime, record.rank, record.journal_offset,
                    record.summary.first);
}

auto get_old_inode_order(const JournalPrimary& record) {
  return std::pair(get_last_old_inode_id(record.summary), get_journal_order(record));
}

struct RecordCollector {
  InodeEvidence& evidence;

  void add_snapshots(const InodeSummary& summary) const {
    if (!summary.directory) return;
    for (const cephfs::SnapInfo& snapshot : summary.directory->snapshots)
      (*this)(JournalSnapshot{snapshot.id});
  }

  void operator()(const JournalSnapshot& record) const {
    if (!absl::c_binary_search(evidence.recorded_snap_ids, record.id))
      insert_snap_ids(evidence.recorded_snap_ids, {&record.id, 1});
  }
  void operator()(StoredPrimary& record) const {
    add_snapshots(record.summary);
    add_claim(evidence.claims, {record.address.parent, record.address.name, record.summary.version,
                                Source::kDentry, record.address.frag.value});
    insert_in_sort_order(evidence.stored_primaries, std::move(record));
  }
  void operator()(JournalPrimary& record) const {
    add_snapshots(record.summary);
    add_claim(evidence.claims,
              {record.parent, record.name, record.summary.version, Source::kJournal, record.rank});
    add_journaled_name(evidence.journaled_names, record);
    evidence.has_dirty_journal_primary |= record.is_dirty;
    evidence.has_pending_backtrace |= record.has_pending_backtrace;
    evidence.is_created_in_journal |= record.is_creation;
    if (!evidence.journal_primary) {
      evidence.journal_primary = std::move(record);
      return;
    }
    evidence.has_journaled_access_change |=
        has_other_directory_access(record.summary, evidence.journal_primary->summary);
    if (get_journal_order(record) > get_journal_order(*evidence.journal_primary))
      std::swap(record, *evidence.journal_primary);
    if (has_explicit_mtime(evidence.journal_primary->summary)) {
      inherit_time_warp_ctime(cephfs::decode_dentry(record.encoded_dentry).store.inode, record.summary,
                              *evidence.journal_primary);
    }
    std::optional<JournalPrimary>& older = evidence.older_journal_primary;
    if (get_last_old_inode_id(record.summary) != 0 &&
        (!older || get_old_inode_order(record) > get_old_inode_order(*older))) {
      older = std::move(record);
    }
  }
  void operator()(PeerRename& record) const { evidence.peer_renames.push_back(std::move(record)); }
  void operator()(StoredRemote& record) const { evidence.stored_remotes.push_back(std::move(record)); }
  void operator()(JournalRemote& record) const {
    (record.is_clean ? evidence.clean_remotes : evidence.journal_remotes).push_back(std::move(record));
  }
  void operator()(OwnBacktrace& record) const {
    if (!record.is_corrupt && record.depth > 0) {
      add_claim(evidence.claims, {record.parent, record.name, record.version, Source::kOwnBacktrace,
                                  static_cast<uint64_t>(record.object_pool)});
    }
    insert_in_sort_order(evidence.backtraces, std::move(record));
  }
  void operator()(AncestorClaim& record) const {
    evidence.is_parent = true;
    add_claim(evidence.claims, {record.parent, std::move(record.name), record.version,
                                Source::kDescendantBacktrace, record.descendant});
  }
  void operator()(const ParentReference& record) const {
    evidence.is_parent = true;
    evidence.journal_fnode_version = std::max(evidence.journal_fnode_version, record.fnode_version);
    evidence.is_complete_in_journal |= record.is_complete;
    if (record.rank) evidence.whole_copy_ranks.push_back(*record.rank);
  }
  void operator()(DataObject& record) const { evidence.data_objects.push_back(std::move(record)); }
  void operator()(FragmentSummary& record) const {
    evidence.is_parent = true;
    evidence.fragments.push_back(std::move(record));
  }
  void operator()(const JournalFnode& record) const {
    if (record.is_authority_retained) return evidence.retained_frags.push_back(record.frag);
    FragmentSummary::Fnode& newest = evidence.journal_fnodes[record.frag];
    if (record.fnode.version >= newest.version) newest = record.fnode;
  }
  void operator()(const JournalVersions& record) const { evidence.journal_versions.push_back(record); }
  void operator()(const CorruptEntry&) const { ++evidence.corrupt_entry_count; }
  void operator()(const JournalNull& record) const { (*this)(ParentReference{record.version}); }
  void operator()(const JournalSnapshotDentry& record) const { (*this)(ParentReference{record.version}); }
  void operator()(SnapshotReference& record) const {
    evidence.is_parent |= record.remote_type == DT_DIR;
    std::vector<SnapshotReference>& references = evidence.snapshot_references;
    if (references.empty() || references.back() != record) references.push_back(std::move(record));
  }
  void operator()(CloneBacktrace& record) const {
    evidence.is_parent |= record.is_ancestor;
    add_clone_backtrace(evidence.clone_backtraces, std::move(record));
  }
  void operator()(Whiteout& record) const {
    evidence.whiteouts.push_back({record.pool, std::move(record.rados_namespace)});
  }
  void operator()(Deletion& record) const {
    evidence.is_deleted = true;
    const uint32_t seconds = record.queued_seconds != 0 ? record.queued_seconds : UINT32_MAX;
    if (!record.is_abandoned) evidence.deletion_seconds = std::max(evidence.deletion_seconds, seconds);
    if (record.purge_context) evidence.purge_context = std::move(record.purge_context);
  }
  void operator()(InheritedDentry& record) const { evidence.inherited_dentries.push_back(std::move(record)); }
  void operator()(TableSnapshot& record) const {
    (*this)(JournalSnapshot{record.snapshot.id});
    evidence.table_snapshots.push_back(std::move(record.snapshot));
  }
};

}  // namespace

const ObjectSpan* InodeEvidence::find_span(const DataObject& object) const {
  const auto found = absl::c_find_if(object_spans, [&](const ObjectSpan& span) {
    return span.get_last_index() == object.index && span.pool == object.pool &&
           span.rados_namespace == object.rados_namespace;
  });
  return found == object_spans.end() ? nullptr : &*found;
}

IndexRanges InodeEvidence::list_indexes(const DataObject& object) const {
  const ObjectSpan* span = find_span(object);
  return span != nullptr ? span->indexes : IndexRanges{{object.index, 1}};
}

void InodeEvidence::reset(InodeNumber next_inode) {
  inode = next_inode;
  stored_primaries.clear();
  journal_primary.reset();
  older_journal_primary.reset();
  journaled_names.clear();
  reuse.reset();
  write_ceiling.reset();
  has_complete_journal.reset();
  has_ignored_claims = false;
  has_pending_backtrace = is_created_in_journal = has_journaled_access_change = false;
  peer_renames.clear();
  stored_remotes.clear();
  journal_remotes.clear();
  clean_remotes.clear();
  removed_link_count = 0;
  backtraces.clear();
  claims.clear();
  data_objects.clear();
  object_spans.clear();
  fragments.clear();
  table_snapshots.clear();
  recorded_snap_ids.clear();
  journal_fnodes.clear();
  journal_versions.clear();
  retained_frags.clear();
  snapshot_references.clear();
  clone_backtraces.clear();
  whiteouts.clear();
  whiteout_sequence.reset();
  ambiguous_claim.reset();
  is_erasure_coded = false;
  purge_context.reset();
  deletion_seconds = 0;
  has_abandoned_deletion = false;
  snapshot_inode_versions.clear();
  is_complete_in_journal = false;
  whole_copy_ranks.clear();
  inherited_dentries.clear();
  has_cancelled_purge = is_unlinked_by_mount = has_unfinished_move = false;
  former_ownership.reset();
  corrupt_entry_count = journal_fnode_version = 0;
  has_dirty_journal_primary = is_parent = is_deleted = false;
}

void InodeEvidence::discard_earlier_deletion() {
  const bool has_objects = !data_objects.empty() || !fragments.empty();
  const auto is_live_inode = [&](const StoredPrimary& stored) {
    return (deletion_seconds == 0 ? has_objects : deletion_seconds < stored.summary.birth_seconds) &&
           !cephfs::is_stray_directory(stored.address.parent);
  };
  if (!is_deleted || std::none_of(stored_primaries.begin(), stored_primaries.end(), is_live_inode)) return;
  is_deleted = false;
  has_abandoned_deletion = deletion_seconds == 0;
  purge_context.reset();
}

void InodeEvidence::add_record(Evidence&& record) { std::visit(RecordCollector{*this}, record); }

bool have_same_time_warp(const cephfs::Inode& left, const cephfs::Inode& right) {
  return left.time_warp_seq == right.time_warp_seq && left.btime == right.btime;
}

void lower_time_warp_ctime(cephfs::Time ctime, InodeSummary& summary) {
  if (summary.open_file && ctime < make_time(summary.open_file->ctime_ns))
    summary.open_file->ctime_ns = count_nanoseconds(ctime);
}

bool has_other_directory_access(const InodeSummary& left, const InodeSummary& right) {
  return left.directory && right.directory &&
         (left.directory->ownership != right.directory->ownership ||
          left.get_acl_denied_bits() != right.get_acl_denied_bits());
}

void inherit_time_warp_ctime(const cephfs::Inode& earlier, const InodeSummary& earlier_summary,
                             JournalPrimary& newest) {
  if (!have_same_time_warp(earlier, cephfs::decode_dentry(newest.encoded_dentry).store.inode)) return;
  lower_time_warp_ctime(
      earlier_summary.open_file ? make_time(earlier_summary.open_file->ctime_ns) : earlier.ctime,
      newest.summary);
}

}  // namespace nsrebuild::evidence
