// Checks a plan before it is sealed, at a cost that follows the number of changed dentries:
//   1. No dentry is inserted into a directory that no base inode reaches.
//   2. For each inode, the stored dentries plus the encoded changes give one primary dentry if the inode
//      exists and none otherwise, and as many remote dentries as were decided.
// A failure is a defect of the planner. It throws Error, which names the inode.
#pragma once

#include <span>

#include "planner/ancestry.h"
#include "planner/emitter.h"

namespace nsrebuild::planner {

// Whether `chain` leads to a base inode through directories of the repaired tree.
bool is_reachable(std::span<const Ancestor> chain);

// `change` belongs to the first directory of `chain`, which is not reachable.
void check_unreachable_change(std::span<const Ancestor> chain, const EntryChange& change);

// Emits the inode's stored dentries minus those that it must have.
void emit_decided_balance(const rules::Resolution& resolution, const rules::Placement& placement,
                          Emitter& emitter);

// Emits the head dentries that the bytes of `change` add, minus those that they remove.
void emit_encoded_balances(const plan::ObjectChange& change, Emitter& emitter);

}  // namespace nsrebuild::planner
