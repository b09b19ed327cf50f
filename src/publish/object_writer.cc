#include "publish/object_writer.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/text.h"

namespace nsrebuild::publish {
namespace {

using planner::ObjectChange;
using planner::ValueChange;
using Side = std::optional<std::string> ValueChange::*;

// The state of an object, compared with the values that one change lists.
struct Observation {
  bool exists = false;
  uint64_t version = 0;
  bool matches_prior = false;
  bool matches_planned = false;
};

enum class Action : uint8_t { kNone, kCreate, kWrite, kRemove, kTouch, kConflict };

struct PendingChange {
  const ObjectChange* change = nullptr;
  std::optional<Observation> observation;  // Unset until the object is read.
  bool owns_placeholder = false;           // This call created the observed, empty object.
  Action action = Action::kNone;
};

// Requests omap fields only if `change` has any: an erasure-coded pool has no omap.
store::ReadRequest make_read_request(const ObjectChange& change) {
  store::ReadRequest request{.object = change.object,
                             .xattrs = !change.xattrs.empty(),
                             .omap_header = change.omap_header || !change.omap.empty()};
  if (change.data) request.data.emplace();
  for (const auto& [key, value] : change.omap) request.omap_keys.push_back(key);
  return request;
}

// `stored` is sorted by key.
template <class Entries>
bool match_entries(const std::map<std::string, ValueChange>& changes, const Entries& stored, Side side) {
  auto entry = stored.begin();
  for (const auto& [key, value] : changes) {
    while (entry != stored.end() && entry->first < key) ++entry;
    const bool is_present = entry != stored.end() && entry->first == key;
    if (is_present ? value.*side != entry->second : (value.*side).has_value()) return false;
  }
  return true;
}

bool match_contents(const ObjectChange& change, const store::ReadResult& stored, Side side) {
  const auto match_bytes = [side](const std::optional<ValueChange>& value, const std::string& bytes) {
    return !value || ((*value).*side).value_or("") == bytes;
  };
  return match_bytes(change.data, stored.data) && match_bytes(change.omap_header, stored.omap_header) &&
         match_entries(change.omap, stored.omap, side) && match_entries(change.xattrs, stored.xattrs, side);
}

Observation observe_object(const ObjectChange& change, const store::ReadResult& stored) {
  // An object that was absent matches only if it is a placeholder. The header arrives with the last part.
  const bool is_foreign = !change.prior_version && (stored.size != 0 || !stored.omap_header.empty());
  return {stored.exists, stored.version, !is_foreign && match_contents(change, stored, &ValueChange::prior),
          match_contents(change, stored, &ValueChange::planned)};
}

Action choose_apply_action(const ObjectChange& change, const Observation& object) {
  const bool has_prior_version = object.version == change.prior_version;
  if (change.removes_object) {
    if (!object.exists || change.part_index > 0) return Action::kNone;
    return has_prior_version ? Action::kRemove : Action::kConflict;
  }
  if (!object.exists) {
    return !change.prior_version && change.part_index == 0 ? Action::kCreate : Action::kConflict;
  }
  if (object.matches_planned) return Action::kNone;
  // A later part, or a placeholder, has a version that a publisher produced.
  const bool has_expected_version = has_prior_version || !change.prior_version || change.part_index > 0;
  return object.matches_prior && has_expected_version ? Action::kWrite : Action::kConflict;
}

Action choose_revert_action(const ObjectChange& change, const Observation& object) {
  if (!object.exists) {
    if (!change.prior_version) return Action::kNone;
    return change.removes_object ? Action::kCreate : Action::kConflict;
  }
  if (!object.matches_prior && !object.matches_planned) return Action::kConflict;
  if (!change.prior_version) return Action::kRemove;
  if (!object.matches_prior) return Action::kWrite;
  return object.version == change.prior_version ? Action::kTouch : Action::kNone;
}

Action choose_action(const ObjectChange& change, const Observation& object, WriteMode mode) {
  if (mode == WriteMode::kApply) return choose_apply_action(change, object);
  if (mode == WriteMode::kInvalidate) {
    return object.exists && change.part_index == 0 ? Action::kTouch : Action::kNone;
  }
  const Action action = choose_revert_action(change, object);
  if (action != Action::kConflict) return mode == WriteMode::kCheckRevert ? Action::kNone : action;
  return mode == WriteMode::kRollBack ? choose_action(change, object, WriteMode::kInvalidate) : action;
}

void add_entries(const std::map<std::string, ValueChange>& changes, Side side,
                 std::map<std::string, std::string>& set_entries, std::vector<std::string>& removed_keys) {
  for (const auto& [key, value] : changes) {
    if (value.*side) {
      set_entries.emplace_hint(set_entries.end(), key, *(value.*side));
    } else {
      removed_keys.push_back(key);
    }
  }
}

store::WriteRequest make_write_request(const PendingChange& pending, WriteMode mode) {
  const ObjectChange& change = *pending.change;
  store::WriteRequest request{.object = change.object, .mtime_ns = 0};
  if (pending.action == Action::kCreate) {
    request.require_absent = true;
    request.mtime_ns = change.prior_mtime_ns;
    return request;
  }
  request.require_version = pending.observation->version;
  request.remove = pending.action == Action::kRemove;
  if (pending.action != Action::kWrite) return request;

  const Side side = mode == WriteMode::kApply ? &ValueChange::planned : &ValueChange::prior;
  if (change.data) request.replace_data = ((*change.data).*side).value_or("");
  if (change.omap_header) request.omap_header = ((*change.omap_header).*side).value_or("");
  add_entries(change.omap, side, request.set_omap, request.remove_omap_keys);
  add_entries(change.xattrs, side, request.set_xattrs, request.remove_xattrs);
  return request;
}

// Writes changes to distinct objects, in rounds of reading, passing the gate and writing.
class BatchWriter {
 public:
  BatchWriter(store::ObjectStore& store, WriteMode mode, const WriteGate& gate)
      : store_(store), mode_(mode), gate_(gate) {}

  void add_change(const ObjectChange& change) {
    PendingChange& pending = pending_.emplace_back(PendingChange{.change = &change});
    // The first write needs no read: its guard checks that the object is as the plan saw it.
    if (mode_ == WriteMode::kApply && change.part_index == 0) {
      pending.observation = {change.prior_version.has_value(), change.prior_version.value_or(0), true, false};
    }
  }

  // A guard fails only after another process's write, so the rounds end.
  void flush_changes() {
    while (!pending_.empty()) {
      read_objects();
      for (PendingChange& pending : pending_) {
        pending.action = choose_action(*pending.change, *pending.observation, mode_);
      }
      std::erase_if(pending_, [](const PendingChange& pending) { return pending.action == Action::kNone; });
      if (pending_.empty()) return;
      pass_gate();
      write_objects();
    }
  }

 private:
  void read_objects() {
    std::vector<store::ReadRequest> requests;
    for (const PendingChange& pending : pending_) {
      if (!pending.observation) requests.push_back(make_read_request(*pending.change));
    }
    if (requests.empty()) return;
    const std::vector<store::ReadResult> results = store_.read_batch(requests);
    auto result = results.begin();
    for (PendingChange& pending : pending_) {
      if (!pending.observation) pending.observation = observe_object(*pending.change, *result++);
    }
  }

  void pass_gate() {
    std::vector<const ObjectChange*> changes;
    changes.reserve(pending_.size());
    for (const PendingChange& pending : pending_) changes.push_back(pending.change);
    std::vector<bool> is_skipped;
    try {
      is_skipped = gate_(changes);
    } catch (...) {
      skip_changes(std::vector<bool>(pending_.size(), true));
      throw;
    }
    skip_changes(is_skipped);
  }

  // Drops the marked changes, and removes the placeholders that this call created for them.
  void skip_changes(const std::vector<bool>& is_skipped) {
    std::vector<PendingChange> remaining;
    std::vector<store::WriteRequest> removals;
    for (size_t index = 0; index < pending_.size(); ++index) {
      PendingChange& pending = pending_[index];
      if (!is_skipped[index]) {
        remaining.push_back(pending);
      } else if (pending.owns_placeholder) {
        pending.action = Action::kRemove;
        removals.push_back(make_write_request(pending, mode_));
      }
    }
    pending_ = std::move(remaining);
    if (!removals.empty()) store_.write_batch(removals);
  }

  void write_objects() {
    std::vector<store::WriteRequest> requests;
    for (const PendingChange& pending : pending_) {
      if (pending.action == Action::kConflict) {
        const store::ObjectId& object = pending.change->object;
        throw Error(
            fmt::format("object '{}' in pool {} was modified by another program after the plan was "
                        "made; `nsrebuild recover --restart` makes a new plan",
                        escape_name(object.name), object.pool));
      }
      requests.push_back(make_write_request(pending, mode_));
    }
    spdlog::debug("writing {} objects of the filesystem", requests.size());
    const std::vector<store::WriteResult> results = store_.write_batch(requests);
    std::vector<PendingChange> remaining;
    for (size_t index = 0; index < results.size(); ++index) {
      const ObjectChange* change = pending_[index].change;
      if (!results[index].applied) {
        remaining.push_back({.change = change});
      } else if (pending_[index].action == Action::kCreate) {
        const bool is_apply = mode_ == WriteMode::kApply;
        remaining.push_back({change, Observation{true, results[index].version, is_apply, !is_apply}, true});
      }
    }
    pending_ = std::move(remaining);
  }

  store::ObjectStore& store_;
  WriteMode mode_;
  const WriteGate& gate_;
  std::vector<PendingChange> pending_;
};

}  // namespace

void write_changes(store::ObjectStore& store, std::span<const ObjectChange> changes, WriteMode mode,
                   const WriteGate& gate) {
  BatchWriter writer(store, mode, gate);
  for (const ObjectChange& change : changes) {
    if (change.part_index > 0) writer.flush_changes();
    writer.add_change(change);
  }
  writer.flush_changes();
}

}  // namespace nsrebuild::publish
