#include "publish/log_reset.h"

#include <xxhash.h>

#include <set>

#include "engine/envelope.h"
#include "publish/object_stage.h"
#include "publish/replay_block.h"
#include "store/omap_paging.h"

namespace nsrebuild::publish {
namespace {

constexpr char kStageName[] = "record_log_reset";

// An omap value of the object "log_reset", under the name of a log object. Absence equals empty data.
struct LogObjectReset {
  uint64_t prior_hash = 0;
  std::string planned_data;
  NSREBUILD_FIELDS(prior_hash, planned_data)
};

uint64_t hash_data(std::string_view data) { return XXH3_64bits(data.data(), data.size()); }

store::ObjectId get_reset_object(const job::RecoveryJob& job) {
  return {job.get_location().pool, job.get_location().rados_namespace, "log_reset"};
}

void record_range(engine::TaskContext& context) {
  store::WriteRequest request{.object = deserialize<store::ObjectId>(context.get_stage_parameters())};
  for (auto cursor = context.open_cursor(publish::kSystemChangesDataset, context.get_range());
       cursor->is_valid(); cursor->advance()) {
    const auto change = cursor->get_record();
    if (!change.data || !publish::is_log_object(change.object)) continue;
    request.set_omap[change.object.name] = engine::encode_record(
        LogObjectReset{hash_data(change.data->prior.value_or("")), change.data->planned.value_or("")});
  }
  if (!request.set_omap.empty()) context.get_store().write_object(request);
}

struct ResetState {
  bool has_begun = false;
  bool covers_root_journal = false;  // The plan omits the objects of a journal that is already empty.
  std::map<cephfs::Rank, std::vector<job::GuardedWrite>> remaining_writes;
  std::set<cephfs::Rank> modified_ranks;
};

ResetState read_reset_state(const job::RecoveryJob& job) {
  ResetState state;
  const auto compare_object = [&](const std::string& name, const std::string& value) {
    const store::ObjectId object{job.get_parameters().settings.metadata_pool, "", name};
    const cephfs::ObjectId id = cephfs::parse_object_name(name).value();
    const cephfs::Rank rank = cephfs::get_inode_rank(id.inode);
    state.covers_root_journal |= id.inode == cephfs::get_journal_inode(0) && id.index > 0;
    store::ReadResult stored = job.get_store().read_object({.object = object, .data = store::ByteRange{}});
    const bool is_blocked_pointer = remove_replay_block(object, stored.data);
    const auto reset = engine::decode_record<LogObjectReset>(value);
    if (reset && stored.data == reset->planned_data) {
      state.has_begun |= !is_blocked_pointer;  // The block creates an absent pointer.
    } else if (reset && hash_data(stored.data) == reset->prior_hash) {
      store::WriteRequest change{.object = object, .remove = reset->planned_data.empty(), .mtime_ns = 0};
      if (!change.remove) change.replace_data = reset->planned_data;
      state.remaining_writes[rank].emplace_back(stored.exists ? std::optional(stored.version) : std::nullopt,
                                                std::move(change));
    } else {
      state.modified_ranks.insert(rank);
    }
  };
  store::for_each_omap_entry(job.get_store(), get_reset_object(job), "", compare_object);
  return state;
}

}  // namespace

void register_log_reset_task(engine::TaskRegistry& registry) { registry[kStageName] = record_range; }

void record_log_reset(engine::StageRunner& runner, const job::RecoveryJob& job,
                      const std::string& progress_label) {
  runner.run_stage({.name = kStageName,
                    .function = kStageName,
                    .progress_label = progress_label,
                    .parameters = serialize(get_reset_object(job)),
                    .inputs = {std::string(publish::kSystemChangesDataset)},
                    .record_cost_us = 500});
}

bool has_modified_logs(const job::RecoveryJob& job) { return !read_reset_state(job).modified_ranks.empty(); }

bool may_have_served_clients(const job::RecoveryJob& job) {
  const ResetState state = read_reset_state(job);
  return !state.covers_root_journal || !state.modified_ranks.empty();
}

void complete_log_reset(const job::FilesystemWriter& writer) {
  ResetState state = read_reset_state(writer.get_job());
  if (!state.has_begun) return;
  for (auto& [rank, writes] : state.remaining_writes) {
    if (!state.modified_ranks.contains(rank)) writer.write_objects(std::move(writes));
  }
}

}  // namespace nsrebuild::publish
