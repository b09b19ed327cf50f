#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_set.h>

#include "base/shortcuts.h"
#include "check/facts.h"
#include "evidence/plain_file.h"
#include "planner/deleted_directories.h"
#include "planner/discarded_updates.h"
#include "planner/emitter.h"
#include "planner/evidence_corrector.h"
#include "planner/foreign_journals.h"
#include "planner/journal_authority.h"
#include "planner/journal_traces.h"
#include "planner/lost_objects.h"
#include "planner/name_emitter.h"
#include "planner/object_spans.h"
#include "planner/object_writers.h"
#include "planner/renumbering.h"
#include "planner/replay_check.h"
#include "planner/sequence_reader.h"
#include "planner/snapshots/snapshot_planner.h"
#include "planner/stages.h"
#include "planner/stages/classify_absent_objects.h"
#include "planner/stat_reader.h"
#include "planner/superseded_links.h"
#include "rules/attributes.h"
#include "rules/files/detached_pools.h"
#include "rules/files/file_data.h"
#include "rules/files/file_layout.h"
#include "rules/files/open_file_mtime.h"
#include "rules/fragments.h"
#include "rules/location/number_use.h"
#include "rules/location/reused_numbers.h"
#include "rules/location/shared_numbers.h"
#include "rules/resolve.h"
#include "rules/snapshots/snapshot_resolution.h"
#include "scan/expired_purges.h"

namespace nsrebuild::planner {
namespace {

using evidence::InodeEvidence;
using rules::Presence;
using rules::Resolution;

constexpr size_t kInodesPerCheckpoint = 16384;
constexpr size_t kMaxWaitingInodes = 1024;
constexpr size_t kBytesPerWaitingObject = 256;
constexpr size_t kBytesPerWaitingInode = 2048;

void separate_whiteouts(InodeEvidence& evidence) {
  absl::c_copy_if(evidence.data_objects, std::back_inserter(evidence.whiteouts), is_whiteout);
  std::erase_if(evidence.data_objects, is_whiteout);
}

// Estimates the inodes below a directory that has subdirectories, and returns 0 for any other inode. The
// dirfrags or the attributes may be lost, so both count.
int64_t estimate_subtree_size(const Resolution& resolution) {
  if (!resolution.is_directory()) return 0;
  const auto get_size = [](const evidence::Usage& usage) {
    return usage.directories > 1 ? std::max(usage.files, usage.directories) : 0;
  };
  return std::max(get_size(rules::sum_stored_usage(resolution)),
                  resolution.summary ? get_size(evidence::get_summary_usage(*resolution.summary)) : 0);
}

// The keys, descending, of the directories that must be resolved even if no evidence names them.
std::vector<uint64_t> list_system_directory_keys(const evidence::Settings& settings, engine::KeyRange range) {
  std::vector<uint64_t> keys = {get_inode_key(cephfs::kRootInode)};
  for (cephfs::Rank rank = 0; rank < cephfs::kMaxRankCount; ++rank) {
    keys.push_back(get_inode_key(cephfs::get_mdsdir_inode(rank)));
  }
  for (const cephfs::Rank rank : settings.ranks) {
    for (uint32_t index = 0; index < cephfs::kStrayDirectoriesPerRank; ++index) {
      keys.push_back(get_inode_key(cephfs::get_stray_inode(rank, index)));
    }
  }
  std::erase_if(keys, [&](uint64_t key) { return key < range.first || key > range.last; });
  absl::c_sort(keys, std::greater());
  return keys;
}

class InodeResolver {
 public:
  explicit InodeResolver(engine::TaskContext& context)
      : context_(context),
        emitter_(context),
        settings_(emitter_.get_settings()),
        snapshots_(context, emitter_) {}

  void resolve_range() {
    const auto cursor = context_.open_bulk_cursor(evidence::kEvidenceDataset);
    std::vector<uint64_t> system_keys = list_system_directory_keys(settings_, context_.get_range());
    engine::GroupReader lost_objects(context_, kLostObjectsDataset);
    size_t batch_count = 0;
    while (cursor->is_valid() || !system_keys.empty()) {
      const bool is_system =
          !system_keys.empty() && (!cursor->is_valid() || system_keys.back() <= cursor->get_key());
      const uint64_t key = is_system ? system_keys.back() : cursor->get_key();
      if (is_system) system_keys.pop_back();
      if (++batch_count > kInodesPerCheckpoint ||
          waiting_.size() + waiting_file_count_ == kMaxWaitingInodes ||
          waiting_bytes_ > context_.get_memory_budget()) {
        finish_batch();
        batch_count = 0;
        if (!context_.checkpoint(key)) return;
      }
      lost_objects.read_group(
          key, [&](LostObject&& lost) { lost_objects_[get_key_inode(key)].push_back(std::move(lost)); });
      read_inode(*cursor, key);
    }
    finish_batch();
  }

  void renumber_range() {
    for (const auto cursor = context_.open_cursor(kDisplacedInodesDataset, context_.get_range());
         cursor->is_valid(); cursor->advance()) {
      const InodeNumber former_number = get_key_inode(cursor->get_key());
      auto displaced = cursor->get_record();
      const InodeNumber new_number =
          former_number ^ emitter_.get_parameters().renumbering_masks.at(displaced.index);
      if (displaced.is_directory)
        names_.emit_name(former_number,
                         {"", rules::Renumbering{new_number, displaced.later_directory, displaced.index}});
      emit_resolution(rules::make_renumbered_evidence(std::move(displaced), former_number, new_number));
    }
    finish_batch();
  }

 private:
  struct WaitingInode {
    InodeEvidence evidence;
    std::vector<size_t> needed_stats;
  };

  void read_inode(engine::Cursor& cursor, uint64_t key) {
    const auto has_record = [&] { return cursor.is_valid() && cursor.get_key() == key; };
    evidence::PlainFile& file = files_[waiting_file_count_];
    file.reset(get_key_inode(key));
    while (has_record() && file.try_add_payload(cursor.get_payload())) cursor.advance();
    if (uses_shortcuts_ && !has_record() && file.is_consistent(settings_) &&
        !lost_objects_.contains(file.get_inode())) {
      evidence::DataObject* last_object = file.find_last_object();
      if (last_object == nullptr || stats_.try_use_scanned_stat(file.get_inode(), *last_object))
        return resolve_plain_file(file);
      waiting_bytes_ += file.get_other_objects().size() * kBytesPerWaitingObject;
      ++waiting_file_count_;
      return;
    }
    expand_plain_file(file);
    for (; has_record(); cursor.advance()) {
      evidence::expand_payload(evidence_.inode, cursor.get_payload(), [&](evidence::Evidence&& record) {
        names_.forward_entry_evidence(evidence_.inode, record);
        add_record(std::move(record));
      });
    }
    finish_records();
    corrector_.correct_evidence(evidence_);
    apply_expired_purge(key);
    resolve_or_wait(evidence_);
  }

  // Another rank may have deleted an inode that only a journal has, and trimmed its own record of that. After
  // a journal loss, check_objects decides.
  void apply_expired_purge(uint64_t key) {
    const std::optional<evidence::JournalPrimary>& copy = evidence_.journal_primary;
    if (!settings_.incomplete_journal_ranks.empty() || !copy || evidence_.is_deleted ||
        !evidence_.stored_primaries.empty() || !evidence_.data_objects.empty() ||
        !evidence_.whiteouts.empty() || !evidence_.fragments.empty()) {
      return;
    }
    if (!expired_purges_) expired_purges_.emplace(context_, scan::kExpiredPurgesDataset);
    evidence_.is_deleted = scan::read_purge_seconds(*expired_purges_, key) >= copy->summary.birth_seconds &&
                           !authority_.is_complete_authority(copy->rank, {copy->parent, copy->name});
  }

  void add_record(evidence::Evidence&& record) {
    facts_.add_record(evidence_.inode, record);
    evidence_.add_record(std::move(record));
    span_builder_.collect_objects(evidence_);
  }

  void finish_records() {
    facts_.finish_inode(evidence_.inode);
    span_builder_.finish_inode(evidence_);
  }

  void expand_plain_file(const evidence::PlainFile& file) {
    evidence_.reset(file.get_inode());
    file.expand_records([&](evidence::Evidence&& record) { add_record(std::move(record)); });
  }

  // place_inodes decides, once all snapshot ids in use are known.
  bool may_be_invalid(cephfs::SnapId first) const {
    return emitter_.get_parameters().snapshot_history.exceeds_table(first);
  }

  void resolve_plain_file(evidence::PlainFile& file) {
    if (absl::c_any_of(file.get_other_objects(), is_whiteout) ||
        may_be_invalid(file.get_dentry().newest_snap_id + 1) || !file.is_intact()) {
      expand_plain_file(file);
      finish_records();
      return resolve_or_wait(evidence_);
    }
    record_inode_in_use(file.get_inode(), true);
    snapshots_.record_implied_id(file.get_dentry().newest_snap_id);
    ++intact_file_count_;
  }

  void resolve_or_wait(InodeEvidence& evidence) {
    separate_whiteouts(evidence);
    std::vector<size_t> needed_stats = rules::list_needed_stats(evidence, settings_);
    if (needed_stats.empty() && rules::needs_journal_authority(evidence, settings_)) {
      evidence.has_complete_journal = authority_.covers_inode(rules::resolve_inode(evidence, settings_));
      needed_stats = rules::list_needed_stats(evidence, settings_);
    }
    if (needed_stats.empty() && rules::needs_write_ceiling(evidence, settings_)) {
      const cephfs::Inode inode = corrector_.read_newest_inode(evidence);
      evidence.write_ceiling = rules::get_write_ceiling(inode);
      rules::attribute_mtime_to_backtrace(inode, evidence);
      needed_stats = rules::list_needed_stats(evidence, settings_);
    }
    if (needed_stats.empty() && rules::may_have_scrubbed_append(evidence, settings_) &&
        discarded_updates_.has_reset_leftovers()) {
      evidence.has_complete_journal = false;
      needed_stats = rules::list_needed_stats(evidence, settings_);
    }
    const auto read_stats = [&](std::span<evidence::DataObject> objects) {
      for (evidence::DataObject& object : objects) stats_.request_stat(evidence.inode, object);
      stats_.read_requested_stats();
    };
    if (span_builder_.try_refine_span(evidence, needed_stats, read_stats)) return resolve_or_wait(evidence);
    if (needed_stats.empty()) {
      object_writers_.store_writers(evidence, settings_);
      sequence_reader_.complete_evidence(evidence);
      return emit_resolution(evidence);
    }
    waiting_bytes_ += kBytesPerWaitingInode + evidence.data_objects.size() * kBytesPerWaitingObject;
    waiting_.push_back({std::move(evidence), std::move(needed_stats)});
    evidence = {};
  }

  void resolve_waiting_inodes() {
    const std::span files(files_.data(), std::exchange(waiting_file_count_, 0));
    std::vector<WaitingInode> inodes = std::exchange(waiting_, {});
    for (evidence::PlainFile& file : files) stats_.request_stat(file.get_inode(), *file.find_last_object());
    for (WaitingInode& waiting : inodes) {
      for (const size_t position : waiting.needed_stats)
        stats_.request_stat(waiting.evidence.inode, waiting.evidence.data_objects[position]);
    }
    stats_.read_requested_stats();
    for (evidence::PlainFile& file : files) {
      resolve_plain_file(file);
      file.reset(0);
    }
    for (WaitingInode& waiting : inodes) {
      resolve_or_wait(waiting.evidence);
    }
  }

  void finish_batch() {
    while (!waiting_.empty() || waiting_file_count_ > 0) resolve_waiting_inodes();
    waiting_bytes_ = 0;
    context_.add_counter(kFileCounter, std::exchange(intact_file_count_, 0));
    snapshots_.report_maxima();
    journal_traces_.flush_births();
    replay_checker_.check_writers();
    for (const auto& [rank, inode] : highest_inodes_)
      context_.raise_maximum(get_highest_inode_maximum(rank), inode);
  }

  void record_inode_in_use(InodeNumber inode, bool is_present) {
    if (used_blocks_.insert(inode >> kInodeBlockBits).second) {
      context_.get_output(kUsedInodeBlocksDataset).append_key(inode >> kInodeBlockBits);
    }
    InodeNumber& highest = highest_inodes_[cephfs::get_inode_rank(inode)];
    if (!is_present) return;
    highest = std::max(highest, inode);
    replay_checker_.check_inode_in_use(inode);
  }

  void emit_resolution(const InodeEvidence& evidence) {
    if (evidence.inode == cephfs::kGlobalSnapRealmInode) return;
    foreign_journals_.check_inode(evidence);
    if (const auto pool = rules::find_detached_pool(evidence, settings_))
      context_.add_counter(get_detached_pool_counter(*pool), 1);
    Resolution resolution = rules::resolve_inode(evidence, settings_);
    rules::restrict_growth_without_write([&] { return corrector_.read_newest_inode(evidence); }, resolution);
    discarded_updates_.restrict_access(evidence, resolution);
    rules::restrict_file_of_two_owners(
        evidence, settings_,
        [&](const evidence::Claim& link) {
          return link_finder_.is_removed_by_journal(link) || link_finder_.is_deleted_directory(link.parent);
        },
        resolution);
    if (const auto lost = lost_objects_.extract(evidence.inode)) {
      report_overwritten_object(lost.mapped(), resolution);
      report_lost_file_end(lost.mapped(), evidence, settings_, resolution);
    }
    journal_traces_.record_resolution(resolution);
    if (cephfs::is_regular_inode(evidence.inode))
      record_inode_in_use(evidence.inode, rules::is_allocated(evidence, resolution, settings_));
    snapshots_.resolve_snapshots(evidence, resolution);
    const bool may_reset_first = may_be_invalid(rules::find_highest_first(resolution));
    if (resolution.directory.layout ||
        (resolution.file_type == DT_REG &&
         resolution.file.layout != evidence::CompactLayout{settings_.data_pools.front()})) {
      context_.raise_maximum(kCustomLayoutMaximum, 1);
    }
    emit_incomplete_file(evidence, resolution, link_finder_, context_, emitter_);
    replay_checker_.check_dirfrags(evidence);
    if (settings_.incomplete_journal_ranks.empty() && rules::may_have_lost_entries(resolution))
      context_.get_output(kIncompleteDirectoriesDataset).append_key(get_inode_key(resolution.inode));
    if (evidence.is_parent || resolution.is_directory()) emit_row(resolution);
    if (uses_shortcuts_ && rules::is_intact_file(resolution) && !may_reset_first) {
      ++intact_file_count_;
      return;
    }
    if (!settings_.incomplete_journal_ranks.empty()) names_.emit_former_dentries(resolution);
    if (uses_shortcuts_ && resolution.presence == Presence::kAbsent && resolution.stored_links.empty() &&
        resolution.remote_links.empty() && !rules::may_affect_snapshots(evidence)) {
      return;
    }
    emitter_.emit_record(kResolutionsDataset, resolution.inode, resolution);
    names_.emit_names(resolution, evidence);
    if (may_reset_first || rules::place_inode(resolution, {}, false).changes_objects())
      context_.add_counter(kChangedInodeCounter, 1);
  }

  void emit_row(const Resolution& resolution) {
    const DirectoryRow row = make_directory_row(resolution);
    if (row.is_in_tree()) {
      emitter_.emit_linked_row(resolution.inode, row);
    } else {
      emitter_.emit_row(resolution.inode, row);
    }
    if (const int64_t min_size = emitter_.get_parameters().min_upper_subtree_size;
        min_size != 0 && estimate_subtree_size(resolution) >= min_size)
      emitter_.emit_record(kUpperRowsDataset, resolution.inode, row);
    if (absl::c_any_of(resolution.directory.fragments, [&](const evidence::FragmentSummary& fragment) {
          return !row.accepts_entries() || row.is_deleted ||
                 rules::has_misplaced_keys(resolution.directory, fragment);
        })) {
      names_.emit_name(resolution.inode, {"", rules::InspectFragments{}});
    }
  }

  engine::TaskContext& context_;
  Emitter emitter_;
  const evidence::Settings& settings_;
  const bool uses_shortcuts_ = are_shortcuts_enabled();
  SnapshotResolver snapshots_;
  SequenceReader sequence_reader_{context_};
  ObjectWriters object_writers_{context_};
  SupersededLinkFinder link_finder_{context_, settings_};
  JournalAuthority authority_{context_, settings_, [this](InodeNumber directory) {
                                return make_directory_row(link_finder_.resolve_directory(directory));
                              }};
  EvidenceCorrector corrector_{context_, emitter_, link_finder_};
  StatReader stats_{context_, emitter_.get_parameters(), object_writers_};
  NameEmitter names_{emitter_, corrector_};
  DiscardedUpdateRestrictor discarded_updates_{context_, settings_};
  JournalTraceRecorder journal_traces_{context_, settings_};
  ReplayChecker replay_checker_{context_, settings_.metadata_pool};
  ForeignJournalCheck foreign_journals_{context_, settings_};
  check::FactRecorder facts_{context_};
  ObjectSpanBuilder span_builder_{uses_shortcuts_ ? evidence::kMaxSingleObjectCount : SIZE_MAX};
  std::optional<engine::GroupReader<scan::ExpiredPurge>> expired_purges_;  // Opened on first use.
  InodeEvidence evidence_;
  std::map<InodeNumber, std::vector<LostObject>> lost_objects_;  // Of the inodes that are not yet resolved.
  // These, and the first waiting_file_count_ of files_, wait for the sizes of their last objects.
  std::vector<WaitingInode> waiting_;
  std::vector<evidence::PlainFile> files_{kMaxWaitingInodes};
  size_t waiting_file_count_ = 0;
  size_t waiting_bytes_ = 0;
  absl::flat_hash_set<uint64_t> used_blocks_;
  std::map<cephfs::Rank, InodeNumber> highest_inodes_;
  uint64_t intact_file_count_ = 0;
};

}  // namespace

void resolve_inodes(engine::TaskContext& context) { InodeResolver(context).resolve_range(); }

void renumber_inodes(engine::TaskContext& context) { InodeResolver(context).renumber_range(); }

}  // namespace nsrebuild::planner
