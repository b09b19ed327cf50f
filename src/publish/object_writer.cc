#include "publish/object_writer.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/text.h"
#include "publish/former_primaries.h"
#include "publish/replay_block.h"
#include "store/omap_paging.h"

namespace nsrebuild::publish {
namespace {

using plan::ObjectChange;
using plan::ValueChange;

// The state of an object, compared with the values that one change lists.
struct Observation {
  bool exists = false;
  uint64_t version = 0;
  bool matches_prior = false;
  bool matches_planned = false;
  bool has_unplanned_contents = false;  // The job created it, and another program has added to it.
  bool is_between_passes = false;       // It has one side, except for what WritePass::kRemovals changes.
  bool may_have_own_version = false;    // The job may have written it without changing the listed values.
};

enum class Action : uint8_t { kNone, kCreate, kWrite, kRemove, kTouch, kConflict };

struct PendingChange {
  const ObjectChange* change = nullptr;
  std::optional<uint64_t>* final_version = nullptr;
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

Side get_replaced_side(WriteMode mode) {
  return mode == WriteMode::kApply ? &ValueChange::prior : &ValueChange::planned;
}

// `stored` is sorted by key.
template <class Entries>
bool match_entries(const std::map<std::string, ValueChange>& changes, const Entries& stored, Side side,
                   bool allows_removals = false) {
  auto entry = stored.begin();
  for (const auto& [key, value] : changes) {
    while (entry != stored.end() && entry->first < key) ++entry;
    const bool is_present = entry != stored.end() && entry->first == key;
    const auto is_stored = [&](const std::optional<std::string>& expected) {
      return is_present ? expected == entry->second : !expected;
    };
    if (is_stored(value.*side)) continue;
    if (!allows_removals || !is_former_primary(key, value, side) ||
        !is_stored(get_value_between_passes(key, value, side)))
      return false;
  }
  return true;
}

bool match_contents(const ObjectChange& change, const store::ReadResult& stored, Side side,
                    bool allows_removals = false) {
  const auto match_bytes = [side](const std::optional<ValueChange>& value, const std::string& bytes) {
    return !value || ((*value).*side).value_or("") == bytes;
  };
  const bool matches_header =
      match_bytes(change.omap_header, stored.omap_header) ||
      (allows_removals &&
       are_equal_except_removals(((*change.omap_header).*side).value_or(""), stored.omap_header));
  return matches_header && match_bytes(change.data, stored.data) &&
         match_entries(change.omap, stored.omap, side, allows_removals) &&
         match_entries(change.xattrs, stored.xattrs, side);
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

Observation observe_object(const ObjectChange& change, store::ReadResult stored) {
  const bool is_blocked_pointer = remove_replay_block(change.object, stored.data);
  // An object that was absent matches only if it is a placeholder. The header arrives with the last part.
  const bool is_foreign = !change.prior_version && (stored.size != 0 || !stored.omap_header.empty());
  Observation object{
      stored.exists, stored.version, !is_foreign && match_contents(change, stored, &ValueChange::prior),
      match_contents(change, stored, &ValueChange::planned), has_unplanned_contents(change, stored)};
  if (!change.prior_version || stored.mtime_ns != change.prior_mtime_ns) return object;
  object.is_between_passes = !object.matches_prior && !object.matches_planned &&
                             (match_contents(change, stored, &ValueChange::prior, true) ||
                              match_contents(change, stored, &ValueChange::planned, true));
  // A part without the header is followed by others, whose keys WritePass::kRemovals may have removed.
  object.may_have_own_version = is_blocked_pointer || (!change.omap.empty() && !change.omap_header);
  return object;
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
  if (object.is_between_passes) return Action::kWrite;
  // A later part, or a placeholder, has a version that a publisher produced.
  const bool has_expected_version =
      has_prior_version || !change.prior_version || change.part_index > 0 || object.may_have_own_version;
  return object.matches_prior && has_expected_version ? Action::kWrite : Action::kConflict;
}

Action choose_revert_action(const ObjectChange& change, const Observation& object) {
  if (!object.exists) {
    if (!change.prior_version) return Action::kNone;
    return change.removes_object ? Action::kCreate : Action::kConflict;
  }
  if (!change.prior_version) return object.has_unplanned_contents ? Action::kConflict : Action::kRemove;
  if (!object.matches_prior && !object.matches_planned && !object.is_between_passes) return Action::kConflict;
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

[[noreturn]] void throw_conflict(const job::FilesystemWriter& writer, const store::ObjectId& object) {
  // Once the precondition has ended, others may change the object.
  writer.check_precondition();
  throw Error(
      fmt::format("object '{}' in pool {} was modified by another program after the plan was "
                  "made; `nsrebuild recover --restart{}` makes a new plan",
                  escape_name(object.name), object.pool, writer.get_job().format_options()));
}

// Writes changes to distinct objects, in rounds of reading and writing.
class BatchWriter {
 public:
  BatchWriter(const job::FilesystemWriter& writer, WriteMode mode, const ChangeFilter& filter)
      : writer_(writer), mode_(mode), filter_(filter) {}

  // flush_changes sets `final_version`, unless the filter skips `change`.
  void add_change(const ObjectChange& change, bool may_be_between_passes,
                  std::optional<uint64_t>& final_version) {
    PendingChange& pending = pending_.emplace_back(PendingChange{&change, &final_version});
    // The first write needs no read: its guard checks that the object is as the plan saw it.
    if (mode_ == WriteMode::kApply && change.part_index == 0 && !may_be_between_passes) {
      pending.observation = {change.prior_version.has_value(), change.prior_version.value_or(0), true, false};
    }
  }

  // Returns the results of `further_writes`, which share the first round. A guard fails only after another
  // process's write, so the rounds end.
  std::vector<store::WriteResult> flush_changes(std::vector<job::GuardedWrite> further_writes = {}) {
    std::vector<store::WriteResult> further_results = run_round(std::move(further_writes));
    while (!pending_.empty()) run_round({});
    return further_results;
  }

 private:
  void read_objects() {
    std::vector<store::ReadRequest> requests;
    for (const PendingChange& pending : pending_) {
      if (!pending.observation) requests.push_back(make_read_request(*pending.change));
    }
    if (requests.empty()) return;
    std::vector<store::ReadResult> results = store::read_all_pages(writer_.get_job().get_store(), requests);
    auto result = results.begin();
    for (PendingChange& pending : pending_) {
      if (!pending.observation) pending.observation = observe_object(*pending.change, std::move(*result++));
    }
    if (filter_) remove_skipped_changes();
  }

  void remove_skipped_changes() {
    std::vector<const ObjectChange*> changes;
    changes.reserve(pending_.size());
    for (const PendingChange& pending : pending_) changes.push_back(pending.change);
    const std::vector<bool> is_skipped = filter_(changes);
    std::vector<PendingChange> remaining;
    for (size_t index = 0; index < pending_.size(); ++index) {
      if (!is_skipped[index]) remaining.push_back(pending_[index]);
    }
    pending_ = std::move(remaining);
  }

  void choose_actions() {
    for (PendingChange& pending : pending_) {
      pending.action = choose_action(*pending.change, *pending.observation, mode_);
      if (pending.action == Action::kConflict) throw_conflict(writer_, pending.change->object);
      if (pending.action == Action::kNone) *pending.final_version = pending.observation->version;
    }
    std::erase_if(pending_, [](const PendingChange& pending) { return pending.action == Action::kNone; });
  }

  // Returns the results of `writes`.
  std::vector<store::WriteResult> run_round(std::vector<job::GuardedWrite> writes) {
    read_objects();
    choose_actions();
    const size_t further_count = writes.size();
    for (PendingChange& pending : pending_) {
      const Observation object = *std::exchange(pending.observation, std::nullopt);
      writes.emplace_back(object.exists ? std::optional(object.version) : std::nullopt,
                          make_write_request(pending, mode_));
    }
    std::vector<store::WriteResult> results = writer_.write_objects(std::move(writes));
    for (size_t index = further_count; index < results.size(); ++index) {
      if (results[index].applied) *pending_[index - further_count].final_version = results[index].version;
    }
    std::erase_if(pending_, [](const PendingChange& pending) { return pending.final_version->has_value(); });
    results.resize(further_count);
    return results;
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

// Calls `consume` with all parts of each object for which needs_all_parts holds, and with each other part.
void for_each_part_group(std::span<const ObjectChange> changes, WriteMode mode, WritePass pass,
                         const std::function<void(std::span<const ObjectChange>)>& consume) {
  for (size_t index = 0, end_index = 1; index < changes.size(); index = end_index++) {
    while (needs_all_parts(changes[index], mode, pass) && end_index < changes.size() &&
           changes[end_index].part_index > 0)
      ++end_index;
    consume(changes.subspan(index, end_index - index));
  }
}

// Returns the keys of `parts` that have a former primary dentry, and their header.
ObjectChange select_former_primaries(std::span<const ObjectChange> parts, Side side) {
  const ObjectChange& last = parts.back();
  ObjectChange removal{
      .object = last.object, .prior_version = last.prior_version, .omap_header = last.omap_header};
  for (const ObjectChange& part : parts) {
    std::ranges::copy_if(part.omap, std::inserter(removal.omap, removal.omap.end()), [&](const auto& entry) {
      return is_former_primary(entry.first, entry.second, side);
    });
  }
  return removal;
}

// Returns the write that removes the former primary dentries of `removal` from `stored`.
store::WriteRequest make_removal_request(const ObjectChange& removal, const store::ReadResult& stored,
                                         Side side) {
  store::WriteRequest request{.object = removal.object, .mtime_ns = 0, .ignores_full_flag = true};
  std::string header = stored.omap_header;
  for (const auto& [key, value] : stored.omap) {
    const ValueChange& expected = removal.omap.at(key);
    if (value != expected.*side) continue;
    if (auto link = get_value_between_passes(key, expected, side)) {
      request.set_omap.emplace(key, std::move(*link));
    } else {
      request.remove_omap_keys.push_back(key);
      subtract_entry(header, value);
    }
  }
  if (!removal.omap_header) return request;
  if (side == &ValueChange::planned) restore_fnode_version(header, removal.omap_header->prior.value_or(""));
  request.omap_header = std::move(header);
  return request;
}

// It needs no read: its guard checks that the object is as the plan saw it.
job::GuardedWrite make_first_removal(const ObjectChange& removal) {
  store::ReadResult stored;
  if (removal.omap_header) stored.omap_header = removal.omap_header->prior.value_or("");
  for (const auto& [key, value] : removal.omap) stored.omap.emplace_back(key, value.prior.value());
  return {removal.prior_version.value(), make_removal_request(removal, stored, &ValueChange::prior)};
}

// `removals` are from select_former_primaries. WritePass::kRemainder checks the other values.
void remove_former_primaries(const job::FilesystemWriter& writer, std::span<const ObjectChange> removals,
                             WriteMode mode, const ChangeFilter& filter) {
  std::vector<store::ReadRequest> reads;
  std::ranges::transform(removals, std::back_inserter(reads), make_read_request);
  writer.update_objects(
      reads, [&](size_t index, const store::ReadResult& stored) -> std::optional<store::WriteRequest> {
        const ObjectChange& removal = removals[index];
        store::WriteRequest request = make_removal_request(removal, stored, get_replaced_side(mode));
        const bool has_former_primary = !request.remove_omap_keys.empty() || !request.set_omap.empty();
        const bool is_modified =
            (has_former_primary && mode == WriteMode::kApply && stored.version != removal.prior_version) ||
            std::ranges::any_of(stored.omap, [&](const auto& entry) {
              const ValueChange& expected = removal.omap.at(entry.first);
              return entry.second != expected.prior && entry.second != expected.planned;
            });
        if (is_modified && mode != WriteMode::kRollBack && !(filter && filter(std::array{&removal}).front()))
          throw_conflict(writer, removal.object);
        if (is_modified || !has_former_primary) return std::nullopt;
        return request;
      });
}

}  // namespace

bool needs_all_parts(const ObjectChange& change, WriteMode mode, WritePass pass) {
  if (!change.prior_version) return mode != WriteMode::kApply && mode != WriteMode::kInvalidate;
  return pass == WritePass::kRemovals && !change.removes_object;
}

std::vector<std::optional<uint64_t>> write_changes(const job::FilesystemWriter& writer,
                                                   std::span<const ObjectChange> changes, WriteMode mode,
                                                   const ChangeFilter& filter, WritePass pass) {
  const Side side = get_replaced_side(mode);
  BatchWriter batch(writer, mode, filter);
  std::vector<std::optional<uint64_t>> versions(changes.size());
  std::vector<ObjectChange> removals;
  for_each_part_group(changes, mode, pass, [&](std::span<const ObjectChange> parts) {
    const RemovalKind kind =
        pass == WritePass::kOnly ? RemovalKind::kNone : classify_removal(parts.front(), side);
    if (pass == WritePass::kRemovals && kind != RemovalKind::kWhole) {
      if (kind == RemovalKind::kNone && parts.size() == 1) return;
      if (ObjectChange removal = select_former_primaries(parts, side); !removal.omap.empty())
        removals.push_back(std::move(removal));
      return;
    }
    if (pass == WritePass::kRemainder && kind == RemovalKind::kWhole) return;
    if (parts.front().part_index > 0) batch.flush_changes();
    std::optional<uint64_t>& version = versions[&parts.back() - changes.data()];
    if (parts.size() == 1) return batch.add_change(parts.front(), kind == RemovalKind::kSeparate, version);
    const ObjectChange merged = merge_parts(parts);
    batch.add_change(merged, false, version);
    batch.flush_changes();
  });
  std::vector<job::GuardedWrite> first_removals;
  if (mode == WriteMode::kApply)
    std::ranges::transform(removals, std::back_inserter(first_removals), make_first_removal);
  const std::vector<store::WriteResult> results = batch.flush_changes(std::move(first_removals));
  std::vector<ObjectChange> remaining_removals;
  for (size_t index = 0; index < removals.size(); ++index) {
    if (results.empty() || !results[index].applied) remaining_removals.push_back(std::move(removals[index]));
  }
  remove_former_primaries(writer, remaining_removals, mode, filter);
  return versions;
}

uint64_t count_irreversible_insertions(store::ObjectReader& reader, std::span<const ObjectChange> changes) {
  std::vector<ObjectChange> insertions;
  std::vector<store::ReadRequest> requests;
  for_each_part_group(changes, WriteMode::kRollBack, WritePass::kOnly, [&](auto parts) {
    if (parts.front().omap.empty()) return;
    requests.push_back(make_read_request(insertions.emplace_back(merge_parts(parts))));
  });
  const std::vector<store::ReadResult> results = store::read_all_pages(reader, requests);
  uint64_t count = 0;
  for (size_t index = 0; index < results.size(); ++index) {
    const ObjectChange& change = insertions[index];
    if (choose_revert_action(change, observe_object(change, results[index])) != Action::kConflict) continue;
    count += std::ranges::any_of(results[index].omap, [&](const auto& entry) {
      const auto found = change.omap.find(entry.first);
      if (found == change.omap.end()) return false;
      const auto& [prior, planned] = found->second;
      // The other program may have changed the inserted dentry itself.
      return is_former_primary(entry.first, {prior, planned}, &ValueChange::planned) &&
             !is_former_primary(entry.first, {entry.second, planned}, &ValueChange::planned);
    });
  }
  return count;
}

}  // namespace nsrebuild::publish
