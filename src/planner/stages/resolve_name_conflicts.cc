#include <absl/algorithm/container.h>

#include <algorithm>

#include "base/shortcuts.h"
#include "engine/groups.h"
#include "evidence/plausibility.h"
#include "planner/backtrace_times.h"
#include "planner/dirfrag_reader.h"
#include "planner/discarded_updates.h"
#include "planner/emitter.h"
#include "planner/outdated_copies.h"
#include "planner/published_directories.h"
#include "planner/renumbering.h"
#include "planner/snapshots/snapshot_records.h"
#include "planner/stages.h"
#include "planner/unjournaled_changes.h"
#include "rules/discarded_updates.h"
#include "rules/fragments.h"
#include "rules/location/committed_versions.h"
#include "rules/location/name_state.h"
#include "rules/location/shared_numbers.h"
#include "store/omap_paging.h"

namespace nsrebuild::planner {
namespace {

using evidence::FragmentSummary;
using rules::Candidate;
using rules::LinkDecision;
using rules::NameDecisions;
using rules::NameRecord;
using rules::NameState;

constexpr size_t kMinNamesPerRead = 1024;
constexpr size_t kMaxNamesPerRead = 8192;
constexpr size_t kBytesPerWaitingName = 2048;  // A NameState with one candidate and its stored dentry.
// The stored entries of one directory that are sorted in memory. The shuffle sorts more.
constexpr uint64_t kMaxListedEntryCount = 2048;

void emit_name_decisions(const NameDecisions& decisions, Emitter& emitter) {
  for (const auto& [inode, decision] : decisions) {
    if (inode != 0) emitter.emit_record(kLinkDecisionsDataset, inode, decision);
    if (decision.kind != LinkDecision::kEvicted && decision.kind != LinkDecision::kSuperseded) continue;
    // The cycle check must not follow the lost link. fill_lost_found revises the row again.
    if (!decision.is_remote && (!decision.dentry || decision.dentry->summary.directory)) {
      emitter.emit_row(inode,
                       DirectoryRow{.revision = DirectoryRow::kEvicted,
                                    .is_deleted = rules::proves_deletion(decision, emitter.get_settings())});
    }
  }
}

class NameConflictResolver {
 public:
  NameConflictResolver(engine::TaskContext& context, Dataset<NameRecord> dataset)
      : context_(context),
        dataset_(dataset),
        emitter_(context),
        names_(context.open_cursor(dataset, context.get_range())),
        resolutions_(context, kResolutionsDataset),
        rows_(context, context.get_range()),
        published_(context, kPublishedDirectoriesDataset) {}

  void resolve_range() {
    engine::for_each_key_batch(context_, {dataset_}, [&](std::span<const uint64_t> keys) {
      for (const uint64_t key : keys) collect_directory(key);
      resolve_waiting_names();
      outdated_copies_.check_waiting_candidates();
    });
  }

 private:
  using NameStates = std::map<std::string, NameState, std::less<>>;

  store::ObjectId get_object(InodeNumber directory, cephfs::Frag frag) const {
    return get_dirfrag_object(emitter_.get_settings().metadata_pool, {directory, frag});
  }

  // Returns the number that the directory of the snapshot dentry `value` has after the repair.
  InodeNumber find_snapshot_parent(const NameState& state, cephfs::SnapId last, const std::string& value) {
    if (!state.renumberings) return state.parent;
    if (cephfs::Dentry dentry; !evidence::try_decode_dentry(value, last, dentry)) return state.parent;
    const InodeNumber new_parent =
        find_new_parent(rules::make_stored_candidate(state, {.value = value}), last, *state.renumberings,
                        emitter_.get_settings(), context_.get_store());
    return new_parent != 0 ? new_parent : state.parent;
  }

  bool has_snapshots() const { return emitter_.get_parameters().snapshot_history.has_snapshots; }

  bool has_record(uint64_t key) const { return names_->is_valid() && names_->get_key() == key; }

  bool lists_all_names(const DirectoryRow& row) const { return row.is_deleted || renumberings_; }

  bool needs_listing(const rules::DirectoryState& directory, const DirectoryRow& row,
                     const FragmentSummary& fragment) const {
    return dataset_ == kNamesDataset &&
           (!row.accepts_entries() || lists_all_names(row) || rules::has_misplaced_keys(directory, fragment));
  }

  // Lists the entries that are outside their leaf, and all head entries of a parent that can have none. With
  // lists_all_names, every other entry gets a record without its value.
  void list_entries(InodeNumber parent, const rules::DirectoryState& directory, const DirectoryRow& row,
                    const std::function<void(NameRecord&&)>& consume) {
    for (const FragmentSummary& fragment : directory.fragments) {
      if (!needs_listing(directory, row, fragment)) continue;
      const auto list_entry = [&](std::string& omap_key, std::string& value) {
        const std::optional<cephfs::DentryKey> key = cephfs::parse_dentry_key(omap_key);
        if (!key) return;
        const bool is_in_leaf = rules::find_name_leaf(directory, key->name) == fragment.frag;
        const bool is_well_placed = is_in_leaf && (row.accepts_entries() || !key->is_head());
        if (is_well_placed && !lists_all_names(row)) return;
        NameState state{.parent = parent, .name = std::string(key->name), .renumberings = renumberings_};
        rules::ListedEntry entry{fragment.frag, rules::get_committed_version(directory, fragment), key->last};
        if (key->is_head()) {
          if (!is_well_placed) entry.value = std::move(value);
        } else if (cephfs::Dentry dentry;
                   (!is_well_placed || find_snapshot_parent(state, key->last, value) != parent) &&
                   evidence::try_decode_dentry(value, key->last, dentry)) {
          emitter_.emit_entry_change(parent, rules::RemoveEntry{fragment.frag, omap_key});
          entry.value = std::move(value);
        }
        consume({std::move(state.name), std::move(entry)});
      };
      store::for_each_omap_entry(context_.get_store(), get_object(parent, fragment.frag), "", list_entry);
    }
  }

  // Returns the directory's records with an empty name, which sort first, and sets renumberings_.
  std::vector<NameRecord> read_unnamed_records(uint64_t key) {
    std::vector<NameRecord> records;
    std::vector<rules::Renumbering> renumberings;
    for (; has_record(key); names_->advance()) {
      auto record = names_->get_record();
      if (!record.name.empty()) break;
      if (const auto* renumbering = std::get_if<rules::Renumbering>(&record.value))
        renumberings.push_back(*renumbering);
      records.push_back(std::move(record));
    }
    std::ranges::sort(renumberings, {}, &rules::Renumbering::index);
    renumberings_ = renumberings.empty()
                        ? nullptr
                        : std::make_shared<std::vector<rules::Renumbering>>(std::move(renumberings));
    return records;
  }

  void collect_directory(uint64_t key) {
    const InodeNumber parent = get_key_inode(key);
    const DirectoryRow row = rows_.read_last(key).value_or(DirectoryRow{});
    const rules::Resolution resolution = resolutions_.read_last(key).value_or(rules::Resolution{});
    const rules::DirectoryState& directory = resolution.directory;
    directory_version_ = rules::find_current_version(resolution);
    publications_.clear();
    published_.read_group(key,
                          [&](PublishedDirectory&& record) { publications_.push_back(std::move(record)); });
    std::vector<NameRecord> unnamed_records = read_unnamed_records(key);
    const auto read_records = [&](const auto& consume) {
      for (NameRecord& record : unnamed_records) consume(std::move(record));
      for (; has_record(key); names_->advance()) consume(names_->get_record());
    };
    uint64_t listed_count = 0;
    for (const FragmentSummary& fragment : directory.fragments)
      listed_count += needs_listing(directory, row, fragment) ? fragment.key_count : 0;
    if (listed_count > (are_shortcuts_enabled() ? kMaxListedEntryCount : 0)) {
      const auto emit_record = [&](NameRecord&& record) {
        emitter_.emit_record(kListedNamesDataset, parent, record);
      };
      list_entries(parent, directory, row, emit_record);
      return read_records(emit_record);
    }

    NameStates listed;
    list_entries(parent, directory, row, [&](NameRecord&& record) {
      listed.try_emplace(record.name, NameState{parent, record.name})
          .first->second.add_record(std::move(record));
    });
    std::optional<NameState> current;
    rules::SharedNumberCheck shared_numbers(parent, resolution, emitter_.get_settings(),
                                            [this](InodeNumber inode, const LinkDecision& decision) {
                                              emitter_.emit_record(kLinkDecisionsDataset, inode, decision);
                                            });
    const auto finish_name = [&](NameState state) {
      if (!row.is_deleted && rules::is_leaf_lost(resolution, state.name))
        outdated_copies_.add_candidates(state.conflict.candidates);
      if (!row.is_deleted) shared_numbers.add_name(state.name, state.conflict, state.unconfirmed_files);
      enqueue_name(std::move(state), directory, row);
    };
    read_records([&](NameRecord&& record) {
      if (current && current->name != record.name) finish_name(*std::exchange(current, {}));
      if (!current) {
        auto node = listed.extract(record.name);
        current = node ? std::move(node.mapped()) : NameState{parent, record.name};
      }
      current->add_record(std::move(record));
    });
    if (current) finish_name(std::move(*current));
    shared_numbers.emit_decisions();
    for (auto& [name, state] : listed) enqueue_name(std::move(state), directory, row);
  }

  void enqueue_name(NameState state, const rules::DirectoryState& directory, const DirectoryRow& row) {
    state.renumberings = renumberings_;
    if (!row.is_in_tree()) {
      std::erase_if(state.snapshot_dentries, [&](const auto& entry) {
        return find_snapshot_parent(state, entry.first, entry.second.encoded_dentry) == state.parent;
      });
    }
    state.conflict.is_parent_deleted = row.is_deleted;
    emit_unjournaled_names(state, directory, emitter_);
    const FragmentSummary* leaf =
        rules::find_fragment(directory, rules::find_name_leaf(directory, state.name));
    if (rules::has_unrecorded_departure(state, leaf))
      emitter_.emit_record(kDepartedEntriesDataset, state.parent, state.name);
    if (has_snapshots() && leaf != nullptr && leaf->fnode)
      emit_removals(rules::list_stored_removals(state, rules::get_committed_version(directory, *leaf)));
    if (!state.has_conflict() && state.snapshot_dentries.empty()) return;
    state.conflict.is_parent_closed = !row.accepts_entries();
    state.conflict.is_spelling_lost = row.has_character_map() && !state.has_dentry_of_candidate();
    state.directory_version = directory_version_;
    state.is_published = absl::c_any_of(publications_, [&](const PublishedDirectory& record) {
      return !absl::c_binary_search(record.undecided_names, state.name);
    });
    rules::adopt_leaf_state(directory, leaf, state);
    std::vector<std::string> keys;
    if (leaf != nullptr && leaf->key_count > 0 &&
        (leaf->names.may_contain(state.name) || !are_shortcuts_enabled())) {
      state.stored_leaf = leaf->frag;
      if (rules::needs_stored_head(state) || absl::c_any_of(state.snapshot_dentries, [&](const auto& entry) {
            return may_be_discarded(entry.second);
          }))
        keys.push_back(cephfs::format_dentry_key(state.name));
      for (const auto& [last, dentry] : state.snapshot_dentries)
        keys.push_back(cephfs::format_dentry_key(state.name, last));
    }
    // Few names of a large directory need a read, and each batch reads most of its dirfrags.
    if (keys.empty() && !rules::needs_backtrace_ages(state.conflict)) return resolve_names({&state, 1});
    for (std::string& key : keys)
      reads_.get_request(get_object(state.parent, *state.stored_leaf)).omap_keys.push_back(std::move(key));
    waiting_.push_back(std::move(state));
    if (waiting_.size() == names_per_read_) resolve_waiting_names();
  }

  const std::string* find_stored_value(const NameState& state, cephfs::SnapId last) const {
    if (!state.stored_leaf) return nullptr;
    return find_omap_value(reads_.get_result(get_object(state.parent, *state.stored_leaf)),
                           cephfs::format_dentry_key(state.name, last));
  }

  void resolve_waiting_names() {
    reads_.execute(context_.get_store());
    resolve_names(waiting_);
    waiting_.clear();
    reads_ = {};
  }

  // reads_ has the stored dentries that `states` need.
  void resolve_names(std::span<NameState> states) {
    std::vector<rules::LeafConflict> conflicts;
    for (NameState& state : states) {
      restore_snapshot_dentries(state);
      const std::string* head =
          rules::needs_stored_head(state) ? find_stored_value(state, cephfs::kHeadSnapId) : nullptr;
      emit_name_decisions(rules::add_stored_candidates(head, state), emitter_);
      conflicts.push_back({&state.conflict, state.leaf_version, state.directory_version});
    }
    mark_outdated_backtraces(conflicts, emitter_.get_settings(), context_.get_store());
    for (NameState& state : states) resolve_head(state);
  }

  // The fnode and the row may be those of the other inode, so they decide nothing.
  NameDecisions resolve_renumbered_name(const NameState& state) {
    auto decisions = rules::resolve_name_conflict({.candidates = state.conflict.candidates,
                                                   .null_dentry = state.conflict.null_dentry,
                                                   .purged_inodes = state.conflict.purged_inodes});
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
    if (has_snapshots()) emit_removals(rules::list_journaled_removals(state, emitter_.get_settings()));
    rules::discard_unreliable_leaf_state(state);
    if (state.is_published) rules::prefer_stored_candidate(state);
    if (state.renumberings) return emit_name_decisions(resolve_renumbered_name(state), emitter_);
    conflict.has_incomplete_journal = !emitter_.get_settings().incomplete_journal_ranks.empty();
    const auto decisions = rules::resolve_name_conflict(conflict);
    const auto is_possibly_deleted = [](const auto& entry) {
      return entry.second.note.finding == Finding::kPossiblyDeleted;
    };
    if (!conflict.has_incomplete_journal && absl::c_any_of(decisions, is_possibly_deleted)) {
      emitter_.emit_record(kDeferredNamesDataset, state.parent, conflict);
    } else {
      emit_name_decisions(decisions, emitter_);
    }
  }

  void emit_removals(const rules::NameRemovals& removals) {
    for (const auto& [inode, removal] : removals)
      emitter_.emit_record(kJournaledRemovalsDataset, inode, removal);
  }

  bool may_be_discarded(const evidence::JournalSnapshotDentry& dentry) {
    return dentry.rank && discarded_updates_.may_have_discarded_entries(*dentry.rank);
  }

  void restore_snapshot_dentries(NameState& state) {
    for (auto& [last, candidate] : state.snapshot_dentries) {
      const InodeNumber parent = find_snapshot_parent(state, last, candidate.encoded_dentry);
      const std::string* value = parent == state.parent ? find_stored_value(state, last) : nullptr;
      if (value != nullptr && rules::is_stored_snapshot_dentry_current(*value, candidate)) continue;
      if (!cephfs::is_valid_dentry_name(state.name)) continue;
      const std::string* head =
          may_be_discarded(candidate) ? find_stored_value(state, cephfs::kHeadSnapId) : nullptr;
      if (std::string detail =
              head != nullptr ? rules::restrict_discarded_snapshot_dentry(*head, candidate) : "";
          !detail.empty()) {
        const cephfs::Inode inode = cephfs::decode_dentry(*head).store.inode;
        emitter_.emit_findings({{parent,
                                 state.name,
                                 {.inode = inode.number, .file_type = cephfs::get_dentry_type(inode.mode)},
                                 {{Finding::kAttributesUncertain, std::move(detail)}}}});
      }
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
  Dataset<NameRecord> dataset_;
  Emitter emitter_;
  std::unique_ptr<engine::RecordCursor<NameRecord>> names_;
  engine::GroupReader<rules::Resolution> resolutions_;
  RowReader rows_;
  engine::GroupReader<PublishedDirectory> published_;
  std::shared_ptr<std::vector<rules::Renumbering>>
      renumberings_;                              // Of the directory that is being collected.
  uint64_t directory_version_ = 0;                // Likewise.
  std::vector<PublishedDirectory> publications_;  // Likewise.
  DiscardedUpdateRestrictor discarded_updates_{context_, emitter_.get_settings()};
  OutdatedCopyCheck outdated_copies_{context_, emitter_};
  const size_t names_per_read_ = std::clamp<size_t>(context_.get_memory_budget() / kBytesPerWaitingName,
                                                    kMinNamesPerRead, kMaxNamesPerRead);
  std::vector<NameState> waiting_;
  ReadBatch reads_;
};

}  // namespace

void resolve_name_conflicts(engine::TaskContext& context) {
  NameConflictResolver(context, kNamesDataset).resolve_range();
}

void resolve_listed_names(engine::TaskContext& context) {
  NameConflictResolver(context, kListedNamesDataset).resolve_range();
}

void resolve_deferred_names(engine::TaskContext& context) {
  Emitter emitter(context);
  engine::GroupReader conflicts(context, kDeferredNamesDataset);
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
