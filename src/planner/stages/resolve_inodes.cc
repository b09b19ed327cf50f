#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_set.h>

#include "base/shortcuts.h"
#include "cephfs/backtrace.h"
#include "check/facts.h"
#include "evidence/plain_file.h"
#include "planner/deleted_directories.h"
#include "planner/dirfrag_reader.h"
#include "planner/discarded_updates.h"
#include "planner/emitter.h"
#include "planner/journal_traces.h"
#include "planner/lost_objects.h"
#include "planner/object_spans.h"
#include "planner/object_writers.h"
#include "planner/renumbering.h"
#include "planner/replay_findings.h"
#include "planner/sequence_reader.h"
#include "planner/shared_numbers.h"
#include "planner/snapshots/snapshot_planner.h"
#include "planner/stages.h"
#include "planner/stages/classify_absent_objects.h"
#include "planner/stages/verify_claims.h"
#include "planner/superseded_links.h"
#include "rules/attributes.h"
#include "rules/files/detached_pools.h"
#include "rules/files/file_data.h"
#include "rules/files/file_layout.h"
#include "rules/files/open_file_mtime.h"
#include "rules/fragments.h"
#include "rules/location/inherited_dentries.h"
#include "rules/location/reused_numbers.h"
#include "rules/location/untrusted_backtraces.h"
#include "rules/resolve.h"
#include "rules/snapshots/snapshot_resolution.h"
#include "scan/manifest.h"

namespace nsrebuild::planner {
namespace {

using evidence::InodeEvidence;
using rules::Presence;
using rules::Resolution;

constexpr size_t kInodesPerCheckpoint = 16384;
constexpr size_t kMaxWaitingInodes = 1024;
constexpr size_t kMaxStatsPerRead = 2048;  // Each takes about 3 KiB until its batch ends.
constexpr size_t kBytesPerWaitingObject = 256;
constexpr size_t kBytesPerWaitingInode = 2048;

store::ObjectId get_object_id(InodeNumber inode, const evidence::DataObject& object) {
  return {object.pool, object.rados_namespace, cephfs::format_object_name(inode, object.index)};
}

// A deep scrub replaces the last writer, but an MDS raises the mtime only together with a backtrace.
uint64_t infer_writer_id(const store::ReadResult& object) {
  constexpr uint64_t kUnknownClientId = UINT64_MAX;
  return object.is_writer_unknown && !object.xattrs.contains(cephfs::kBacktraceXattr) ? kUnknownClientId
                                                                                      : object.writer_id;
}

void separate_whiteouts(InodeEvidence& evidence) {
  absl::c_copy_if(evidence.data_objects, std::back_inserter(evidence.whiteouts), is_whiteout);
  std::erase_if(evidence.data_objects, is_whiteout);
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
    engine::GroupReader<LostObject> lost_objects(context_, kLostObjectsDataset);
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
      auto displaced = deserialize<rules::DisplacedInode>(cursor->get_payload());
      const InodeNumber new_number =
          former_number ^ emitter_.get_parameters().renumbering_masks.at(displaced.index);
      if (displaced.is_directory)
        emit_name(former_number, {"", Renumbering{new_number, displaced.later_directory, displaced.index}});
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
      if (last_object == nullptr || try_use_scanned_stat(file.get_inode(), *last_object))
        return resolve_plain_file(file);
      waiting_bytes_ += file.get_other_objects().size() * kBytesPerWaitingObject;
      ++waiting_file_count_;
      return;
    }
    expand_plain_file(file);
    for (; has_record(); cursor.advance()) {
      evidence::expand_payload(evidence_.inode, cursor.get_payload(), [&](evidence::Evidence&& record) {
        forward_entry_evidence(evidence_.inode, record);
        add_record(std::move(record));
      });
    }
    finish_records();
    for (evidence::StoredPrimary& stored : evidence_.stored_primaries) {
      for (const rules::DentrySource& copy : rules::list_overruled_copies(stored, evidence_)) {
        rules::correct_damaged_version(read_source(evidence_, {stored.address}).store.inode,
                                       read_source(evidence_, copy).store.inode, stored, evidence_);
      }
    }
    inherit_stored_time_warp_ctime();
    evidence_.discard_earlier_deletion();
    rules::adopt_inherited_dentries(evidence_);
    read_snapshot_inode_versions(evidence_, settings_, context_.get_store());
    rules::discard_untrusted_backtraces(
        evidence_, settings_, [this] { return read_newest_inode(evidence_).old_pools; },
        [this](const evidence::OwnBacktrace& backtrace) { return link_finder_.is_superseded(backtrace); });
    for (const rules::DisplacedInode& displaced : rules::split_reused_number(evidence_, settings_)) {
      emitter_.emit_record(kDisplacedInodesDataset, evidence_.inode, displaced);
      context_.raise_maximum(kDisplacedInodeMaximum, displaced.index + 1);
    }
    discard_untrusted_ancestor_claims(evidence_, settings_, context_.get_store());
    mark_implausible_backtraces(evidence_, settings_, context_.get_store());
    if (const std::optional<rules::DentrySource> source =
            rules::find_old_inode_source(evidence_, settings_)) {
      rules::adopt_old_inodes(read_source(evidence_, *source), evidence_);
    }
    resolve_or_wait(evidence_);
  }

  cephfs::Dentry read_source(const InodeEvidence& evidence, const rules::DentrySource& source) {
    return read_dentry_source(context_.get_store(), settings_.metadata_pool, evidence.inode, source);
  }

  cephfs::Inode read_newest_inode(const InodeEvidence& evidence) {
    return read_source(evidence, rules::get_attribute_source(evidence)).store.inode;
  }

  void inherit_stored_time_warp_ctime() {
    std::optional<evidence::JournalPrimary>& newest = evidence_.journal_primary;
    if (!newest || !evidence::has_explicit_mtime(newest->summary)) return;
    for (const evidence::StoredPrimary& stored : evidence_.stored_primaries)
      evidence::inherit_time_warp_ctime(read_source(evidence_, {stored.address}).store.inode, stored.summary,
                                        *newest);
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

  // These records are about a directory's entries, of which there can be too many to collect.
  void forward_entry_evidence(InodeNumber directory, const evidence::Evidence& record) {
    if (const auto* null_dentry = std::get_if<evidence::JournalNull>(&record)) {
      evidence::JournalNull unnamed = *null_dentry;
      unnamed.name.clear();
      emit_name(directory, {null_dentry->name, std::move(unnamed)});
    } else if (const auto* snapshot = std::get_if<evidence::JournalSnapshotDentry>(&record)) {
      emit_name(directory, {snapshot->name, *snapshot});
    } else if (const auto* corrupt = std::get_if<evidence::CorruptEntry>(&record)) {
      emitter_.emit_entry_change(directory, rules::RemoveEntry{corrupt->frag, corrupt->omap_key});
      if (const auto key = cephfs::parse_dentry_key(corrupt->omap_key); key && key->is_head()) {
        emit_name(directory, {std::string(key->name), ObsoleteDentry{corrupt->frag, true}});
      }
    }
  }

  void emit_name(InodeNumber parent, const NameRecord& record) {
    emitter_.emit_record(kNamesDataset, parent, record);
  }

  void resolve_or_wait(InodeEvidence& evidence) {
    separate_whiteouts(evidence);
    std::vector<size_t> needed_stats = rules::list_needed_stats(evidence, settings_);
    if (needed_stats.empty() && rules::needs_write_ceiling(evidence, settings_)) {
      evidence.write_ceiling = rules::get_write_ceiling(read_newest_inode(evidence));
      needed_stats = rules::list_needed_stats(evidence, settings_);
    }
    const auto read_stats = [&](std::span<evidence::DataObject> objects) {
      for (evidence::DataObject& object : objects) request_stat(evidence.inode, object);
      read_requested_stats();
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

  // The plan depends on this version of a later data object, so any other one makes the job stale.
  void record_read_version(InodeNumber inode, const evidence::DataObject& object, uint64_t version) {
    if (object.index == 0 || !settings_.pool_snapshots.may_have_clones) return;
    scan::append_read_version(context_.get_output(scan::kReadVersionsDataset), get_object_id(inode, object),
                              {inode, object.index}, version);
  }

  // Has the effects of a read, so that no result depends on the scan path.
  bool try_use_scanned_stat(InodeNumber inode, evidence::DataObject& object) {
    if (!object.scanned_stat || !uses_shortcuts_) return false;
    const auto [size, mtime_ns, truncate_sequence, version, is_absent] = *object.scanned_stat;
    object.stat = {is_absent ? kWhiteoutSize : size, mtime_ns, truncate_sequence};
    if (!is_absent) record_read_version(inode, object, version);
    return true;
  }

  void request_stat(InodeNumber inode, evidence::DataObject& object) {
    if (try_use_scanned_stat(inode, object)) return;
    store::ReadRequest& request = stat_requests_.emplace_back();
    request.object = get_object_id(inode, object);
    request.truncate_sequence = true;
    request.xattrs = rules::can_hold_backtrace(object);
    requested_objects_.push_back({inode, &object});
    if (stat_requests_.size() == kMaxStatsPerRead) read_requested_stats();
  }

  // Sets the size of each whiteout to kWhiteoutSize.
  void read_requested_stats() {
    if (stat_requests_.empty()) return;
    const std::vector<store::ReadResult> results = context_.get_store().read_batch(stat_requests_);
    const uint64_t failure_id = emitter_.get_parameters().last_failure_id;
    for (size_t index = 0; index < results.size(); ++index) {
      const store::ReadResult& result = results[index];
      evidence::DataObject& object = *requested_objects_[index].object;
      object.stat = {result.size, result.mtime_ns, result.truncate_sequence, infer_writer_id(result),
                     failure_id != 0 && result.write_epoch >= failure_id};
      if (result.exists) {
        record_read_version(requested_objects_[index].inode, object, result.version);
      } else {
        object.stat->size = kWhiteoutSize;
      }
    }
    object_writers_.restore_writers(requested_objects_);
    stat_requests_.clear();
    requested_objects_.clear();
  }

  void resolve_waiting_inodes() {
    const std::span files(files_.data(), std::exchange(waiting_file_count_, 0));
    std::vector<WaitingInode> inodes = std::exchange(waiting_, {});
    for (evidence::PlainFile& file : files) request_stat(file.get_inode(), *file.find_last_object());
    for (WaitingInode& waiting : inodes) {
      for (const size_t position : waiting.needed_stats)
        request_stat(waiting.evidence.inode, waiting.evidence.data_objects[position]);
    }
    read_requested_stats();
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
    for (const auto& [rank, inode] : highest_inodes_)
      context_.raise_maximum(get_highest_inode_maximum(rank), inode);
  }

  void record_inode_in_use(InodeNumber inode, bool is_present) {
    if (used_blocks_.insert(inode >> kInodeBlockBits).second) {
      context_.get_output(kUsedInodeBlocksDataset).append_payload(inode >> kInodeBlockBits, {});
    }
    InodeNumber& highest = highest_inodes_[cephfs::get_inode_rank(inode)];
    if (is_present) highest = std::max(highest, inode);
  }

  // Data objects alone do not show that a rank outside the job has existed: any client can create them.
  bool is_allocated(const InodeEvidence& evidence, const Resolution& resolution) const {
    return resolution.presence != Presence::kAbsent &&
           (absl::c_binary_search(settings_.ranks, cephfs::get_inode_rank(evidence.inode)) ||
            resolution.summary || !evidence.fragments.empty() ||
            absl::c_any_of(evidence.backtraces, [&](const evidence::OwnBacktrace& backtrace) {
              return backtrace.object_pool == settings_.data_pools.front();
            }));
  }

  void emit_resolution(const InodeEvidence& evidence) {
    if (evidence.inode == cephfs::kGlobalSnapRealmInode) return;
    if (const auto pool = rules::find_detached_pool(evidence, settings_))
      context_.add_counter(get_detached_pool_counter(*pool), 1);
    Resolution resolution = rules::resolve_inode(evidence, settings_);
    discarded_updates_.restrict_access(evidence, resolution);
    if (const auto lost = lost_objects_.extract(evidence.inode))
      report_lost_file_end(lost.mapped(), evidence, settings_, resolution);
    journal_traces_.record_resolution(resolution);
    if (cephfs::is_regular_inode(evidence.inode))
      record_inode_in_use(evidence.inode, is_allocated(evidence, resolution));
    snapshots_.resolve_snapshots(evidence, resolution);
    const bool may_reset_first = may_be_invalid(rules::find_highest_first(resolution));
    if (resolution.directory.layout ||
        (resolution.file_type == DT_REG &&
         resolution.file.layout != evidence::CompactLayout{settings_.data_pools.front()})) {
      context_.raise_maximum(kCustomLayoutMaximum, 1);
    }
    emit_incomplete_file(evidence, resolution, link_finder_, context_, emitter_);
    // After a journal loss, the verdict needs no such note, and each rename in flight would cost lookups.
    if (settings_.incomplete_journal_ranks.empty())
      note_removed_duplicates(resolution, link_finder_, emitter_);
    if (settings_.incomplete_journal_ranks.empty() && rules::may_have_lost_entries(resolution))
      context_.get_output(kIncompleteDirectoriesDataset).append_payload(get_inode_key(resolution.inode), {});
    if (evidence.is_parent || resolution.is_directory()) emit_row(resolution);
    if (uses_shortcuts_ && rules::is_intact_file(resolution) && !may_reset_first) {
      ++intact_file_count_;
      return;
    }
    if (!settings_.incomplete_journal_ranks.empty()) emit_former_dentries(resolution);
    if (uses_shortcuts_ && resolution.presence == Presence::kAbsent && resolution.stored_links.empty() &&
        resolution.remote_links.empty() && !rules::may_affect_snapshots(evidence)) {
      return;
    }
    emitter_.emit_record(kResolutionsDataset, resolution.inode, resolution);
    emit_names(resolution, evidence);
    emit_unconfirmed_backtrace(resolution, evidence);
    emit_mtimes_before_renames(resolution, evidence);
    if (may_reset_first || rules::place_inode(resolution, {}, false).changes_objects())
      context_.add_counter(kChangedInodeCounter, 1);
  }

  void emit_former_dentries(const Resolution& resolution) {
    const std::optional<evidence::Claim>& location = resolution.location;
    for (const evidence::Claim& claim : resolution.claims) {
      if (location && claim.source <= evidence::Source::kDentry && claim.parent != 0 &&
          (claim.parent != location->parent || claim.name != location->name)) {
        emit_name(claim.parent, {claim.name, FormerDentry{claim.version}});
      }
    }
  }

  // The objects may be those of another file with the same number, whose dentry is lost.
  void emit_unconfirmed_backtrace(const Resolution& resolution, const InodeEvidence& evidence) {
    const rules::BacktraceState& backtrace = resolution.backtrace;
    if (resolution.file_type != DT_REG || !resolution.summary || resolution.file.size == 0 ||
        resolution.lost_reason ||
        (!cephfs::is_regular_inode(backtrace.parent) && backtrace.parent != cephfs::kRootInode) ||
        evidence.reuse || evidence.has_pending_backtrace || !evidence.peer_renames.empty()) {
      return;
    }
    const auto is_in_parent = [&](const auto& record) { return record.parent == backtrace.parent; };
    if (absl::c_any_of(resolution.claims,
                       [&](const evidence::Claim& claim) {
                         return claim.source <= evidence::Source::kDentry && is_in_parent(claim);
                       }) ||
        absl::c_any_of(resolution.stored_links,
                       [&](const rules::StoredLink& link) { return is_in_parent(link.address); }) ||
        absl::c_any_of(evidence.snapshot_references, is_in_parent)) {
      return;
    }
    emit_name(backtrace.parent,
              {backtrace.name,
               UnconfirmedBacktrace{resolution.inode, resolution.summary->uid, gains_data(resolution)}});
  }

  // A stamp precedes the destination's previous mtime only if two clocks differ.
  void emit_mtimes_before_renames(const Resolution& resolution, const InodeEvidence& evidence) {
    for (const evidence::PeerRename& rename : evidence.peer_renames) {
      const auto has_stamp = [&](const auto& link) { return link.rename_stamp == rename.stamp; };
      if (rename.stamp < rename.destination_mtime &&
          (has_stamp(resolution) || absl::c_any_of(resolution.remote_links, has_stamp)))
        emit_name(rename.parent, {rename.name, MtimeBeforeRename{rename.destination_mtime}});
    }
  }

  void emit_row(const Resolution& resolution) {
    const DirectoryRow row = make_directory_row(resolution);
    if (row.is_in_tree()) {
      emitter_.emit_linked_row(resolution.inode, row);
    } else {
      emitter_.emit_record(plan::kDirectoryRowsDataset, resolution.inode, row);
    }
    if (absl::c_any_of(resolution.directory.fragments, [&](const evidence::FragmentSummary& fragment) {
          return !row.accepts_entries() || row.is_deleted ||
                 rules::has_misplaced_keys(resolution.directory, fragment);
        })) {
      emit_name(resolution.inode, {"", InspectFragments{}});
    }
  }

  // nlink counts a link that a peer has renamed. It is still at that destination unless the inode's ctime is
  // later: a further rename sets the ctime.
  bool is_current_peer_link(const rules::RemoteLink& link, const InodeEvidence& evidence) {
    return link.rename_stamp && read_newest_inode(evidence).ctime <= *link.rename_stamp;
  }

  // A winning claim that is a stored dentry needs no record: resolve_name_conflicts reads it if the name has
  // a conflict. That of a renumbered inode does, since the dentry has the former number.
  void emit_names(const Resolution& resolution, const InodeEvidence& evidence) {
    const bool is_linked = resolution.presence <= Presence::kJournalOnly && !resolution.lost_reason;
    absl::flat_hash_set<std::tuple<InodeNumber, uint64_t, std::string>> stored_candidates;
    const auto enter_claim = [&](rules::Candidate candidate) {
      const evidence::Claim& claim = candidate.claim;
      if (claim.source == evidence::Source::kDentry && evidence.is_renumbered()) {
        emitter_.emit_candidate({.inode = resolution.inode,
                                 .claim = claim,
                                 .dentry = evidence::StoredPrimary{{}, *resolution.summary}});
      } else if (claim.source == evidence::Source::kDentry) {
        stored_candidates.emplace(claim.parent, claim.source_object, claim.name);
      } else {
        emitter_.emit_candidate(std::move(candidate));
      }
    };
    if (is_linked && resolution.location->parent != 0) {
      enter_claim({.inode = resolution.inode,
                   .claim = *resolution.location,
                   .is_journal_only = resolution.presence == Presence::kJournalOnly,
                   .absence_proof = resolution.absence_proof,
                   .rename_stamp = resolution.rename_stamp,
                   .file_count = count_recursive_files(resolution)});
      if (rules::count_stored_links(resolution, *resolution.location, true) == 0) {
        emitter_.emit_record(kRequiredParentsDataset, resolution.location->parent,
                             ParentRequirement{resolution.presence == Presence::kJournalOnly});
      }
    }
    for (const rules::RemoteLink& link : resolution.remote_links) {
      const bool is_journal_only = rules::count_stored_links(resolution, link.claim, false) == 0;
      enter_claim({.inode = resolution.inode,
                   .claim = link.claim,
                   .is_remote = true,
                   .is_journal_only = is_journal_only,
                   .rename_stamp = link.rename_stamp});
      if (is_journal_only) {
        emitter_.emit_record(kRequiredParentsDataset, link.claim.parent,
                             ParentRequirement{.is_journal_only = true,
                                               .is_hard_link = !is_current_peer_link(link, evidence)});
      }
    }
    for (const rules::StoredLink& link : resolution.stored_links) {
      const evidence::DentryAddress& address = link.address;
      if (address.parent != 0 &&
          !stored_candidates.contains({address.parent, address.frag.value, address.name})) {
        emit_name(address.parent, {address.name, ObsoleteDentry{address.frag, false, resolution.inode}});
      }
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
  DiscardedUpdateRestrictor discarded_updates_{context_, settings_};
  JournalTraceRecorder journal_traces_{context_, settings_};
  check::FactRecorder facts_{context_};
  ObjectSpanBuilder span_builder_{uses_shortcuts_ ? evidence::kMaxSingleObjectCount : SIZE_MAX};
  InodeEvidence evidence_;
  // These, and the first waiting_file_count_ of files_, wait for the sizes of their last objects.
  std::map<InodeNumber, std::vector<LostObject>> lost_objects_;  // Of the inodes that are not yet resolved.
  std::vector<WaitingInode> waiting_;
  std::vector<evidence::PlainFile> files_{kMaxWaitingInodes};
  size_t waiting_file_count_ = 0;
  std::vector<store::ReadRequest> stat_requests_;
  std::vector<InodeObject> requested_objects_;
  size_t waiting_bytes_ = 0;
  absl::flat_hash_set<uint64_t> used_blocks_;
  std::map<cephfs::Rank, InodeNumber> highest_inodes_;
  uint64_t intact_file_count_ = 0;
};

}  // namespace

void resolve_inodes(engine::TaskContext& context) { InodeResolver(context).resolve_range(); }

void renumber_inodes(engine::TaskContext& context) { InodeResolver(context).renumber_range(); }

}  // namespace nsrebuild::planner
