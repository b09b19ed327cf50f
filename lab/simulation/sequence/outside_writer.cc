#include "lab/simulation/sequence/outside_writer.h"

#include <spdlog/spdlog.h>

#include "cephfs/backtrace.h"
#include "lab/simulation/sequence/operation_generator.h"
#include "lab/simulation/sequence/simulated_mds.h"

namespace nsrebuild::lab {
namespace {

// The directories outside lost+found that exist in every possible tree.
std::vector<InodeNumber> list_certain_directories(const Model& model) {
  std::vector<InodeNumber> directories;
  for (const ModelPath& path : model.get_tree().list_paths()) {
    if (S_ISDIR(model.get_tree().inodes.at(path.inode).type)) directories.push_back(path.inode);
  }
  for (size_t index = 1; index < model.count_trees(); ++index) {
    std::erase_if(directories, [&](InodeNumber directory) {
      return !model.get_tree(index).contains_inode(cephfs::kRootInode, directory);
    });
  }
  return directories;
}

std::optional<cephfs::Fnode> read_fnode(MemoryStore& store, const store::ObjectId& dirfrag) {
  try {
    return cephfs::decode_fnode(store.read_object({.object = dirfrag, .omap_header = true}).omap_header);
  } catch (const cephfs::DecodeError&) {
    return std::nullopt;
  }
}

}  // namespace

void OutsideWriter::write_foreign_object() {
  spdlog::info("outside: an object of another application");
  store_.write_object(
      {.object = {kSequenceDataPool, "", fmt::format("rbd_data.{}", simulator_.draw_below(4))},
       .replace_data = std::to_string(simulator_.draw_number())});
}

bool OutsideWriter::inject_file() {
  const InodeNumber directory = simulator_.draw_element(list_certain_directories(model_));
  const store::ObjectId dirfrag = get_dirfrag_object({directory});
  std::optional<cephfs::Fnode> fnode = read_fnode(store_, dirfrag);
  if (!fnode) return false;

  const InodeNumber inode = next_inode_++;
  const std::string name = fmt::format("injected{:x}", inode);
  const Operation creation{
      .inode = inode, .destination = {directory, name}, .values = draw_attributes(simulator_, S_IFREG)};
  spdlog::info("outside: {}", describe_operation(creation));
  model_.apply_operation(creation);

  const cephfs::InodeStore file = make_stored_inode(inode, creation.values);
  const cephfs::Backtrace backtrace{inode, {{directory, name, file.inode.version}}, kSequenceDataPool};
  store_.write_object({.object = get_file_object(inode, 0),
                       .set_xattrs = {{cephfs::kBacktraceXattr, cephfs::encode_backtrace(backtrace)},
                                      {cephfs::kLayoutXattr, cephfs::encode_layout(file.inode.layout)}}});
  fnode->accounted_fragstat.file_count = ++fnode->fragstat.file_count;
  fnode->accounted_rstat.file_count = ++fnode->rstat.file_count;
  store_.write_object({.object = dirfrag,
                       .omap_header = cephfs::encode_fnode(*fnode),
                       .set_omap = {{cephfs::format_dentry_key(name),
                                     cephfs::encode_dentry(cephfs::make_primary_dentry(file))}}});
  return true;
}

}  // namespace nsrebuild::lab
