#include "check/facts.h"

#include <absl/algorithm/container.h>
#include <dirent.h>

#include <tuple>
#include <utility>

namespace nsrebuild::check {

using evidence::get_inode_key;
using evidence::InodeSummary;

struct FactRecorder::Collector {
  engine::TaskContext& context;
  InodeNumber inode;
  InodeState& state;

  void emit_dentry(InodeNumber parent, const DentryFact& dentry) const {
    if (parent != 0) context.get_output(kDentryFactsDataset).append_record(get_inode_key(parent), dentry);
  }

  void emit_encoded_dentry(InodeNumber parent, const std::string& name, SnapId last, uint64_t version,
                           const cephfs::Dentry& dentry) const {
    emit_dentry(parent,
                {name, DentryFact::kJournaled, dentry.get_inode_number(), {dentry.first, last}, version});
  }

  void add_snap_id(SnapId id) const {
    if (!absl::c_binary_search(state.facts.own_snap_ids, id))
      evidence::insert_snap_ids(state.facts.own_snap_ids, {&id, 1});
  }

  void add_summary(const InodeSummary& summary) const {
    state.has_recorded_data |= summary.file_type == DT_REG && summary.size > 0;
    state.birth_seconds = std::max(state.birth_seconds, summary.birth_seconds);
    if (!summary.directory) return;
    state.is_directory = true;
    for (const cephfs::SnapInfo& snapshot : summary.directory->snapshots) add_snap_id(snapshot.id);
  }

  void operator()(const evidence::StoredPrimary& record) const {
    const InodeSummary& summary = record.summary;
    add_summary(summary);
    if (summary.file_type == DT_REG) state.file.dentry = record;
    state.facts.links.push_back(
        {record.address.parent, record.address.name, {summary.first}, summary.version});
    state.facts.is_root_only |=
        summary.uid == 0 &&
        (!summary.directory || (summary.directory->ownership.permissions & (S_IRWXG | S_IRWXO)) == 0);
  }
  void operator()(const evidence::JournalPrimary& record) const {
    add_summary(record.summary);
    state.file.has_pending_backtrace |= record.has_pending_backtrace;
    const LinkFact link{record.parent,          record.name, {record.summary.first},
                        record.summary.version, false,       false};
    LinkFact& newest = state.journaled_primaries.try_emplace({link.parent, link.name}, link).first->second;
    if (std::tie(link.version, link.range) > std::tie(newest.version, newest.range)) newest = link;
  }
  void operator()(const evidence::StoredRemote& record) const {
    state.facts.links.push_back({record.address.parent, record.address.name, {record.first}, 0, true});
  }
  void operator()(const evidence::JournalRemote& record) const {
    emit_dentry(record.parent, {record.name, DentryFact::kJournaled, inode, {record.first}, record.version});
  }
  // The record of a hard link's rename has its `first` in `version`, and no version of the destination.
  void operator()(const evidence::PeerRename& record) const {
    if (record.remote_type != 0 && !record.is_rolled_back)
      emit_dentry(record.parent, {record.name, DentryFact::kJournaled, inode, {record.version}});
  }
  void operator()(const evidence::JournalNull& record) const {
    const auto origin = record.is_replacement ? DentryFact::kJournaledUpdate : DentryFact::kJournaledNull;
    emit_dentry(inode, {record.name, origin, 0, {record.first}, record.version});
  }
  void operator()(const evidence::JournalSnapshotDentry& record) const {
    emit_encoded_dentry(inode, record.name, record.last, record.version,
                        cephfs::decode_dentry(record.encoded_dentry));
  }
  void operator()(const evidence::InheritedDentry& record) const {
    state.file.is_known_to_earlier_job = true;
    if (record.encoded_dentry.empty()) return;
    const cephfs::Dentry dentry = cephfs::decode_dentry(record.encoded_dentry);
    emit_encoded_dentry(record.parent, record.name, cephfs::kHeadSnapId, record.version, dentry);
    if (dentry.is_primary())
      state.facts.links.push_back({record.parent, record.name, {dentry.first}, record.version, false, false});
  }
  void operator()(const evidence::SnapshotReference& record) const {
    state.is_directory |= record.remote_type == DT_DIR;
    state.facts.links.push_back({record.parent, record.name, record.range, 0,
                                 record.remote_type != 0 && record.remote_type != DT_DIR});
  }
  void operator()(const evidence::DataObject& record) const {
    state.facts.has_objects = true;
    state.has_first_object_data |= record.index == 0 && record.stat && record.stat->size > 0;
    if (state.has_first_object_data) return;
    if (record.index == 0) return state.file.first_objects.emplace_back(record).scanned_stat.reset();
    state.later_objects[{record.pool, record.rados_namespace}].add_index(record.index);
  }
  void operator()(const evidence::OwnBacktrace& record) const {
    state.file.is_known_to_earlier_job |= record.has_loss_marker;
  }
  void operator()(const evidence::Whiteout& record) const {
    state.facts.has_objects = true;
    state.file.whiteouts.push_back(record);
  }
  void operator()(const evidence::FragmentSummary&) const { state.facts.has_objects = true; }
  void operator()(const evidence::Deletion& record) const {
    if (record.is_abandoned) return;
    const uint32_t seconds = record.queued_seconds != 0 ? record.queued_seconds : UINT32_MAX;
    state.deletion_seconds = std::max(state.deletion_seconds.value_or(0), seconds);
    if (record.purge_context) state.facts.purge_context = record.purge_context;
  }
  void operator()(const evidence::TableSnapshot& record) const { add_snap_id(record.snapshot.id); }
  void operator()(const evidence::JournalSnapshot& record) const { add_snap_id(record.id); }
  template <class Record>
  void operator()(const Record&) const {}
};

void FactRecorder::add_record(InodeNumber inode, const evidence::Evidence& record) {
  std::visit(Collector{context_, inode, state_}, record);
}

void FactRecorder::finish_inode(InodeNumber inode) {
  InodeFacts& facts = state_.facts;
  for (auto& [location, link] : state_.journaled_primaries) {
    Collector{context_, inode, state_}.emit_dentry(
        link.parent, {link.name, DentryFact::kJournaled, inode, link.range, link.version});
    facts.links.push_back(std::move(link));
  }
  facts.is_deleted = state_.deletion_seconds && *state_.deletion_seconds >= state_.birth_seconds;
  if (!facts.is_deleted) facts.purge_context.reset();
  const bool has_one_location = absl::c_all_of(facts.links, [&](const LinkFact& link) {
    return link.parent == facts.links.front().parent && link.name == facts.links.front().name;
  });
  const bool is_ordinary_file = !state_.is_directory && facts.own_snap_ids.empty() && has_one_location &&
                                facts.has_objects && !facts.is_deleted &&
                                absl::c_count_if(facts.links, std::mem_fn(&LinkFact::is_stored)) <= 1;
  if (!is_ordinary_file) context_.get_output(kInodeFactsDataset).append_record(get_inode_key(inode), facts);

  if (state_.has_recorded_data && !state_.has_first_object_data) {
    for (const auto& [location, bitmap] : state_.later_objects)
      state_.file.later_objects[location] = bitmap.list_ranges();
    context_.get_output(kDatalessFilesDataset).append_record(get_inode_key(inode), state_.file);
  }
  state_ = {};
}

}  // namespace nsrebuild::check
