// Overlaps monitor commands and other calls that mostly wait.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "engine/runtime.h"

namespace nsrebuild::engine {

// Runs each action in a thread of its own. After all have ended, rethrows the exception of the first that
// threw.
void run_concurrently(engine::Runtime& runtime, const std::vector<std::function<void()>>& actions);

// run_concurrently with `action` for each of `keys`. Returns the results by key.
template <class Key, class Action>
auto map_concurrently(engine::Runtime& runtime, const std::set<Key>& keys, const Action& action) {
  std::map<Key, std::invoke_result_t<Action, Key>> results;
  std::vector<std::function<void()>> actions;
  actions.reserve(keys.size());
  for (const Key& key : keys)
    actions.emplace_back([&action, &key, &result = results[key]] { result = action(key); });
  run_concurrently(runtime, actions);
  return results;
}

// Calls `action` for each index below `count`, in up to `thread_count` threads. After an exception it starts
// no other call, and rethrows that.
void for_each_index(engine::Runtime& runtime, size_t thread_count, size_t count,
                    const std::function<void(size_t)>& action);

}  // namespace nsrebuild::engine
