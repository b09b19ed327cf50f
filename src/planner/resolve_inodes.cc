#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_set.h>

#include "merge/file_data.h"
#include "merge/fragments.h"
#include "merge/resolve.h"
#include "planner/emitter.h"
#include "planner/stages.h"

namespace nsrebuild::planner {
namespace {

using merge::InodeEvidence;
using merge::Presence;
using merge::Resolution;

constexpr size_t kInodesPerCheckpoint = 16384;
constexpr size_t kMaxWaitingInodes = 1024;
constexpr size_t kBytesPerWaitingObject = 256;
constexpr size_t kBytesPerWaitingInode = 2048;

// The keys, descending, of the directories that must be resolved even if no evidence names them.
std::vector<uint64_t> list_system_directory_keys(const merge::Settings& settings, engine::KeyRange range) {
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
      : context_(context), emitter_(context), settings_(emitter_.get_settings()) {}

  void run() {
    const auto cursor = context_.open_bulk_cursor(merge::kEvidenceDataset);
    std::vector<uint64_t> system_keys = list_system_directory_keys(settings_, context_.get_range());
    InodeEvidence evidence;
    size_t batch_count = 0;
    while (cursor->is_valid() || !system_keys.empty()) {
      const bool is_system =
          !system_keys.empty() && (!cursor->is_valid() || system_keys.back() <= cursor->get_key());
      const uint64_t key = is_system ? system_keys.back() : cursor->get_key();
      if (is_system) system_keys.pop_back();
      if (++batch_count > kInodesPerCheckpoint || waiting_.size() == kMaxWaitingInodes ||
          waiting_bytes_ > context_.get_memory_budget()) {
        finish_batch();
        batch_count = 0;
        if (!context_.checkpoint(key)) return;
      }
      evidence.reset(get_key_inode(key));
      for (; cursor->is_valid() && cursor->get_key() == key; cursor->advance()) {
        auto record = deserialize<merge::Evidence>(cursor->get_payload());
        forward_entry_evidence(evidence.inode, record);
        evidence.add_record(std::move(record));
      }
      resolve_or_wait(evidence);
    }
    finish_batch();
  }

 private:
  struct WaitingInode {
    InodeEvidence evidence;
    std::vector<size_t> needed_stats;
  };

  // These records are about a directory's entries, of which there can be too many to collect.
  void forward_entry_evidence(InodeNumber directory, const merge::Evidence& record) {
    if (const auto* null_dentry = std::get_if<merge::JournalNull>(&record)) {
      emit_name(directory,
                {null_dentry->name, merge::JournalNull{"", null_dentry->version, null_dentry->rank}});
    } else if (const auto* snapshot = std::get_if<merge::JournalSnapshotDentry>(&record)) {
      emit_name(directory, {snapshot->name, *snapshot});
    } else if (const auto* corrupt = std::get_if<merge::CorruptEntry>(&record)) {
      emitter_.emit_entry_change(directory, merge::RemoveEntry{corrupt->frag, corrupt->omap_key});
      if (const auto key = cephfs::parse_dentry_key(corrupt->omap_key); key && key->is_head()) {
        emit_name(directory, {std::string(key->name), VacatedDentry{corrupt->frag, true}});
      }
    }
  }

  void emit_name(InodeNumber parent, const NameRecord& record) {
    emitter_.emit_record(kNamesDataset, parent, record);
  }

  void resolve_or_wait(InodeEvidence& evidence) {
    std::vector<size_t> needed_stats = merge::list_needed_stats(evidence, settings_);
    if (needed_stats.empty()) return resolve(evidence);
    waiting_bytes_ += kBytesPerWaitingInode + evidence.data_objects.size() * kBytesPerWaitingObject;
    waiting_.push_back({std::move(evidence), std::move(needed_stats)});
    evidence = {};
  }

  void read_needed_stats(std::vector<WaitingInode>& inodes) {
    std::vector<store::ReadRequest> requests;
    for (const WaitingInode& waiting : inodes) {
      for (const size_t position : waiting.needed_stats) {
        const merge::DataObject& object = waiting.evidence.data_objects[position];
        requests.push_back({.object = {object.pool, object.rados_namespace,
                                       cephfs::format_object_name(waiting.evidence.inode, object.index)},
                            .truncate_sequence = true});
      }
    }
    const std::vector<store::ReadResult> results = context_.get_store().read_batch(requests);
    auto result = results.begin();
    for (WaitingInode& waiting : inodes) {
      std::vector<merge::DataObject>& objects = waiting.evidence.data_objects;
      for (const size_t position : waiting.needed_stats) {
        objects[position].stat = {result->size, result->mtime_ns, result->truncate_sequence};
        if (!(result++)->exists) objects[position].pool = -1;  // A whiteout.
      }
      std::erase_if(objects, [](const merge::DataObject& object) { return object.pool == -1; });
    }
  }

  void finish_batch() {
    while (!waiting_.empty()) {
      std::vector<WaitingInode> inodes = std::exchange(waiting_, {});
      read_needed_stats(inodes);
      for (WaitingInode& waiting : inodes) resolve_or_wait(waiting.evidence);
    }
    waiting_bytes_ = 0;
    context_.add_counter(kFileCounter, std::exchange(intact_file_count_, 0));
    context_.raise_maximum(kNewestSnapIdMaximum, newest_snap_id_);
    for (const auto& [rank, inode] : highest_inodes_)
      context_.raise_maximum(get_highest_inode_maximum(rank), inode);
  }

  void record_numbers_in_use(const InodeEvidence& evidence, const Resolution& resolution) {
    const InodeNumber inode = evidence.inode;
    if (cephfs::is_regular_inode(inode)) {
      if (used_blocks_.insert(inode >> kInodeBlockBits).second) {
        context_.get_output(kUsedInodeBlocksDataset).append_payload(inode >> kInodeBlockBits, {});
      }
      InodeNumber& highest = highest_inodes_[cephfs::get_inode_rank(inode)];
      if (resolution.presence != Presence::kAbsent) highest = std::max(highest, inode);
    }
    for (const merge::FragmentSummary& fragment : evidence.fragments) {
      newest_snap_id_ = std::max(newest_snap_id_, std::min(fragment.newest_snap_id, merge::kSnapIdLimit));
    }
    if (!resolution.summary) return;
    newest_snap_id_ = std::max(newest_snap_id_, resolution.summary->newest_snap_id);
    if (!resolution.summary->directory) return;
    for (const cephfs::SnapInfo& snapshot : resolution.summary->directory->snapshots) {
      if (absl::c_none_of(evidence.table_snapshots,
                          [&](const auto& listed) { return listed.id == snapshot.id; })) {
        context_.add_counter(kUnlistedSnapshotCounter, 1);
      }
    }
  }

  void resolve(const InodeEvidence& evidence) {
    if (evidence.inode == cephfs::kGlobalSnapRealmInode) return;
    const Resolution resolution = merge::resolve_inode(evidence, settings_);
    record_numbers_in_use(evidence, resolution);
    if (evidence.is_parent || resolution.is_directory()) emit_row(resolution);
    if (merge::is_intact_file(resolution)) {
      ++intact_file_count_;
      return;
    }
    if (resolution.presence == Presence::kAbsent && resolution.stored_links.empty() &&
        evidence.table_snapshots.empty()) {
      return;
    }
    emitter_.emit_record(kResolutionsDataset, resolution.inode, resolution);
    emit_names(resolution);
    if (merge::place_inode(resolution, {}, false).changes_objects())
      context_.add_counter(kChangedInodeCounter, 1);
  }

  void emit_row(const Resolution& resolution) {
    const DirectoryRow row = make_directory_row(resolution);
    if (row.is_in_tree()) {
      emitter_.emit_linked_row(resolution.inode, row);
    } else {
      emitter_.emit_record(kDirectoryRowsDataset, resolution.inode, row);
    }
    if (absl::c_any_of(resolution.directory.fragments, [&](const merge::FragmentSummary& fragment) {
          return !row.accepts_entries() || row.is_deleted ||
                 merge::has_misplaced_keys(resolution.directory, fragment);
        })) {
      emit_name(resolution.inode, {"", InspectFragments{}});
    }
  }

  // A winning claim that is a stored dentry needs no record: settle_names reads it if the name is contested.
  void emit_names(const Resolution& resolution) {
    const bool is_linked = resolution.presence <= Presence::kJournalOnly && !resolution.lost_reason;
    absl::flat_hash_set<std::tuple<InodeNumber, uint64_t, std::string_view>> incumbents;
    const auto enter_claim = [&](const merge::Claim& claim, bool is_remote, bool is_journal_only) {
      if (claim.source == merge::Source::kDentry) {
        incumbents.emplace(claim.parent, claim.source_object, claim.name);
      } else {
        emitter_.emit_contender({resolution.inode, claim, is_remote, is_journal_only});
      }
    };
    if (is_linked && resolution.location->parent != 0) {
      enter_claim(*resolution.location, false, resolution.presence == Presence::kJournalOnly);
      if (merge::count_stored_links(resolution, *resolution.location, true) == 0) {
        emitter_.emit_record(kRequiredParentsDataset, resolution.location->parent,
                             ParentRequirement{resolution.presence == Presence::kJournalOnly});
      }
    }
    for (const merge::RemoteLink& link : resolution.remote_links) {
      enter_claim(link.claim, true, merge::count_stored_links(resolution, link.claim, false) == 0);
    }
    for (const merge::StoredLink& link : resolution.stored_links) {
      const merge::DentryAddress& address = link.address;
      if (address.parent != 0 && !incumbents.contains({address.parent, address.frag.value, address.name})) {
        emit_name(address.parent, {address.name, VacatedDentry{address.frag}});
      }
    }
  }

  engine::TaskContext& context_;
  Emitter emitter_;
  const merge::Settings& settings_;
  std::vector<WaitingInode> waiting_;  // For the sizes of their last objects.
  size_t waiting_bytes_ = 0;
  absl::flat_hash_set<uint64_t> used_blocks_;
  std::map<cephfs::Rank, InodeNumber> highest_inodes_;
  cephfs::SnapId newest_snap_id_ = 0;
  uint64_t intact_file_count_ = 0;
};

}  // namespace

void resolve_inodes(engine::TaskContext& context) { InodeResolver(context).run(); }

}  // namespace nsrebuild::planner
