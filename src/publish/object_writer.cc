#include "publish/object_writer.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/text.h"
#include "store/omap_paging.h"

namespace nsrebuild::publish {
namespace {

using plan::ObjectChange;
using plan::ValueChange;
using Side = std::optional<std::string> ValueChange::*;

// The state of an object, compared with the values that one change lists.
struct Observation {
  bool exists = false;
  uint64_t version = 0;
  bool matches_prior = false;
  bool matches_planned = false;
  bool has_unplanned_contents = false;  // The job created it, and another program has added to it.
};

enum class Action : uint8_t { kNone, kCreate, kWrite, kRemove, kTouch, kConflict };

struct PendingChange {
  const ObjectChange* change = nullptr;
  std::optional<Observation> observation;  // Unset until the object is read.
  Action action = Action::kNone;
};

// Whether `change` lists all contents of an object that it creates. The header arrives with the last part.
bool creates_whole_object(const ObjectChange& change) {
  return !change.prior_version && change.part_index == 0 && (change.omap_header || change.omap.empty());
}

// Requests omap fields only if `change` has any: an erasure-coded pool has no omap.
store::ReadRequest make_read_request(const ObjectChange& change) {
  store::ReadRequest request{.object = change.object,
                             .xattrs = !change.xattrs.empty(),
                             .omap_header = change.omap_header || !change.omap.empty()};
  if (change.data) request.data.emplace();
  if (request.omap_header && creates_whole_object(change)) {
    request.omap_range.emplace();
  } else {
    for (const auto& [key, value] : change.omap) request.omap_keys.push_back(key);
  }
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

bool has_unplanned_contents(const ObjectChange& change, const store::ReadResult& stored) {
  if (!creates_whole_object(change)) return false;
  const auto has_unplanned_entry = [](const auto& entries,
                                      const std::map<std::string, ValueChange>& changes) {
    return std::ranges::any_of(entries, [&](const auto& entry) {
      const auto found = changes.find(entry.first);
      return found == changes.end() || found->second.planned != entry.second;
    });
  };
  const auto is_planned = [](const std::optional<ValueChange>& value, const std::string& bytes) {
    return value && value->planned == bytes;
  };
  return (stored.size != 0 && !is_planned(change.data, stored.data)) ||
         (!stored.omap_header.empty() && !is_planned(change.omap_header, stored.omap_header)) ||
         has_unplanned_entry(stored.omap, change.omap) || has_unplanned_entry(stored.xattrs, change.xattrs);
}

Observation observe_object(const ObjectChange& change, const store::ReadResult& stored) {
  // An object that was absent matches only if it is a placeholder. The header arrives with the last part.
  const bool is_foreign = !change.prior_version && (stored.size != 0 || !stored.omap_header.empty());
  return {stored.exists, stored.version, !is_foreign && match_contents(change, stored, &ValueChange::prior),
          match_contents(change, stored, &ValueChange::planned), has_unplanned_contents(change, stored)};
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
  if (!change.prior_version) return object.has_unplanned_contents ? Action::kConflict : Action::kRemove;
  if (!object.matches_prior && !object.matches_planned) return Action::kConflict;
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
  store::WriteRequest request{.object = change.object,
                              .remove = pending.action == Action::kRemove,
                              .mtime_ns = pending.action == Action::kCreate ? change.prior_mtime_ns : 0,
                              .ignores_full_flag = true};
  if (pending.action != Action::kCreate && pending.action != Action::kWrite) return request;

  const Side side = mode == WriteMode::kApply ? &ValueChange::planned : &ValueChange::prior;
  if (change.data) request.replace_data = ((*change.data).*side).value_or("");
  if (change.omap_header) request.omap_header = ((*change.omap_header).*side).value_or("");
  add_entries(change.omap, side, request.set_omap, request.remove_omap_keys);
  add_entries(change.xattrs, side, request.set_xattrs, request.remove_xattrs);
  return request;
}

// Writes changes to distinct objects, in rounds of reading and writing.
class BatchWriter {
 public:
  BatchWriter(const job::FilesystemWriter& writer, WriteMode mode, const ChangeFilter& filter)
      : writer_(writer), mode_(mode), filter_(filter) {}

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
    const std::vector<store::ReadResult> results =
        store::read_all_pages(writer_.get_job().get_store(), requests);
    auto result = results.begin();
    for (PendingChange& pending : pending_) {
      if (!pending.observation) pending.observation = observe_object(*pending.change, *result++);
    }
    if (filter_) remove_skipped_changes();
  }

  void remove_skipped_changes() {
    std::vector<const ObjectChange*> changes;
    changes.reserve(pending_.size());
    for (const PendingChange& pending : pending_) changes.push_back(pending.change);
    remove_changes(filter_(changes));
  }

  void remove_changes(const std::vector<bool>& is_removed) {
    std::vector<PendingChange> remaining;
    for (size_t index = 0; index < pending_.size(); ++index) {
      if (!is_removed[index]) remaining.push_back(pending_[index]);
    }
    pending_ = std::move(remaining);
  }

  void write_objects() {
    std::vector<job::GuardedWrite> writes;
    for (PendingChange& pending : pending_) {
      if (pending.action == Action::kConflict) throw_conflict(pending.change->object);
      const Observation object = *std::exchange(pending.observation, std::nullopt);
      writes.emplace_back(object.exists ? std::optional(object.version) : std::nullopt,
                          make_write_request(pending, mode_));
    }
    remove_changes(writer_.write_objects(std::move(writes)));
  }

  [[noreturn]] void throw_conflict(const store::ObjectId& object) const {
    // Once the precondition has ended, others may change the object.
    writer_.check_precondition();
    throw Error(
        fmt::format("object '{}' in pool {} was modified by another program after the plan was "
                    "made; `nsrebuild recover --restart{}` makes a new plan",
                    escape_name(object.name), object.pool, writer_.get_job().format_options()));
  }

  const job::FilesystemWriter& writer_;
  WriteMode mode_;
  const ChangeFilter& filter_;
  std::vector<PendingChange> pending_;
};

ObjectChange merge_parts(std::span<const ObjectChange> parts) {
  ObjectChange merged = parts.back();
  merged.part_index = 0;
  for (const ObjectChange& part : parts) merged.omap.insert(part.omap.begin(), part.omap.end());
  return merged;
}

}  // namespace

bool needs_all_parts(const ObjectChange& change, WriteMode mode) {
  return !change.prior_version && mode != WriteMode::kApply && mode != WriteMode::kInvalidate;
}

void write_changes(const job::FilesystemWriter& writer, std::span<const ObjectChange> changes, WriteMode mode,
                   const ChangeFilter& filter) {
  BatchWriter batch(writer, mode, filter);
  for (size_t index = 0, end_index = 1; index < changes.size(); index = end_index++) {
    const ObjectChange& change = changes[index];
    while (needs_all_parts(change, mode) && end_index < changes.size() && changes[end_index].part_index > 0)
      ++end_index;
    if (change.part_index > 0) batch.flush_changes();
    if (end_index == index + 1) {
      batch.add_change(change);
      continue;
    }
    const ObjectChange merged = merge_parts(changes.subspan(index, end_index - index));
    batch.add_change(merged);
    batch.flush_changes();
  }
  batch.flush_changes();
}

}  // namespace nsrebuild::publish
