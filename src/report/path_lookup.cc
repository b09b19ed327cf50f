#include "report/path_lookup.h"

#include <filesystem>

#include "cephfs/dirfrag.h"
#include "planner/plan.h"

namespace nsrebuild::report {
namespace {

class TreeReader {
 public:
  TreeReader(engine::DatasetReader& plan, store::ObjectReader& reader, store::PoolId metadata_pool,
             TreeVersion version)
      : changes_(plan.open_table(planner::kObjectChangesDataset)),
        reader_(reader),
        metadata_pool_(metadata_pool),
        version_(version) {}

  std::optional<cephfs::Dentry> read_root() {
    const auto value =
        read_value({cephfs::kRootInode, 0}, cephfs::format_base_inode_object_name(cephfs::kRootInode), "");
    return value ? std::optional(cephfs::make_primary_dentry(cephfs::decode_base_inode(*value)))
                 : std::nullopt;
  }

  std::optional<cephfs::Dentry> read_child(const cephfs::InodeStore& directory, const std::string& name) {
    const cephfs::Frag leaf =
        directory.frag_tree.find_leaf(cephfs::hash_dentry_name(directory.inode.dir_hash, name));
    const auto value = read_value({directory.inode.number, leaf.value},
                                  cephfs::format_object_name(directory.inode.number, leaf.value),
                                  cephfs::format_dentry_key(name));
    return value ? std::optional(cephfs::decode_dentry(*value)) : std::nullopt;
  }

 private:
  // Reads the value of `omap_key`, or the object's data if that is empty. The plan overrides what is stored.
  std::optional<std::string> read_value(cephfs::ObjectId id, const std::string& object_name,
                                        const std::string& omap_key) {
    store::ReadRequest request{.object = {metadata_pool_, "", object_name}};
    std::optional<planner::ValueChange> planned;
    const uint64_t key = merge::get_object_key(id.inode, id.index);
    changes_->lookup_keys({&key, 1}, [&](uint64_t, std::string_view payload) {
      auto change = deserialize<planner::ObjectChange>(payload);
      if (change.object != request.object) return;
      if (omap_key.empty()) planned = change.data;
      if (change.omap.contains(omap_key)) planned = change.omap[omap_key];
    });
    if (planned) return version_ == TreeVersion::kRepaired ? planned->planned : planned->prior;
    if (omap_key.empty()) {
      request.data.emplace();
      return reader_.read_object(request).data;
    }
    request.omap_keys = {omap_key};
    const store::ReadResult stored = reader_.read_object(request);
    return stored.omap.empty() ? std::nullopt : std::optional(stored.omap.front().second);
  }

  std::unique_ptr<engine::Table> changes_;
  store::ObjectReader& reader_;
  store::PoolId metadata_pool_;
  TreeVersion version_;
};

}  // namespace

std::optional<cephfs::InodeNumber> find_path_inode(engine::DatasetReader& plan, store::ObjectReader& reader,
                                                   store::PoolId metadata_pool, std::string_view path,
                                                   TreeVersion version) {
  TreeReader tree(plan, reader, metadata_pool, version);
  try {
    std::optional<cephfs::Dentry> dentry = tree.read_root();
    for (const std::filesystem::path& name : std::filesystem::path(path).relative_path()) {
      if (!dentry || !dentry->is_primary() || !dentry->store.inode.is_directory()) return std::nullopt;
      dentry = tree.read_child(dentry->store, name);
    }
    return dentry ? std::optional(dentry->get_inode_number()) : std::nullopt;
  } catch (const cephfs::DecodeError&) {
    return std::nullopt;
  }
}

}  // namespace nsrebuild::report
