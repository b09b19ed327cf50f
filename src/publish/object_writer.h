// Applies and reverts ObjectChanges. Each mode that ends a publication gives a new version to every object
// for which a delayed publisher may still have a write pending.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "job/filesystem_writer.h"
#include "plan/plan.h"

namespace nsrebuild::publish {

enum class WriteMode : uint8_t {
  kApply,          // Write the planned contents.
  kRevert,         // Write the prior contents, and invalidate the guards of pending kApply writes.
  kCheckRevert,    // Write nothing, but throw if kRevert would.
  kRollBack,       // Like kRevert, but like kInvalidate for an object that another program has modified.
  kInvalidate,     // Keep the contents, and invalidate the guards of pending writes.
  kCheckRollBack,  // Only for a stage: see count_irreversible_insertions.
};

// Changes to dirfrags take two passes: see publish/former_primaries.h.
enum class WritePass : uint8_t {
  kOnly,
  kRemovals,   // Removes the former primary dentries, and writes the changes of RemovalKind::kWhole.
  kRemainder,  // Requires that kRemovals has ended for all objects.
};

// Returns, for each change, whether to skip it. It is called only for objects that had to be read, so it must
// not skip an object that is still as the plan saw it.
using ChangeFilter = std::function<std::vector<bool>(std::span<const plan::ObjectChange* const> changes)>;

// Whether one call of write_changes must have all parts of the object of `change`. A created object is
// removed only if it has no key that they lack.
bool needs_all_parts(const plan::ObjectChange& change, WriteMode mode, WritePass pass);

// Writes `changes` concurrently, except that the parts of one object, which must be in order, are sequential.
// Idempotent, and safe against concurrent callers. Objects keep their mtime. Throws Error if an object has
// neither its prior nor its planned state.
// With WriteMode::kApply, it returns for each change the object's version after it, which is 0 for an absent
// object, or std::nullopt if `filter` has skipped it or it belongs to the other pass.
std::vector<std::optional<uint64_t>> write_changes(const job::FilesystemWriter& writer,
                                                   std::span<const plan::ObjectChange> changes,
                                                   WriteMode mode, const ChangeFilter& filter = {},
                                                   WritePass pass = WritePass::kOnly);

// Returns how many of `changes` kRollBack would skip, although they have stored a primary dentry whose former
// one it may restore. It needs the parts that kRollBack needs.
uint64_t count_irreversible_insertions(store::ObjectReader& reader,
                                       std::span<const plan::ObjectChange> changes);

}  // namespace nsrebuild::publish
