#include "recovery/replica_comparison_task.h"

#include <fmt/format.h>

#include "engine/groups.h"

namespace nsrebuild::recovery {
namespace {

constexpr char kComparedObjectsCounter[] = "compared_objects";
constexpr char kComparedDigestedCounter[] = "compared_digested_objects";
constexpr char kCopyReadsCounter[] = "copy_reads";

const PgCopy* find_copy(std::span<const PgCopy> copies, uint64_t key) {
  const auto copy = std::ranges::find_if(copies, [&](const PgCopy& candidate) {
    return engine::do_ranges_overlap(candidate.keys, {key, key});
  });
  return copy == copies.end() ? nullptr : &*copy;
}

// An object of a comparison's input, or one with digests, or both.
struct Candidate {
  bool is_requested = false;
  bool has_unread_copy = false;
  uint32_t acting_count = 0;
  std::map<int32_t, uint64_t> digests;  // By OSD.

  void add_digest(const NamedDigest& digest) {
    acting_count = digest.copy_count;
    has_unread_copy |= digest.copy.osd < 0;
    if (digest.copy.osd >= 0) digests[digest.copy.osd] = digest.copy.digest;
  }

  // Whether an OSD lacks the object. Its devices then give no digest, like those of `damaged_osds`.
  bool has_absent_copy(std::set<int32_t> damaged_osds) const {
    for (const auto& [osd, digest] : digests) damaged_osds.insert(osd);
    return !has_unread_copy && damaged_osds.size() < acting_count;
  }

  // Returns the empty string if the digests are equal.
  std::string describe_difference() const {
    const auto is_equal = [&](const auto& entry) { return entry.second == digests.begin()->second; };
    if (std::ranges::all_of(digests, is_equal)) return "";
    std::vector<std::string> copies;
    copies.reserve(digests.size());
    for (const auto& [osd, digest] : digests)
      copies.push_back(fmt::format("osd.{} has digest {:08x}", osd, digest >> 32));
    return fmt::to_string(fmt::join(copies, ", "));
  }

  // The missing copies of a requested object are recorded, so that they are compared before it is written.
  bool is_proven_equal(uint32_t pool_size) const {
    return !digests.empty() && !has_unread_copy &&
           digests.size() >= (is_requested ? pool_size : acting_count) && describe_difference().empty();
  }
};

class ComparisonTask {
 public:
  ComparisonTask(engine::TaskContext& context, store::ReplicaComparator& comparator)
      : context_(context),
        comparator_(comparator),
        parameters_(deserialize<ComparisonParameters>(context.get_stage_parameters())),
        requests_(context.open_cursor(parameters_.input_dataset, context.get_range())) {
    if (parameters_.digested_pool_size > 0) digests_.emplace(context, kObjectDigestsDataset);
  }

  void compare_objects() {
    const auto compare_keys = [&](std::span<const uint64_t> keys) {
      for (const uint64_t key : keys) add_candidates(key);
      compare_pending_objects();
    };
    if (!digests_) return engine::for_each_key_batch(context_, {parameters_.input_dataset}, compare_keys);
    engine::for_each_key_batch(context_, {parameters_.input_dataset, kObjectDigestsDataset}, compare_keys);
  }

 private:
  void add_candidates(uint64_t key) {
    if (!pending_keys_.empty() && get_key_pool(key) != get_key_pool(pending_keys_.back().first))
      compare_pending_objects();
    std::map<std::string, Candidate> candidates;
    for (; requests_->is_valid() && requests_->get_key() == key; requests_->advance()) {
      std::string_view payload = requests_->get_payload();
      store::ReplicaRequest request;
      consume_serialized(payload, request);
      candidates[request.name].is_requested = true;
    }
    if (digests_)
      digests_->read_group(key, [&](NamedDigest&& digest) { candidates[digest.name].add_digest(digest); });
    if (parameters_.skipped_keys.contains_range({key, key})) return;
    const PgCopy* damaged_copy = find_copy(parameters_.damaged_copies, key);
    const PgCopy* sole_copy = find_copy(parameters_.sole_copies, key);
    for (auto& [name, candidate] : candidates) {
      if (damaged_copy != nullptr) {
        compare_undamaged_copies(key, name, damaged_copy->pg_id, candidate);
      } else if (candidate.is_proven_equal(parameters_.digested_pool_size)) {
        continue;
      } else if (sole_copy != nullptr) {
        write_result(key, {{name}, {.pg_id = sole_copy->pg_id, .is_undersized = true}}, candidate);
      } else {
        pending_requests_.push_back({name});
        pending_keys_.emplace_back(key, std::move(candidate));
      }
    }
  }

  // librados could reach the damaged replica, so the digests alone decide.
  void compare_undamaged_copies(uint64_t key, std::string_view name, std::string_view pg_id,
                                const Candidate& candidate) {
    std::set<int32_t> damaged_osds;
    for (const PgCopy& copy : parameters_.damaged_copies) {
      if (copy.pg_id == pg_id) damaged_osds.insert(copy.osd);
    }
    if (!candidate.has_absent_copy(damaged_osds))
      return write_unconfirmed_difference(key, name, pg_id, candidate);
    context_.get_output(kUnconfirmedDifferencesDataset)
        .append_record(key, fmt::format("of {} in PG {}, osd.{} has a copy, and another OSD has none", name,
                                        pg_id, candidate.digests.begin()->first));
  }

  // It confirms a difference of digests, which a write between them also causes.
  void compare_pending_objects() {
    if (pending_requests_.empty()) return;
    const std::vector<store::ReplicaResult> results = comparator_.compare_copies(
        get_key_pool(pending_keys_.front().first), pending_requests_, waits_for_recovery_);
    // The engine does not see the operations of the comparator's client.
    context_.add_counter(kComparedObjectsCounter, results.size());
    for (size_t index = 0; index < results.size(); ++index) {
      const store::ReplicaResult& result = results[index];
      const auto& [key, candidate] = pending_keys_[index];
      context_.add_counter(kCopyReadsCounter, result.read_count);
      if (candidate.acting_count > 0) context_.add_counter(kComparedDigestedCounter, 1);
      waits_for_recovery_ &= result.unread_osds.empty();
      write_result(key, {pending_requests_[index], result}, candidate);
    }
    pending_requests_.clear();
    pending_keys_.clear();
  }

  void write_result(uint64_t key, const ComparedObject& object, const Candidate& candidate) {
    const store::ReplicaResult& result = object.result;
    if (!result.difference.empty()) {
      context_.get_output(parameters_.difference_dataset).append_record(key, object);
    } else if (result.is_undersized || !result.unread_osds.empty()) {
      write_unconfirmed_difference(key, object.request.name, result.pg_id, candidate);
      if (candidate.is_requested) context_.get_output(parameters_.unread_dataset).append_record(key, object);
    }
  }

  void write_unconfirmed_difference(uint64_t key, std::string_view name, std::string_view pg_id,
                                    const Candidate& candidate) {
    if (const std::string difference = candidate.describe_difference(); !difference.empty()) {
      context_.get_output(kUnconfirmedDifferencesDataset)
          .append_record(key, fmt::format("of {} in PG {}, {}", name, pg_id, difference));
    }
  }

  engine::TaskContext& context_;
  store::ReplicaComparator& comparator_;
  const ComparisonParameters parameters_;
  const std::unique_ptr<engine::Cursor> requests_;
  std::optional<engine::GroupReader<NamedDigest>> digests_;
  bool waits_for_recovery_ = true;
  std::vector<store::ReplicaRequest> pending_requests_;       // Of one pool.
  std::vector<std::pair<uint64_t, Candidate>> pending_keys_;  // By index of pending_requests_.
};

}  // namespace

void compare_objects(engine::TaskContext& context, store::ReplicaComparator& comparator) {
  ComparisonTask(context, comparator).compare_objects();
}

}  // namespace nsrebuild::recovery
