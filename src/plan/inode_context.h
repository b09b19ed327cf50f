// The ancestors and names of each inode with lost attributes, as the repair leaves them. Users can change
// them once the filesystem is open, so restore-attributes needs this record. Release 0.3.0 stored none.
#pragma once

#include <map>

#include "evidence/records.h"

namespace nsrebuild::plan {

// By inode, the directories whose attributes survive.
using AncestorModes = std::map<cephfs::InodeNumber, evidence::Ownership>;

struct InodeContext {
  AncestorModes ancestor_modes;
  bool has_one_name = false;
  NSREBUILD_FIELDS(ancestor_modes, has_one_name)
};
// Key: evidence::get_inode_key(inode).
constexpr Dataset<InodeContext> kInodeContextsDataset{"inode_contexts"};

}  // namespace nsrebuild::plan
