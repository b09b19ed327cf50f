#include "check/snapshot_entries.h"

#include <absl/algorithm/container.h>

#include "check/dentry_values.h"
#include "check/snapshot_visibility.h"
#include "engine/groups.h"

namespace nsrebuild::check {
namespace {

bool contains_id(const std::vector<SnapRange>& ranges, SnapId id) {
  return absl::c_any_of(ranges, [&](SnapRange range) { return range.contains(id); });
}

template <class Record>
std::optional<Record> find_record(engine::RecordTable<Record>& table, InodeNumber inode) {
  std::optional<Record> record;
  const uint64_t key = evidence::get_inode_key(inode);
  table.lookup_records({&key, 1}, [&](uint64_t, Record&& found) { record = std::move(found); });
  return record;
}

class EntryChecker {
 public:
  EntryChecker(engine::TaskContext& context, const SnapshotCheckOptions& options)
      : context_(context),
        options_(options),
        visibility_(context, options.snapshots_dataset),
        inodes_(context.open_table(kInodeFactsDataset)),
        root_only_ranges_(context.open_table(kRootOnlyRangesDataset)) {}

  void check_range() {
    engine::GroupReader reader(context_, kDentryFactsDataset);
    engine::for_each_key_batch(context_, {kDentryFactsDataset}, [&](std::span<const uint64_t> keys) {
      visibility_.load_directories(keys);
      for (const uint64_t key : keys) {
        directory_ = evidence::get_key_inode(key);
        snap_ids_ = visibility_.list_snapshots(directory_);
        if (snap_ids_.empty()) continue;
        reader.read_group(key, [&](DentryFact&& dentry) {
          if (!dentries_.empty() && dentries_.back().name != dentry.name) check_name();
          dentries_.push_back(std::move(dentry));
        });
        check_name();
      }
    });
  }

 private:
  void check_name() {
    for (const DentryFact& dentry : dentries_) {
      if (dentry.origin == DentryFact::kPlanned) check_added_entries(dentry);
      if (dentry.origin == DentryFact::kPrior) check_removed_entries(dentry);
    }
    dentries_.clear();
  }

  bool is_same_inode(const DentryFact& left, const DentryFact& right) const {
    return left.inode == right.inode ||
           absl::c_linear_search(options_.renumbering_masks, left.inode ^ right.inode);
  }

  // Whether a later record of the name shows that the head dentry `dentry` was gone before snapshot `id`.
  bool is_unlinked_before(const DentryFact& dentry, SnapId id) const {
    return dentry.is_head() && dentry.version && absl::c_any_of(dentries_, [&](const DentryFact& later) {
             return later.origin <= DentryFact::kJournaledNull && later.is_head() &&
                    later.inode != dentry.inode && later.version > dentry.version && later.range.first <= id;
           });
  }

  bool is_recorded(const DentryFact& planned, SnapId id) const {
    return absl::c_any_of(dentries_, [&](const DentryFact& surviving) {
      return (surviving.origin == DentryFact::kJournaled || surviving.origin == DentryFact::kPrior) &&
             is_same_inode(surviving, planned) &&
             (surviving.range.contains(id) || surviving.range.first > options_.max_first) &&
             !is_unlinked_before(surviving, id);
    });
  }

  // Of the inode that a remote dentry refers to.
  std::vector<SnapRange> read_root_only_ranges(InodeNumber inode) const {
    if (auto planned = find_record(*root_only_ranges_, inode)) return *planned;
    const auto stored = find_record(*inodes_, inode);
    return stored && stored->is_root_only ? std::vector{SnapRange{}} : std::vector<SnapRange>{};
  }

  void check_added_entries(const DentryFact& planned) {
    SnapIds ids;
    for (const SnapId id : evidence::select_snap_ids(snap_ids_, planned.range)) {
      if (!contains_id(planned.root_only_ranges, id) && !is_recorded(planned, id)) ids.push_back(id);
    }
    if (!ids.empty() && !planned.is_primary) {
      const std::vector<SnapRange> ranges = read_root_only_ranges(planned.inode);
      std::erase_if(ids, [&](SnapId id) { return contains_id(ranges, id); });
    }
    if (ids.empty()) return;
    context_.get_output(kCorrectionsDataset)
        .append_record(evidence::get_object_key(directory_, planned.frag.value),
                       Correction{directory_, planned.frag,
                                  cephfs::format_dentry_key(planned.name, planned.range.last), ids});
    if (planned.is_primary) {
      for (const SnapId id : ids) emit_violation(EntryViolation::kRestricted, planned, id);
      return;
    }
    for (const SnapId id : evidence::select_snap_ids(snap_ids_, {planned.range.first, ids.back()}))
      emit_violation(EntryViolation::kWithdrawn, planned, id);
  }

  // Whether the plan keeps the entry of `stored` in snapshot `id`, or another record of the name outdates it.
  bool is_kept_or_outdated(const DentryFact& stored, SnapId id) const {
    return absl::c_any_of(dentries_, [&](const DentryFact& other) {
      if (other.origin == DentryFact::kPlanned)
        return other.range.contains(id) && (is_same_inode(other, stored) || is_recorded(other, id));
      // Complete journals have every copy that an MDS made, and their replay would give no other.
      return other.origin != DentryFact::kPrior && stored.is_head() && other.is_head() &&
             other.version > stored.version && (other.range.first <= id || options_.are_journals_complete);
    });
  }

  bool is_at_name(const LinkFact& link, const DentryFact& dentry) const {
    return link.parent == directory_ && link.name == dentry.name;
  }

  // Whether the plan leaves another stored dentry for the entry, as in the leaf of an unfinished split.
  bool has_unchanged_copy(const DentryFact& stored, const InodeFacts& facts, SnapId id) const {
    const auto stored_count = absl::c_count_if(facts.links, [&](const LinkFact& link) {
      return link.is_stored && is_at_name(link, stored) && link.range.contains(id);
    });
    return stored_count > absl::c_count_if(dentries_, [&](const DentryFact& other) {
             return other.origin == DentryFact::kPrior && other.inode == stored.inode &&
                    other.range.contains(id);
           });
  }

  // Whether the inode's own records show that it was elsewhere in snapshot `id`, or in no snapshot.
  bool is_refuted(const DentryFact& stored, const InodeFacts& facts, SnapId id) const {
    if (facts.purge_context) return !absl::c_binary_search(*facts.purge_context, id);
    // A purge leaves a whiteout if a snapshot has the file.
    if (facts.is_deleted || !facts.has_objects) return true;
    return absl::c_any_of(facts.links, [&](const LinkFact& link) {
      if (!link.range.contains(id) || is_at_name(link, stored)) return false;
      if (!stored.is_primary) return cephfs::is_stray_directory(link.parent);
      return !link.is_hard_link && (!link.is_head() || link.version >= stored.version);
    });
  }

  void check_removed_entries(const DentryFact& stored) {
    SnapIds ids;
    for (const SnapId id : evidence::select_snap_ids(snap_ids_, stored.range)) {
      if (!is_kept_or_outdated(stored, id)) ids.push_back(id);
    }
    if (ids.empty()) return;
    const auto facts = find_record(*inodes_, stored.inode);
    for (const SnapId id : ids) {
      if (!facts || (!has_unchanged_copy(stored, *facts, id) && !is_refuted(stored, *facts, id)))
        emit_violation(EntryViolation::kLost, stored, id);
    }
  }

  void emit_violation(EntryViolation::Kind kind, const DentryFact& dentry, SnapId id) {
    context_.get_output(kEntryViolationsDataset)
        .append_record(id, EntryViolation{kind, directory_, dentry.name, dentry.inode, dentry.file_type});
  }

  engine::TaskContext& context_;
  const SnapshotCheckOptions& options_;
  SnapshotVisibility visibility_;
  std::unique_ptr<engine::RecordTable<InodeFacts>> inodes_;
  std::unique_ptr<engine::RecordTable<std::vector<SnapRange>>> root_only_ranges_;
  InodeNumber directory_ = 0;
  SnapIds snap_ids_;                  // Those that show directory_.
  std::vector<DentryFact> dentries_;  // Of one name in directory_.
};

}  // namespace

void check_snapshot_entries(engine::TaskContext& context, const SnapshotCheckOptions& options) {
  EntryChecker(context, options).check_range();
}

}  // namespace nsrebuild::check
