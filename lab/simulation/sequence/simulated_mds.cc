#include "lab/simulation/sequence/simulated_mds.h"

#include <absl/algorithm/container.h>
#include <dirent.h>

#include <utility>

#include "cephfs/journal.h"
#include "lab/generator/metadata.h"
#include "lab/generator/system_objects.h"

namespace nsrebuild::lab {
namespace {

constexpr InodeNumber kJournalInode = cephfs::get_journal_inode(0);
// One directory in this many has two dirfrags.
constexpr InodeNumber kFragmentedDirectoryInterval = 5;

void write_metadata_object(MemoryStore& store, std::string name, std::string data) {
  store.write_object({.object = get_metadata_object(std::move(name)), .replace_data = std::move(data)});
}

void write_journal(MemoryStore& store, cephfs::Rank rank, const std::vector<cephfs::MetaBlob>& events,
                   uint64_t position) {
  std::vector payloads{cephfs::encode_journal_event({cephfs::ResetJournalEvent{}})};
  for (const cephfs::MetaBlob& event : events)
    payloads.push_back(cephfs::encode_journal_event({cephfs::UpdateEvent{.metablob = event}}));
  for (auto& [name, data] : cephfs::make_journal_objects(cephfs::get_journal_inode(rank),
                                                         kSequenceMetadataPool, payloads, position)) {
    write_metadata_object(store, name, std::move(data));
  }
  // After a reset journal, version 0 would show that the sessions were reset too.
  store.write_object({.object = get_metadata_object(cephfs::format_session_map_object_name(rank)),
                      .omap_header = cephfs::encode_session_map_header({.version = 1})});
}

}  // namespace

void create_filesystem(MemoryStore& store, uint32_t rank_count) {
  for (auto& [name, object] : build_system_objects(NamespaceTree({.rank_count = rank_count}))) {
    store.write_object({.object = get_metadata_object(name),
                        .replace_data = object.data,
                        .set_xattrs = object.xattrs,
                        .omap_header = object.omap_header,
                        .set_omap = {object.omap.begin(), object.omap.end()}});
  }
  for (cephfs::Rank rank = 0; rank < rank_count; ++rank)
    write_journal(store, rank, {}, cephfs::kJournalObjectSize);
  cephfs::InodeStore root = cephfs::make_root_inode(kSequenceDataPool, kGenerationTime);
  root.inode.layout = make_file_layout();
  set_directory_statistics({}, 0, root.inode);
  write_metadata_object(store, cephfs::format_base_inode_object_name(cephfs::kRootInode),
                        cephfs::encode_base_inode(root));
  store.write_object({.object = get_dirfrag_object({cephfs::kRootInode}),
                      .omap_header = cephfs::encode_fnode(make_empty_fnode())});
}

cephfs::InodeStore make_stored_inode(InodeNumber number, const ModelInode& values) {
  cephfs::InodeStore store{
      .inode = cephfs::make_inode(number, values.type | values.permissions.value(), kGenerationTime,
                                  S_ISDIR(values.type) ? cephfs::FileLayout{} : make_file_layout()),
      .symlink_target = values.symlink_target,
      .xattrs = values.xattrs};
  cephfs::Inode& inode = store.inode;
  inode.uid = values.uid.value();
  inode.gid = values.gid.value();
  inode.mtime = values.mtime.value_or(kGenerationTime);
  inode.size = values.symlink_target.size();
  inode.rstat.byte_count = inode.accounted_rstat.byte_count = static_cast<int64_t>(inode.size);
  return store;
}

SimulatedMds::SimulatedMds(MemoryStore& store) : store_(store), cache_(load_metadata(store)) {
  inode_table_ =
      cephfs::decode_inode_table(read_metadata_object(store, cephfs::format_inode_table_object_name(0)));
  journal_position_ =
      cephfs::decode_journal_header(read_metadata_object(store, cephfs::format_object_name(kJournalInode, 0)))
          .expire_position;
}

InodeNumber SimulatedMds::allocate_inode() {
  const InodeNumber inode = inode_table_.free_ranges.at(0).start;
  inode_table_.mark_used({inode, 1});
  ++inode_table_.version;
  return inode;
}

void SimulatedMds::apply_operation(const Operation& operation) {
  if (operation.kind == OperationKind::kCreate) {
    create_inode(operation);
  } else if (operation.kind == OperationKind::kLink) {
    set_dentry(operation.destination, cephfs::make_remote_dentry(operation.inode, DT_REG));
    update_inode(operation.inode, [](cephfs::InodeStore& store) { ++store.inode.nlink; });
  } else if (operation.kind == OperationKind::kUnlink) {
    unlink_name(operation.source);
  } else if (operation.kind == OperationKind::kRename) {
    if (cache_.find_dentry(operation.destination) != nullptr) unlink_name(operation.destination);
    move_dentry(operation.source, operation.destination);
  } else {
    update_inode(operation.inode, [&](cephfs::InodeStore& store) { modify_inode(operation, store); });
  }
  finish_event();
}

void SimulatedMds::create_inode(const Operation& operation) {
  cephfs::InodeStore store = make_stored_inode(operation.inode, operation.values);
  if (store.inode.is_directory()) {
    if (operation.inode % kFragmentedDirectoryInterval == 0) store.frag_tree.splits[{}] = 1;
    for (const cephfs::Frag frag : store.frag_tree.get_leaves()) {
      cache_.dirfrags[{operation.inode, frag}] = {};
      dirty_dirfrags_.insert({operation.inode, frag});
    }
  }
  set_dentry(operation.destination, cephfs::make_primary_dentry(store));
}

void SimulatedMds::unlink_name(const EntryName& entry) {
  const InodeNumber inode = cache_.find_dentry(entry)->get_inode_number();
  if (cache_.find_dentry(entry)->is_primary()) {
    move_dentry(entry, {cephfs::get_stray_inode(0, inode % cephfs::kStrayDirectoriesPerRank),
                        cephfs::format_stray_dentry_name(inode)});
  } else {
    set_dentry(entry, std::nullopt);
  }
  update_inode(inode, [](cephfs::InodeStore& store) { --store.inode.nlink; });
}

void SimulatedMds::move_dentry(const EntryName& source, const EntryName& destination) {
  set_dentry(destination, *cache_.find_dentry(source));
  set_dentry(source, std::nullopt);
}

void SimulatedMds::modify_inode(const Operation& operation, cephfs::InodeStore& store) {
  cephfs::Inode& inode = store.inode;
  const ModelInode& values = operation.values;
  if (operation.kind == OperationKind::kSetXattrs) {
    store.xattrs = values.xattrs;
    ++inode.xattr_version;
    return;
  }
  inode.mtime = values.mtime.value_or(inode.mtime);
  if (operation.kind == OperationKind::kSetAttributes) {
    inode.mode = values.type | values.permissions.value();
    inode.uid = values.uid.value();
    inode.gid = values.gid.value();
    ++inode.time_warp_seq;
    return;
  }
  const uint64_t old_size = inode.size;
  if (operation.kind == OperationKind::kWrite) {
    write_word(inode, operation.offset, operation.word);
    inode.size = std::max(old_size, operation.offset + kWordSize);
  } else {
    inode.size = operation.offset;
  }
  if (inode.size < old_size) {
    ++inode.truncate_seq;
    inode.truncate_size = inode.size;
    for (uint64_t index = inode.size / inode.layout.object_size; index * inode.layout.object_size < old_size;
         ++index)
      apply_truncation(inode, index);
  }
  inode.max_size_ever = std::max(inode.max_size_ever, inode.size);
  inode.rstat.byte_count = inode.accounted_rstat.byte_count = static_cast<int64_t>(inode.size);
}

void SimulatedMds::write_word(const cephfs::Inode& inode, uint64_t offset, uint64_t word) {
  const cephfs::ObjectPosition position = cephfs::map_file_offset(inode.layout, offset);
  const store::ObjectId object = get_file_object(inode.number, position.index);
  const bool was_truncated = inode.truncate_size != UINT64_MAX;
  if (was_truncated) apply_truncation(inode, position.index);
  store_.write_object(
      {.object = object,
       .write_data = {{position.offset, std::string(reinterpret_cast<const char*>(&word), kWordSize)}},
       .mtime_ns = uint64_t{inode.mtime.seconds} * 1'000'000'000});
  if (was_truncated) store_.set_truncate_sequence(object, inode.truncate_seq);
}

// What an OSD does when a request carries a truncate_seq that the object has not seen.
void SimulatedMds::apply_truncation(const cephfs::Inode& inode, uint64_t object_index) {
  const store::ObjectId object = get_file_object(inode.number, object_index);
  const store::ReadResult stored = store_.read_object({.object = object, .truncate_sequence = true});
  if (!stored.exists || stored.truncate_sequence >= inode.truncate_seq) return;
  const uint64_t length =
      inode.truncate_size - std::min(inode.truncate_size, object_index * inode.layout.object_size);
  if (length == 0 && object_index != 0) {
    store_.write_object({.object = object, .remove = true});
    return;
  }
  store_.write_object({.object = object, .truncate_size = std::min(length, stored.size), .mtime_ns = 0});
  store_.set_truncate_sequence(object, inode.truncate_seq);
}

void SimulatedMds::update_inode(InodeNumber inode, const InodeUpdate& update) {
  if (cephfs::is_base_inode(inode)) {
    update(cache_.base_inodes.at(inode));
    ++cache_.base_inodes.at(inode).inode.version;
    changed_base_inodes_.insert(inode);
    return;
  }
  const EntryName entry = cache_.primary_names.at(inode);
  cephfs::Dentry dentry = *cache_.find_dentry(entry);
  update(dentry.store);
  set_dentry(entry, std::move(dentry));
}

void SimulatedMds::set_dentry(const EntryName& entry, std::optional<cephfs::Dentry> dentry) {
  const cephfs::DirfragId id = cache_.locate_dirfrag(entry);
  StoredDirfrag& dirfrag = cache_.dirfrags.at(id);
  uint64_t& version = ++dirfrag.fnode.version;
  if (dentry && dentry->is_primary()) {
    cephfs::Inode& inode = dentry->store.inode;
    version = inode.version = std::max(version, inode.version + 1);
    if (std::exchange(cache_.primary_names[inode.number], entry) != entry) {
      inode.backtrace_version = version;
      dirty_backtraces_.insert(inode.number);
    }
  }
  dirfrag.dentries.erase(entry.name);
  if (dentry) dirfrag.dentries[entry.name] = std::move(*dentry);
  dirfrag.fnode = cache_.count_dentries(id);
  dirty_dirfrags_.insert(id);
  changed_versions_[entry] = version;
}

void SimulatedMds::propagate_statistics(InodeNumber directory) {
  update_inode(directory, [&](cephfs::InodeStore& store) { store = cache_.sum_fnodes(directory); });
  if (!cephfs::is_base_inode(directory)) propagate_statistics(cache_.primary_names.at(directory).directory);
}

size_t SimulatedMds::get_depth(InodeNumber inode) const {
  return cephfs::is_base_inode(inode) ? 0 : 1 + get_depth(cache_.primary_names.at(inode).directory);
}

void SimulatedMds::finish_event() {
  std::set<InodeNumber> directories;
  for (const auto& [entry, version] : changed_versions_) directories.insert(entry.directory);
  for (const InodeNumber directory : directories) propagate_statistics(directory);

  cephfs::MetaBlob& event = buffered_events_.emplace_back();
  for (const auto& [entry, version] : std::exchange(changed_versions_, {})) {
    const cephfs::DirfragId id = cache_.locate_dirfrag(entry);
    cephfs::Dirlump& lump = event.add_lump(id);
    lump.fnode = cache_.dirfrags.at(id).fnode;
    lump.state = cephfs::kDirlumpDirty;
    const cephfs::Dentry* dentry = cache_.find_dentry(entry);
    if (dentry == nullptr) {
      lump.null_bits.push_back({.name = entry.name, .version = version});
    } else if (dentry->is_primary()) {
      lump.full_bits.push_back({.name = entry.name, .version = version, .store = dentry->store});
      if (dirty_backtraces_.contains(dentry->get_inode_number()))
        lump.full_bits.back().state |= cephfs::kFullBitDirtyParent;
    } else {
      lump.remote_bits.push_back(
          {.name = entry.name, .version = version, .inode = dentry->remote_inode, .dentry_type = DT_REG});
    }
  }
  absl::c_stable_sort(event.lump_order, [&](cephfs::DirfragId first, cephfs::DirfragId second) {
    return get_depth(first.inode) < get_depth(second.inode);
  });
  for (const InodeNumber inode : std::exchange(changed_base_inodes_, {}))
    event.roots.push_back(
        {.version = cache_.get_inode(inode).inode.version, .store = cache_.get_inode(inode)});
}

void SimulatedMds::flush_journal() {
  for (cephfs::MetaBlob& event : std::exchange(buffered_events_, {}))
    stored_events_.push_back(std::move(event));
  write_journal(store_, 0, stored_events_, journal_position_);
}

void SimulatedMds::flush_dirfrag(cephfs::DirfragId dirfrag) {
  store::WriteRequest request{.object = get_dirfrag_object(dirfrag),
                              .clear_omap = true,
                              .omap_header = cephfs::encode_fnode(cache_.dirfrags.at(dirfrag).fnode)};
  for (const auto& [name, dentry] : cache_.dirfrags.at(dirfrag).dentries)
    request.set_omap[cephfs::format_dentry_key(name)] = cephfs::encode_dentry(dentry);
  store_.write_object(request);
  dirty_dirfrags_.erase(dirfrag);
}

void SimulatedMds::flush_backtrace(InodeNumber inode) {
  const cephfs::Inode& attributes = cache_.get_inode(inode).inode;
  const store::ObjectId object = get_backtrace_object(attributes);
  cephfs::Backtrace backtrace{.inode = inode, .pool = object.pool};
  for (InodeNumber child = inode; !cephfs::is_base_inode(child); child = backtrace.ancestors.back().parent) {
    const EntryName& entry = cache_.primary_names.at(child);
    backtrace.ancestors.push_back({entry.directory, entry.name, cache_.get_inode(child).inode.version});
  }
  store_.write_object({.object = object,
                       .set_xattrs = {{cephfs::kBacktraceXattr, cephfs::encode_backtrace(backtrace)},
                                      {cephfs::kLayoutXattr, cephfs::encode_layout(attributes.layout)}}});
  dirty_backtraces_.erase(inode);
}

void SimulatedMds::flush_cache() {
  while (!dirty_dirfrags_.empty()) flush_dirfrag(*dirty_dirfrags_.begin());
  while (!dirty_backtraces_.empty()) flush_backtrace(*dirty_backtraces_.begin());
  for (const auto& [inode, store] : cache_.base_inodes)
    write_metadata_object(store_, cephfs::format_base_inode_object_name(inode),
                          cephfs::encode_base_inode(store));
  write_metadata_object(store_, cephfs::format_inode_table_object_name(0),
                        cephfs::encode_inode_table(inode_table_));
  // The events of a simulation never fill one journal object.
  const uint64_t index = journal_position_ / cephfs::kJournalObjectSize;
  store_.write_object(
      {.object = get_metadata_object(cephfs::format_object_name(kJournalInode, index)), .remove = true});
  journal_position_ = (index + 1) * cephfs::kJournalObjectSize;
  buffered_events_.clear();
  stored_events_.clear();
  flush_journal();
}

void SimulatedMds::purge_strays() {
  std::set<InodeNumber> strays;
  for (const auto& [inode, entry] : cache_.primary_names) {
    if (cephfs::is_stray_directory(entry.directory) && cache_.get_inode(inode).inode.nlink == 0)
      strays.insert(inode);
  }
  for (const InodeNumber inode : strays) {
    set_dentry(cache_.primary_names.extract(inode).mapped(), std::nullopt);
    dirty_backtraces_.erase(inode);
  }
  finish_event();
  flush_cache();
  std::erase_if(cache_.dirfrags, [&](const auto& dirfrag) { return strays.contains(dirfrag.first.inode); });
  for (const store::PoolId pool : {kSequenceMetadataPool, kSequenceDataPool}) {
    for (const auto& [id, object] : dump_inode_objects(store_, pool)) {
      if (strays.contains(id.inode))
        store_.write_object(
            {.object = {pool, "", cephfs::format_object_name(id.inode, id.index)}, .remove = true});
    }
  }
}

}  // namespace nsrebuild::lab
