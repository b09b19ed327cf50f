#include <absl/algorithm/container.h>

#include <deque>

#include "engine/groups.h"
#include "evidence/plausibility.h"
#include "planner/emitter.h"
#include "planner/misplaced_entries.h"
#include "planner/renumbering.h"
#include "planner/snapshots/snapshot_records.h"
#include "planner/stages.h"
#include "rules/fragments.h"
#include "tree/dirfrag_reader.h"

namespace nsrebuild::planner {
namespace {

using evidence::FragmentSummary;
using rules::Candidate;
using rules::LinkDecision;

constexpr size_t kNamesPerRead = 8192;
constexpr size_t kBytesPerName = 1024;

// Everything that the planner knows about one name before it reads the name's leaf.
struct NameState {
  InodeNumber parent = 0;
  std::string name;
  rules::NameConflict conflict;
  std::vector<ObsoleteDentry> obsolete;
  std::vector<StoredHead> misplaced;
  std::map<cephfs::SnapId, evidence::JournalSnapshotDentry> snapshot_dentries;  // The newest for each `last`.
  std::optional<cephfs::Frag> stored_leaf;  // Absent if there is nothing to read.
  bool is_leaf_incomplete = false;
  std::optional<uint64_t> former_version;                        // Of the newest FormerDentry.
  std::shared_ptr<const std::vector<Renumbering>> renumberings;  // Null if the parent has none.

  bool has_conflict() const {
    return !conflict.candidates.empty() || conflict.null_dentry || conflict.replacement ||
           conflict.is_parent_deleted || !misplaced.empty() || renumberings;
  }

  bool has_dentry_of_candidate() const {
    return absl::c_any_of(obsolete, [&](const ObsoleteDentry& stored) {
      return absl::c_any_of(conflict.candidates,
                            [&](const Candidate& candidate) { return candidate.inode == stored.inode; });
    });
  }

  void add_snapshot_dentry(evidence::JournalSnapshotDentry dentry) {
    const auto [entry, is_new] = snapshot_dentries.try_emplace(dentry.last, dentry);
    if (!is_new && dentry.version > entry->second.version) entry->second = std::move(dentry);
  }

  void add_record(NameRecord&& record) {
    if (const auto* stored = std::get_if<ObsoleteDentry>(&record.value)) {
      obsolete.push_back(*stored);
    } else if (auto* candidate = std::get_if<Candidate>(&record.value)) {
      candidate->claim.name = name;
      // require_parents may have entered the same directory several times.
      if (conflict.candidates.empty() || conflict.candidates.back().inode != candidate->inode) {
        conflict.candidates.push_back(std::move(*candidate));
      } else {
        conflict.candidates.back().is_journal_only &= candidate->is_journal_only;
      }
    } else if (const auto* null_dentry = std::get_if<evidence::JournalNull>(&record.value)) {
      const evidence::Claim claim{parent, name, null_dentry->version, evidence::Source::kJournal,
                                  null_dentry->rank};
      auto& newest = null_dentry->is_replacement ? conflict.replacement : conflict.null_dentry;
      if (!newest || evidence::is_stronger_claim(claim, *newest)) newest = claim;
    } else if (auto* snapshot = std::get_if<evidence::JournalSnapshotDentry>(&record.value)) {
      add_snapshot_dentry(std::move(*snapshot));
    } else if (auto* head = std::get_if<StoredHead>(&record.value)) {
      misplaced.push_back(std::move(*head));
    } else if (const auto* former = std::get_if<FormerDentry>(&record.value)) {
      former_version = std::max(former_version.value_or(0), former->version);
    }
  }
};

// Whether an inode has left the name, and neither the directory's journaled dentries nor `leaf` record that.
bool has_unrecorded_departure(const NameState& state, const FragmentSummary* leaf) {
  if (!state.former_version || !state.conflict.candidates.empty()) return false;
  const auto is_later = [&](const std::optional<evidence::Claim>& claim) {
    return claim && claim->version > *state.former_version;
  };
  const bool is_stored_later = state.obsolete.empty() && leaf != nullptr && leaf->fnode &&
                               leaf->fnode->version >= *state.former_version &&
                               !rules::lacks_counted_entries(*leaf);
  return !is_stored_later && !is_later(state.conflict.null_dentry) && !is_later(state.conflict.replacement);
}

Candidate make_stored_candidate(const NameState& state, const StoredHead& stored) {
  const cephfs::Dentry dentry = cephfs::decode_dentry(stored.value);
  Candidate candidate{
      dentry.get_inode_number(),
      {state.parent, state.name, stored.fnode_version, evidence::Source::kDentry, stored.frag.value},
      !dentry.is_primary()};
  if (dentry.is_primary()) {
    candidate.claim.version = dentry.store.inode.version;
    candidate.dentry = {{state.parent, stored.frag, state.name}, evidence::summarize_inode(dentry)};
  }
  return candidate;
}

// Whether rules::has_uncounted_entries holds for a fragment that can have the name's dentry.
bool is_in_overfull_fragment(const NameState& state, const rules::DirectoryState& directory) {
  const auto is_overfull = [&](cephfs::Frag frag) {
    const FragmentSummary* fragment = rules::find_fragment(directory, frag);
    return fragment != nullptr && rules::has_uncounted_entries(*fragment);
  };
  return is_overfull(rules::find_name_leaf(directory, state.name)) ||
         absl::c_any_of(state.misplaced, [&](const StoredHead& stored) { return is_overfull(stored.frag); });
}

void emit_decision(InodeNumber inode, const LinkDecision& decision, Emitter& emitter) {
  if (inode != 0) emitter.emit_record(kLinkDecisionsDataset, inode, decision);
}

void emit_name_decisions(const std::vector<std::pair<InodeNumber, LinkDecision>>& decisions,
                         Emitter& emitter) {
  for (const auto& [inode, decision] : decisions) {
    emit_decision(inode, decision, emitter);
    if (decision.kind == LinkDecision::kNoted || decision.kind == LinkDecision::kReparented) continue;
    // The cycle check must not follow the lost link. fill_lost_found revises the row again.
    if (!decision.is_remote && (!decision.dentry || decision.dentry->summary.directory)) {
      emitter.emit_revised_row(
          inode, DirectoryRow{.revision = DirectoryRow::kEvicted,
                              .is_deleted = rules::proves_deletion(decision, emitter.get_settings())});
    }
  }
}

class NameConflictResolver {
 public:
  explicit NameConflictResolver(engine::TaskContext& context)
      : context_(context),
        emitter_(context),
        names_(context, kNamesDataset),
        resolutions_(context, kResolutionsDataset),
        irregular_rows_(context, kIrregularRowsDataset) {}

  void separate_range() {
    engine::for_each_key_batch(context_, {kNamesDataset}, [&](std::span<const uint64_t> keys) {
      for (const uint64_t key : keys) collect_directory(key);
      resolve_waiting_names();
    });
  }

 private:
  using NameStates = std::map<std::string, NameState, std::less<>>;

  bool are_journals_complete() const { return emitter_.get_settings().incomplete_journal_ranks.empty(); }

  store::ObjectId get_object(InodeNumber directory, cephfs::Frag frag) const {
    return tree::get_dirfrag_object(emitter_.get_settings().metadata_pool, {directory, frag});
  }

  // Returns the number that the directory of the snapshot dentry `value` has after the repair.
  InodeNumber find_snapshot_parent(const NameState& state, cephfs::SnapId last, const std::string& value) {
    if (!state.renumberings) return state.parent;
    if (cephfs::Dentry dentry; !evidence::try_decode_dentry(value, last, dentry)) return state.parent;
    const InodeNumber new_parent =
        find_new_parent(make_stored_candidate(state, {.value = value}), last, *state.renumberings,
                        emitter_.get_settings(), context_.get_store());
    return new_parent != 0 ? new_parent : state.parent;
  }

  // Returns a state for each well-placed entry of a directory whose entries may belong to another one.
  NameStates read_renumbered_entries(const rules::Resolution& parent, const DirectoryRow& row) {
    NameStates states;
    const auto collect_entry = [&](StoredEntry& entry) {
      if (entry.is_misplaced) return;
      const std::string name(entry.key.name);
      NameState& state = states.try_emplace(name, NameState{parent.inode, name}).first->second;
      state.renumberings = renumberings_;
      if (entry.key.is_head() || find_snapshot_parent(state, entry.key.last, entry.value) == parent.inode)
        return;
      emitter_.emit_entry_change(parent.inode,
                                 rules::RemoveEntry{entry.fragment.frag, std::string(entry.omap_key)});
      state.add_snapshot_dentry({name, entry.key.last, 0, std::move(entry.value)});
    };
    visit_stored_entries(context_.get_store(), emitter_.get_settings().metadata_pool, parent, row, true,
                         collect_entry);
    return states;
  }

  void collect_directory(uint64_t key) {
    const InodeNumber parent = get_key_inode(key);
    const rules::Resolution resolution = resolutions_.read_last(key).value_or(rules::Resolution{});
    const DirectoryRow row = read_directory_row(irregular_rows_, key, resolution);
    const rules::DirectoryState& directory = resolution.directory;
    renumberings_.reset();
    NameStates stored;
    std::optional<NameState> current;
    names_.read_group(key, [&](NameRecord&& record) {
      // Its empty name sorts before those of the entries.
      if (auto* renumbering = std::get_if<Renumbering>(&record.value)) {
        if (!renumberings_) renumberings_ = std::make_shared<std::vector<Renumbering>>();
        renumberings_->push_back(std::move(*renumbering));
        absl::c_sort(*renumberings_, [](const Renumbering& left, const Renumbering& right) {
          return left.index < right.index;
        });
        stored = read_renumbered_entries(resolution, row);
      }
      if (current && current->name != record.name) enqueue_name(*std::exchange(current, {}), directory, row);
      if (!current) {
        auto node = stored.extract(record.name);
        current = node ? std::move(node.mapped()) : NameState{parent, record.name};
      }
      current->add_record(std::move(record));
    });
    if (current) enqueue_name(std::move(*current), directory, row);
    for (auto& [name, state] : stored) enqueue_name(std::move(state), directory, row);
  }

  void enqueue_name(NameState state, const rules::DirectoryState& directory, const DirectoryRow& row) {
    state.renumberings = renumberings_;
    if (!row.is_in_tree()) {
      std::erase_if(state.snapshot_dentries, [&](const auto& entry) {
        return find_snapshot_parent(state, entry.first, entry.second.encoded_dentry) == state.parent;
      });
    }
    state.conflict.is_parent_deleted = row.is_deleted;
    state.conflict.is_spelling_lost = row.has_character_map() && !state.has_dentry_of_candidate();
    const FragmentSummary* leaf =
        rules::find_fragment(directory, rules::find_name_leaf(directory, state.name));
    if (has_unrecorded_departure(state, leaf))
      emitter_.emit_record(kDepartedEntriesDataset, state.parent, state.name);
    if (!state.has_conflict() && state.snapshot_dentries.empty()) return;
    state.conflict.is_parent_closed = !row.accepts_entries();
    if (leaf != nullptr && leaf->fnode) state.conflict.stored_fnode_version = leaf->fnode->version;
    // After a lost journal entry, the stored dentry may be a new link of the same name.
    state.conflict.has_uncounted_entries =
        are_journals_complete() && is_in_overfull_fragment(state, directory);
    state.is_leaf_incomplete = leaf != nullptr && rules::lacks_counted_entries(*leaf);
    if (leaf != nullptr && leaf->key_count > 0 &&
        (leaf->names.may_contain(state.name) || emitter_.get_settings().ignores_filters)) {
      state.stored_leaf = leaf->frag;
      std::vector<std::string> keys;
      if (needs_stored_head(state)) keys.push_back(cephfs::format_dentry_key(state.name));
      for (const auto& [last, dentry] : state.snapshot_dentries)
        keys.push_back(cephfs::format_dentry_key(state.name, last));
      if (!keys.empty()) {
        absl::c_move(keys,
                     std::back_inserter(reads_.get_request(get_object(state.parent, leaf->frag)).omap_keys));
      }
    }
    waiting_bytes_ += kBytesPerName;
    for (const StoredHead& stored : state.misplaced) waiting_bytes_ += stored.value.size();
    for (const auto& [last, dentry] : state.snapshot_dentries)
      waiting_bytes_ += 2 * dentry.encoded_dentry.size();
    waiting_.push_back(std::move(state));
    if (waiting_.size() == kNamesPerRead || waiting_bytes_ > context_.get_memory_budget())
      resolve_waiting_names();
  }

  static bool is_obsolete(const NameState& state, cephfs::Frag frag) {
    return absl::c_any_of(state.obsolete, [&](const ObsoleteDentry& stored) { return stored.frag == frag; });
  }

  static bool needs_stored_head(const NameState& state) {
    return state.stored_leaf && state.has_conflict() && !state.conflict.is_parent_closed &&
           !is_obsolete(state, *state.stored_leaf);
  }

  const std::string* find_stored_value(const NameState& state, cephfs::SnapId last) const {
    if (!state.stored_leaf) return nullptr;
    return tree::find_omap_value(reads_.get_result(get_object(state.parent, *state.stored_leaf)),
                                 cephfs::format_dentry_key(state.name, last));
  }

  void resolve_waiting_names() {
    reads_.execute(context_.get_store());
    for (NameState& state : waiting_) {
      restore_snapshot_dentries(state);
      resolve_head(state);
    }
    waiting_.clear();
    waiting_bytes_ = 0;
    reads_ = {};
  }

  // The fnode and the row may be those of the other inode, so they decide nothing.
  std::vector<std::pair<InodeNumber, LinkDecision>> resolve_renumbered_name(const NameState& state) {
    auto decisions = rules::resolve_name_conflict({state.conflict.candidates, state.conflict.null_dentry});
    for (const Candidate& candidate : state.conflict.candidates) {
      if (absl::c_any_of(decisions, [&](const auto& entry) { return entry.first == candidate.inode; }))
        continue;
      const InodeNumber new_parent = find_new_parent(candidate, cephfs::kHeadSnapId, *state.renumberings,
                                                     emitter_.get_settings(), context_.get_store());
      if (new_parent == 0) continue;
      decisions.emplace_back(candidate.inode, rules::make_decision(LinkDecision::kReparented, candidate));
      decisions.back().second.winner_inode = new_parent;
    }
    return decisions;
  }

  void resolve_head(NameState& state) {
    rules::NameConflict& conflict = state.conflict;
    const std::string* value =
        needs_stored_head(state) ? find_stored_value(state, cephfs::kHeadSnapId) : nullptr;
    if (value != nullptr) {
      conflict.candidates.push_back(
          make_stored_candidate(state, {*state.stored_leaf, conflict.stored_fnode_version, *value}));
    }
    for (const StoredHead& stored : state.misplaced) {
      if (absl::c_any_of(state.obsolete,
                         [&](const auto& entry) { return entry.is_corrupt && entry.frag == stored.frag; })) {
        continue;
      }
      Candidate candidate = make_stored_candidate(state, stored);
      emit_decision(candidate.inode, rules::make_decision(LinkDecision::kMisplaced, candidate), emitter_);
      if (!is_obsolete(state, stored.frag)) conflict.candidates.push_back(std::move(candidate));
    }
    if (emitter_.get_parameters().snapshot_history.has_snapshots) emit_journaled_removals(state);
    if (state.is_leaf_incomplete || absl::c_any_of(state.obsolete, std::mem_fn(&ObsoleteDentry::is_corrupt)))
      conflict.stored_fnode_version = 0;
    if (state.renumberings) return emit_name_decisions(resolve_renumbered_name(state), emitter_);
    const auto decisions = rules::resolve_name_conflict(conflict);
    const auto is_possibly_deleted = [](const auto& entry) {
      return entry.second.note.finding == Finding::kPossiblyDeleted;
    };
    if (are_journals_complete() && absl::c_any_of(decisions, is_possibly_deleted)) {
      emitter_.emit_record(kDeferredNamesDataset, state.parent, conflict);
    } else {
      emit_name_decisions(decisions, emitter_);
    }
  }

  // Tells the inodes of the name's stored dentries if a later journal event removed or replaced them.
  void emit_journaled_removals(const NameState& state) {
    const rules::NameConflict& conflict = state.conflict;
    const auto is_later_event = [&](const evidence::Claim& claim) {
      return claim.source == evidence::Source::kJournal && claim.version > conflict.stored_fnode_version;
    };
    for (const ObsoleteDentry& stored : state.obsolete) {
      const bool is_replaced = absl::c_any_of(conflict.candidates, [&](const Candidate& candidate) {
        return candidate.inode != stored.inode && is_later_event(candidate.claim);
      });
      const bool is_removed = conflict.null_dentry && is_later_event(*conflict.null_dentry);
      if (stored.inode != 0 && (is_replaced || is_removed))
        emitter_.emit_record(kJournaledRemovalsDataset, stored.inode,
                             rules::EntryLocation{state.parent, state.name});
    }
  }

  void restore_snapshot_dentries(NameState& state) {
    for (auto& [last, candidate] : state.snapshot_dentries) {
      const InodeNumber parent = find_snapshot_parent(state, last, candidate.encoded_dentry);
      const std::string* value = parent == state.parent ? find_stored_value(state, last) : nullptr;
      cephfs::Dentry stored;
      if (value != nullptr && evidence::try_decode_dentry(*value, last, stored) &&
          (!stored.is_primary() || stored.store.inode.version >=
                                       cephfs::decode_dentry(candidate.encoded_dentry).store.inode.version)) {
        continue;
      }
      if (!cephfs::is_valid_dentry_name(state.name)) continue;
      emitter_.emit_entry_change(
          parent, rules::PutSnapshotDentry{state.name, last, std::move(candidate.encoded_dentry)});
      const Finding finding =
          candidate.version == 0 ? Finding::kDentryMisplaced : Finding::kSnapshotDentryRestored;
      emitter_.emit_findings({{parent,
                               state.name,
                               {.inode = parent, .file_type = DT_DIR},
                               {{finding, "last snapshot " + std::to_string(last)}}}});
    }
  }

  engine::TaskContext& context_;
  Emitter emitter_;
  engine::GroupReader<NameRecord> names_;
  engine::GroupReader<rules::Resolution> resolutions_;
  engine::GroupReader<DirectoryRow> irregular_rows_;
  std::shared_ptr<std::vector<Renumbering>> renumberings_;  // Of the directory that is being collected.
  std::deque<NameState> waiting_;
  size_t waiting_bytes_ = 0;
  tree::ReadBatch reads_;
};

}  // namespace

void resolve_name_conflicts(engine::TaskContext& context) { NameConflictResolver(context).separate_range(); }

void resolve_deferred_names(engine::TaskContext& context) {
  Emitter emitter(context);
  engine::GroupReader<rules::NameConflict> conflicts(context, kDeferredNamesDataset);
  engine::for_each_key_batch(context, {kDeferredNamesDataset}, [&](std::span<const uint64_t> keys) {
    for (const uint64_t key : keys) {
      conflicts.read_group(key, [&](rules::NameConflict&& conflict) {
        conflict.may_have_lost_renames = emitter.get_parameters().may_have_lost_renames;
        emit_name_decisions(rules::resolve_name_conflict(std::move(conflict)), emitter);
      });
    }
  });
}

}  // namespace nsrebuild::planner
