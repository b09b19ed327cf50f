#include "lab/simulation/sequence/model.h"

#include <absl/algorithm/container.h>

#include <utility>

#include "lab/simulation/sequence/violation.h"

namespace nsrebuild::lab {

void Model::apply_operation(const Operation& operation) {
  update_trees([&](ModelTree& tree) {
    if (!tree.apply_operation(operation))
      throw Violation("'{}' is impossible", describe_operation(operation));
  });
}

void Model::update_trees(const std::function<void(ModelTree&)>& update) {
  for (State& state : states_) update(state.tree);
}

uint64_t Model::begin_operation(Operation operation) {
  const uint64_t id = next_id_++;
  if (operation.kind == OperationKind::kCreate) operation.inode = id;
  open_operations_[id] = std::move(operation);
  // The loop also visits the states that it appends, which gives every order of concurrent operations.
  size_t visited_count = 0;
  while (visited_count < states_.size()) {
    const State state = states_[visited_count++];
    for (const auto& [open_id, open_operation] : open_operations_) {
      if (!state.effects.contains(open_id)) add_successors(state, open_id, open_operation);
    }
  }
  return id;
}

void Model::add_successors(const State& state, uint64_t id, const Operation& operation) {
  State successor = state;
  if (!successor.tree.apply_operation(operation)) return;
  successor.effects.insert(id);
  successor.mtime_effects.erase(id);
  add_state(std::move(successor));

  if (operation.kind != OperationKind::kWrite) return;
  State partial = state;
  ModelInode& inode = partial.tree.inodes.at(operation.inode);
  if (operation.offset >= inode.size || inode.mtime == operation.values.mtime) return;
  inode.mtime = operation.values.mtime;
  partial.mtime_effects.insert(id);
  add_state(std::move(partial));
}

void Model::add_state(State state) {
  if (!absl::c_linear_search(states_, state)) states_.push_back(std::move(state));
}

void Model::end_operation(uint64_t id, Reply reply, InodeNumber created_inode) {
  open_operations_.erase(id);
  const auto is_contradicted = [&](const State& state) {
    const bool has_effect = state.effects.contains(id);
    if (reply != Reply::kAcknowledged)
      return reply == Reply::kRefused && (has_effect || state.mtime_effects.contains(id));
    const auto& inodes = state.tree.inodes;
    const bool reuses_number = inodes.contains(id) && inodes.contains(created_inode);
    return !has_effect || reuses_number;
  };
  if (absl::c_all_of(states_, is_contradicted)) {
    throw Violation("no possible tree explains that the mount {} an operation",
                    reply == Reply::kRefused ? "refused" : "acknowledged");
  }
  for (State& state : std::exchange(states_, {})) {
    if (is_contradicted(state)) continue;
    state.effects.erase(id);
    state.mtime_effects.erase(id);
    if (created_inode != 0) state.tree.renumber_inode(id, created_inode);
    add_state(std::move(state));
  }
}

void Model::check_tree(const ModelTree& actual) {
  std::vector<std::string> fewest_differences;
  std::vector<State> matches;
  for (const State& state : states_) {
    std::vector<std::string> differences = list_differences(state.tree, actual);
    if (differences.empty()) {
      matches.push_back({actual, state.effects, state.mtime_effects});
    } else if (fewest_differences.empty() || differences.size() < fewest_differences.size()) {
      fewest_differences = std::move(differences);
    }
  }
  if (matches.empty()) throw Violation("{}", fmt::join(fewest_differences, "; "));
  states_ = std::move(matches);
  open_operations_.clear();
}

}  // namespace nsrebuild::lab
