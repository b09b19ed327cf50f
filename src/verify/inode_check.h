// The second stage of a verification: checks the facts of each inode against each other.
//
// If every inode with objects has one primary link, every dirfrag with dentries is a leaf of a linked
// directory, and there is no cycle, then every inode is reachable at exactly one path.
#pragma once

#include "engine/task.h"

namespace nsrebuild::verify {

constexpr char kDirectoriesCounter[] = "directories";
constexpr char kFilesCounter[] = "files";

// The stage's parameters are the serialized evidence::Settings. It fills the pointer dataset of round 0.
void check_inodes(engine::TaskContext& context);

}  // namespace nsrebuild::verify
