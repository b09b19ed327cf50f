// The objects of the metadata pool that belong to no generated node.
#pragma once

#include <map>
#include <string>

#include "lab/generator/namespace_tree.h"

namespace nsrebuild::lab {

// An object is described by the result of reading all of it. `size` may exceed data.size(): the rest is a
// hole.
using ObjectContents = store::ReadResult;

ObjectContents make_data_object(std::string data);

// Returns the inode table of `rank` in which the numbers of the first `node_count` nodes are used.
ObjectContents build_inode_table(uint32_t rank, uint64_t node_count);

// Returns, by name: the base inodes, mdsdirs, empty strays, tables, session maps, journal pointers and empty
// purge queues.
std::map<std::string, ObjectContents> build_system_objects(const NamespaceTree& tree);

}  // namespace nsrebuild::lab
