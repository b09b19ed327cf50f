// Applies and reverts ObjectChanges so that a delayed process cannot change an object.
//
// Every write is guarded by an object version, and follows three steps: learn the version, pass the gate,
// write. Whoever closes the gate makes sure that each object with a pending write gets a new version. An
// absent object has no version, so it is first created empty.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "planner/plan.h"

namespace nsrebuild::publish {

enum class WriteMode : uint8_t {
  kApply,        // Write the planned contents.
  kRevert,       // Write the prior contents, and invalidate the guards of pending kApply writes.
  kCheckRevert,  // Write nothing, but throw if kRevert would.
  kRollBack,     // Like kRevert, but like kInvalidate for an object that another program has modified.
  kInvalidate,   // Keep the contents, and invalidate the guards of pending writes.
};

// Throws if the caller may no longer write. Otherwise returns, for each change, whether to skip it.
using WriteGate = std::function<std::vector<bool>(std::span<const planner::ObjectChange* const> changes)>;

// Writes `changes` concurrently, except that the parts of one object, which must be in order, are sequential.
// Idempotent, and safe against concurrent callers. Objects keep their mtime. Throws Error if an object has
// neither its prior nor its planned state.
void write_changes(store::ObjectStore& store, std::span<const planner::ObjectChange> changes, WriteMode mode,
                   const WriteGate& gate);

}  // namespace nsrebuild::publish
