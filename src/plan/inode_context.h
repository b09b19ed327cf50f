// The ancestors and names of each inode with lost attributes, as the repair leaves them. Users can change
// them once the filesystem is open, so restore-attributes needs this record. Release 0.3.0 stored none.
#pragma once

#include <map>

#include "evidence/records.h"

namespace nsrebuild::plan {

// InodeContext, under evidence::get_inode_key(inode).
constexpr std::string_view kInodeContextsDataset = "inode_contexts";

// By inode, the directories whose attributes survive.
using AncestorModes = std::map<cephfs::InodeNumber, evidence::Ownership>;

struct InodeContext {
  AncestorModes ancestor_modes;
  bool has_one_name = false;
  NSREBUILD_FIELDS(ancestor_modes, has_one_name)
};

}  // namespace nsrebuild::plan
