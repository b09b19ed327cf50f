#include "lab/simulation/sequence/operation_generator.h"

#include <fmt/format.h>

#include "lab/generator/metadata.h"
#include "lab/simulation/sequence/stored_metadata.h"

namespace nsrebuild::lab {
namespace {

using Kind = OperationKind;

// The last index makes a truncation span more than one batch of objects.
uint64_t draw_offset(Simulator& simulator) {
  const uint64_t object_index = simulator.draw_chance(2) ? 1100 : simulator.draw_one_of({0, 0, 0, 1, 2, 30});
  return object_index * kSequenceObjectSize + simulator.draw_below(4) * kWordSize;
}

// Returns null if no path has an inode of `type`. Type 0 selects every path except the root.
const ModelPath* draw_path(Simulator& simulator, const ModelTree& tree, const std::vector<ModelPath>& paths,
                           uint32_t type) {
  std::vector<const ModelPath*> candidates;
  for (const ModelPath& path : paths) {
    const bool has_type = type == 0 ? !path.path.empty() : tree.inodes.at(path.inode).type == type;
    if (has_type && path.inode < kFirstPlaceholderInode) candidates.push_back(&path);
  }
  return candidates.empty() ? nullptr : simulator.draw_element(candidates);
}

std::optional<Operation> draw_candidate(Simulator& simulator, const ModelTree& tree, Kind kind,
                                        Client client) {
  const std::vector<ModelPath> paths = tree.list_paths();
  Operation operation{
      .kind = kind, .offset = draw_offset(simulator), .word = 1 + simulator.draw_below(999'999)};
  auto type = simulator.draw_one_of<uint32_t>({S_IFREG, S_IFREG, S_IFREG, S_IFDIR, S_IFDIR, S_IFLNK});
  if (kind != Kind::kCreate) {
    const bool needs_file = kind == Kind::kLink || kind == Kind::kWrite || kind == Kind::kTruncate;
    const ModelPath* subject = draw_path(simulator, tree, paths, needs_file ? S_IFREG : 0);
    if (subject == nullptr) return std::nullopt;
    operation.inode = subject->inode;
    type = tree.inodes.at(subject->inode).type;
    if (kind == Kind::kUnlink || kind == Kind::kRename) operation.source = subject->entry;
  }
  if (kind == Kind::kCreate || kind == Kind::kLink || kind == Kind::kRename) {
    operation.destination = {draw_path(simulator, tree, paths, S_IFDIR)->inode,
                             simulator.draw_one_of({"a", "b", "c", "d", "e", "f"})};
  }
  operation.values = draw_attributes(simulator, type);
  if (client == Client::kMount) {
    if (S_ISLNK(type) && (kind == Kind::kCreate || kind == Kind::kSetAttributes)) return std::nullopt;
    if (kind == Kind::kRename) operation.destination.directory = operation.source.directory;
    if (kind != Kind::kSetAttributes) operation.values.mtime.reset();
    operation.values.xattrs.clear();
  }
  ModelTree result = tree;
  if (!result.apply_operation(operation) || result == tree) return std::nullopt;
  return operation;
}

}  // namespace

Operation draw_operation(Simulator& simulator, const ModelTree& tree, Client client) {
  std::vector kinds{Kind::kCreate, Kind::kCreate, Kind::kUnlink,   Kind::kUnlink,       Kind::kRename,
                    Kind::kWrite,  Kind::kWrite,  Kind::kTruncate, Kind::kSetAttributes};
  if (client == Client::kMount) kinds.push_back(Kind::kTruncate);
  if (client == Client::kStock) kinds.insert(kinds.end(), {Kind::kRename, Kind::kLink, Kind::kSetXattrs});
  while (true) {
    if (auto operation = draw_candidate(simulator, tree, simulator.draw_element(kinds), client))
      return *operation;
  }
}

std::optional<Operation> draw_operation(Simulator& simulator, const ModelTree& tree, OperationKind kind) {
  return draw_candidate(simulator, tree, kind, Client::kStock);
}

Operation draw_write(Simulator& simulator, InodeNumber inode, uint64_t offset) {
  return {.kind = Kind::kWrite,
          .inode = inode,
          .offset = offset,
          .word = 1 + simulator.draw_below(999'999),
          .values = draw_attributes(simulator, S_IFREG)};
}

ModelInode draw_attributes(Simulator& simulator, uint32_t type) {
  ModelInode inode{.type = type,
                   .permissions = S_ISLNK(type) ? 0777 : 0604 | simulator.draw_below(0200),
                   .uid = 1000 + simulator.draw_below(1000),
                   .gid = 2000 + simulator.draw_below(1000)};
  if (!S_ISDIR(type))
    inode.mtime = {kGenerationTime.seconds - static_cast<uint32_t>(simulator.draw_below(1'000'000))};
  if (S_ISLNK(type)) inode.symlink_target = fmt::format("target{}", simulator.draw_below(1000));
  if (simulator.draw_chance(50)) inode.xattrs["user.tag"] = std::to_string(simulator.draw_below(1000));
  return inode;
}

}  // namespace nsrebuild::lab
