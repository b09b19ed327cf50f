// The trees that a filesystem may have, given what its users requested and which replies they received.
//
// An acknowledged operation is in every tree, and a refused one in none. One that is in progress, or that
// ended with EIO, may or may not have taken effect, and an overwrite may have changed only the mtime. No
// command of nsrebuild is an input.
#pragma once

#include <functional>
#include <set>

#include "lab/simulation/sequence/model_tree.h"

namespace nsrebuild::lab {

enum class Reply { kAcknowledged, kRefused, kUnknown };

// Its methods throw Violation if no tree remains possible.
class Model {
 public:
  explicit Model(ModelTree tree) : states_{{std::move(tree)}} {}

  size_t count_trees() const { return states_.size(); }
  const ModelTree& get_tree(size_t index = 0) const { return states_.at(index).tree; }

  // For an operation that takes no time and succeeds.
  void apply_operation(const Operation& operation);
  void update_trees(const std::function<void(ModelTree&)>& update);

  // Returns the id of the operation. That of a creation is also the placeholder for its inode number.
  uint64_t begin_operation(Operation operation);
  // `created_inode` is the number that an acknowledged creation returned.
  void end_operation(uint64_t id, Reply reply, InodeNumber created_inode = 0);

  // Requires `actual` to be a possible tree, and makes it the only one. The operations in progress may take
  // no further effect.
  void check_tree(const ModelTree& actual);

 private:
  struct State {
    ModelTree tree;
    std::set<uint64_t> effects;        // The ids of the operations in progress that `tree` includes.
    std::set<uint64_t> mtime_effects;  // Those of which it includes only the mtime.

    bool operator==(const State&) const = default;
  };

  void add_state(State state);
  void add_successors(const State& state, uint64_t id, const Operation& operation);

  std::vector<State> states_;
  std::map<uint64_t, Operation> open_operations_;
  uint64_t next_id_ = kFirstPlaceholderInode;
};

}  // namespace nsrebuild::lab
