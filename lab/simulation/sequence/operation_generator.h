// Draws the operations of the filesystem's users. Few names and offsets occur, so operations often collide.
#pragma once

#include "lab/simulation/sequence/model_tree.h"
#include "lab/simulation/simulator.h"

namespace nsrebuild::lab {

enum class Client {
  kStock,
  kMount,  // No links, symlinks, xattrs or renames between directories, and its own clock sets mtimes.
};

// Returns an operation that `tree` permits. A creation has no inode number yet.
Operation draw_operation(Simulator& simulator, const ModelTree& tree, Client client);
// The same, for a stock client and one kind. Returns nullopt if this draw is not permitted.
std::optional<Operation> draw_operation(Simulator& simulator, const ModelTree& tree, OperationKind kind);
// Returns the write of a stock client to `inode` at `offset`.
Operation draw_write(Simulator& simulator, InodeNumber inode, uint64_t offset);
// Returns the owner, permissions, mtime and xattrs of a new inode of `type`.
ModelInode draw_attributes(Simulator& simulator, uint32_t type);

}  // namespace nsrebuild::lab
