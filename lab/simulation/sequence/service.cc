#include "lab/simulation/sequence/service.h"

#include <spdlog/spdlog.h>

#include "lab/simulation/sequence/operation_generator.h"

namespace nsrebuild::lab {
namespace {

constexpr char kDamagedBytes[] = "damaged";

// What the dirfrags and the journal still hold. Only renames are missing from the journal, so if any copy of
// an inode survives, its latest attributes do.
struct SurvivingMetadata {
  std::map<InodeNumber, std::pair<uint64_t, InodeNumber>> inodes;  // The newest version, and its directory.
  std::set<std::pair<EntryName, InodeNumber>> hard_links;

  void add_dentry(const EntryName& entry, const cephfs::Dentry& dentry) {
    if (dentry.is_primary()) {
      auto& newest = inodes[dentry.get_inode_number()];
      newest = std::max(newest, std::pair(dentry.store.inode.version, entry.directory));
    }
    if (dentry.is_remote()) hard_links.emplace(entry, dentry.get_inode_number());
  }
};

SurvivingMetadata find_surviving_metadata(const MemoryStore& store,
                                          const std::vector<cephfs::MetaBlob>& events) {
  SurvivingMetadata surviving;
  for (const auto& [id, object] : dump_inode_objects(store, kSequenceMetadataPool)) {
    for (const auto& [key, value] : object.omap) {
      const EntryName entry{id.inode, std::string(cephfs::parse_dentry_key(key).value().name)};
      if (value != kDamagedBytes) surviving.add_dentry(entry, cephfs::decode_dentry(value));
    }
  }
  for (const cephfs::MetaBlob& event : events) {
    for (const auto& [id, lump] : event.lumps) {
      for (const auto& bit : lump.full_bits)
        surviving.add_dentry({id.inode, bit.name}, cephfs::make_dentry(bit));
      for (const auto& bit : lump.remote_bits)
        surviving.add_dentry({id.inode, bit.name}, cephfs::make_dentry(bit));
    }
  }
  return surviving;
}

// Without the `symlink` xattr, a symlink's object equals that of an empty file. A trailing hole has no
// object.
void forget_attributes(MemoryStore& store, const cephfs::Inode& stored, ModelInode& inode) {
  spdlog::info("damage: the attributes of inode {:#x} are lost", stored.number);
  const LostValues lost_values{inode.type, inode.xattrs, inode.symlink_target};
  inode = {.type = inode.type,
           .symlink_target = inode.symlink_target,
           .words = inode.words,
           .entries = inode.entries};
  const auto xattrs = store.read_object({.object = get_backtrace_object(stored), .xattrs = true}).xattrs;
  if (S_ISLNK(inode.type) && !xattrs.contains(cephfs::kSymlinkXattr)) inode = {.type = S_IFREG};
  inode.lost_values = lost_values;
  for (const auto& [id, object] : dump_inode_objects(store, kSequenceDataPool)) {
    if (id.inode != stored.number) continue;
    inode.size =
        std::max(inode.size, cephfs::get_object_end_offset(stored.layout, id.index, object.data.size()));
  }
}

// Whether `source`, or an ancestor that does not contain `destination`, may exclude a user.
bool is_source_private(const ModelTree& tree, InodeNumber source, InodeNumber destination) {
  return std::ranges::any_of(tree.inodes, [&](const auto& entry) {
    const auto& [number, inode] = entry;
    const bool is_public = (inode.permissions.value_or(0) & (S_IXGRP | S_IXOTH)) == (S_IXGRP | S_IXOTH);
    return S_ISDIR(inode.type) && !is_public && tree.contains_inode(number, source) &&
           !tree.contains_inode(number, destination);
  });
}

// Marks each file that only its backtrace moves out of a private directory.
void allow_restricted_modes(const SurvivingMetadata& surviving, const SimulatedMds& mds, ModelTree& tree) {
  for (const auto& [id, dirfrag] : mds.get_cache().dirfrags) {
    for (const auto& [name, dentry] : dirfrag.dentries) {
      const auto newest = surviving.inodes.find(dentry.get_inode_number());
      if (dentry.is_primary() && S_ISREG(dentry.store.inode.mode) && newest != surviving.inodes.end() &&
          newest->second.first < dentry.store.inode.version &&
          is_source_private(tree, newest->second.second, id.inode)) {
        tree.inodes.at(newest->first).may_lose_group_and_other_bits = true;
      }
    }
  }
}

void forget_lost_metadata(MemoryStore& store, const SimulatedMds& mds, ModelTree& tree) {
  const SurvivingMetadata surviving = find_surviving_metadata(store, mds.get_stored_events());
  for (const auto& [id, dirfrag] : mds.get_cache().dirfrags) {
    for (const auto& [name, dentry] : dirfrag.dentries) {
      const InodeNumber inode = dentry.get_inode_number();
      if (dentry.is_primary() && !surviving.inodes.contains(inode))
        forget_attributes(store, dentry.store.inode, tree.inodes.at(inode));
      if (dentry.is_remote() && !surviving.hard_links.contains({{id.inode, name}, inode}))
        tree.inodes.at(id.inode).entries.erase(name);
    }
  }
  allow_restricted_modes(surviving, mds, tree);
}

}  // namespace

void Service::run_operation(Operation operation) {
  if (operation.kind == OperationKind::kCreate) operation.inode = mds_.allocate_inode();
  spdlog::debug("client: {}", describe_operation(operation));
  model_.apply_operation(operation);
  mds_.apply_operation(operation);
}

void Service::run_operations(OperationKind kind, uint64_t draw_count) {
  for (; draw_count > 0; --draw_count) {
    if (const auto operation = draw_operation(simulator_, model_.get_tree(), kind)) run_operation(*operation);
  }
}

void Service::populate_filesystem() {
  for (const char* name : {"a", "b", "c"}) {
    run_operation(
        {.destination = {cephfs::kRootInode, name}, .values = draw_attributes(simulator_, S_IFDIR)});
  }
  run_operations(OperationKind::kCreate, 24);
  run_operations(OperationKind::kWrite, 20);
  run_operations(OperationKind::kLink, 5);
  mds_.flush_cache();
}

void Service::run_clients() {
  for (const ModelPath& path : model_.get_tree().list_paths()) {
    const ModelInode& inode = model_.get_tree().inodes.at(path.inode);
    if (S_ISREG(inode.type)) run_operation(draw_write(simulator_, path.inode, inode.size));
  }
  for (uint64_t count = simulator_.draw_below(10); count > 0; --count)
    run_operation(draw_operation(simulator_, model_.get_tree(), Client::kStock));
  if (simulator_.draw_chance(70)) return mds_.purge_strays();
  mds_.flush_cache();
}

void Service::crash_with_damage() {
  const bool keeps_journal = simulator_.draw_chance(75);
  if (keeps_journal) run_journaled_operations();
  destroy_dirfrags(run_unjournaled_renames());
  if (!keeps_journal) destroy_journal();
  model_.update_trees([&](ModelTree& tree) { forget_lost_metadata(store_, mds_, tree); });
}

void Service::run_journaled_operations() {
  const auto write_back_percent = simulator_.draw_one_of<uint64_t>({0, 0, 10});
  for (uint64_t count = 1 + simulator_.draw_below(10); count > 0; --count) {
    run_operation(draw_operation(simulator_, model_.get_tree(), Client::kStock));
    for (const cephfs::DirfragId dirfrag : std::set(mds_.get_dirty_dirfrags())) {
      if (simulator_.draw_chance(write_back_percent)) mds_.flush_dirfrag(dirfrag);
    }
    for (const InodeNumber inode : std::set(mds_.get_dirty_backtraces())) {
      if (simulator_.draw_chance(write_back_percent)) mds_.flush_backtrace(inode);
    }
  }
  mds_.flush_journal();
  spdlog::info("damage: the journal ends after {} updates", mds_.get_stored_events().size());
}

std::set<InodeNumber> Service::run_unjournaled_renames() {
  std::set<InodeNumber> renamed;
  for (uint64_t count = simulator_.draw_below(8); count > 0; --count) {
    std::optional<Operation> rename = draw_operation(simulator_, model_.get_tree(), OperationKind::kRename);
    // No backtrace records the rename of a hard link, or the removal of a replaced inode.
    if (!rename || !mds_.get_cache().find_dentry(rename->source)->is_primary()) continue;
    rename->destination.name = fmt::format("moved{:x}", simulator_.draw_number() >> 24);
    run_operation(*rename);
    mds_.flush_backtrace(rename->inode);
    if (simulator_.draw_chance(15)) mds_.flush_dirfrag(mds_.get_cache().locate_dirfrag(rename->destination));
    renamed.insert(rename->inode);
  }
  return renamed;
}

void Service::destroy_journal() {
  spdlog::info("damage: the journal is destroyed");
  for (const auto& [id, object] : dump_inode_objects(store_, kSequenceMetadataPool)) {
    if (id.inode != cephfs::get_journal_inode(0)) continue;
    store_.write_object({.object = get_metadata_object(cephfs::format_object_name(id.inode, id.index)),
                         .replace_data = kDamagedBytes});
  }
}

// A dirfrag object may hold its directory's backtrace, so the directory's dentry must be current and survive.
void Service::destroy_dirfrags(std::set<InodeNumber> spared_directories) {
  const std::vector<ModelPath> paths = model_.get_tree().list_paths();
  for (uint64_t count = simulator_.draw_below(3); count > 0; --count) {
    const EntryName entry = simulator_.draw_element(paths).entry;
    if (entry.directory == 0 || spared_directories.contains(entry.directory)) continue;
    for (const ModelPath& path : paths) {
      if (path.inode == entry.directory) spared_directories.insert(path.entry.directory);
      if (path.entry.directory == entry.directory) spared_directories.insert(path.inode);
    }
    const store::ObjectId object = get_dirfrag_object(mds_.get_cache().locate_dirfrag(entry));
    if (simulator_.draw_chance(70)) {
      spdlog::info("damage: dirfrag {} is lost", object.name);
      store_.write_object({.object = object, .remove = true});
    } else {
      spdlog::info("damage: the fnode and dentry '{}' of dirfrag {} are corrupt", entry.name, object.name);
      store_.write_object({.object = object,
                           .require_exists = true,
                           .omap_header = kDamagedBytes,
                           .set_omap = {{cephfs::format_dentry_key(entry.name), kDamagedBytes}}});
    }
  }
}

}  // namespace nsrebuild::lab
