#include "publish/mds_interlock.h"

#include <algorithm>

#include "cephfs/session_map.h"
#include "evidence/system_object_key.h"
#include "job/interlock_keys.h"
#include "job/staleness.h"
#include "publish/object_lock.h"
#include "publish/object_stage.h"

namespace nsrebuild::publish {
namespace {

using job::kInterlockKey;
using OptionalWrite = std::optional<store::WriteRequest>;

// `read` is applied to the session map of each rank. The objects keep their mtime.
void update_session_maps(const job::FilesystemWriter& writer, store::ReadRequest read,
                         const std::function<OptionalWrite(size_t, const store::ReadResult&)>& make_change) {
  std::vector<store::ReadRequest> reads;
  for (const store::ObjectId& object : job::list_session_maps(writer.get_job().get_parameters().settings)) {
    read.object = object;
    reads.push_back(read);
  }
  writer.update_objects(reads, [&](size_t index, const store::ReadResult& stored) {
    OptionalWrite change = make_change(index, stored);
    if (change) {
      change->mtime_ns = 0;
      change->ignores_full_flag = true;
    }
    return change;
  });
}

void record_interlock(const job::RecoveryJob& job, bool is_held) {
  job.get_control_object().update_control([&](job::Control& control) { control.holds_interlock = is_held; });
}

// Once the keys are gone, nothing else shows that they have stopped each MDS that has failed so far.
void remove_keys(const job::FilesystemWriter& writer, const std::function<void()>& write_objects) {
  const job::RecoveryJob& job = writer.get_job();
  const store::FilesystemInfo filesystem =
      job.get_backend().cluster.get_filesystem(job.get_parameters().filesystem_name);
  if (filesystem.last_failure_id != job.get_parameters().last_failure_id && !job.has_mds_run(filesystem)) {
    job.get_control_object().update_control(
        [&](job::Control& control) { control.blocked_failure_id = filesystem.last_failure_id; });
  }
  write_objects();
  record_interlock(job, false);
}

// An MDS reads the interlock only if the object has a header.
store::WriteRequest make_prior_write(const plan::ObjectChange& part, bool keeps_interlock) {
  if (!part.prior_version) return {.remove = !keeps_interlock};
  store::WriteRequest request;
  if (part.data) request.replace_data = part.data->prior.value_or("");
  if (part.omap_header) request.omap_header = part.omap_header->prior.value_or("");
  if (keeps_interlock && request.omap_header == "") request.omap_header.reset();
  for (const auto& [key, value] : part.omap) request.set_omap[key] = value.prior.value();
  return request;
}

}  // namespace

void set_mds_interlock(const job::FilesystemWriter& writer) {
  const job::RecoveryJob& job = writer.get_job();
  for (const store::ObjectId& object : job::list_session_maps(job.get_parameters().settings))
    store_object_lock(job, object);
  update_session_maps(writer, {.omap_header = true}, [](size_t /*index*/, const store::ReadResult& stored) {
    store::WriteRequest change{.set_omap = {{kInterlockKey, ""}}};
    // An MDS reads the keys only if there is a header.
    if (stored.omap_header.empty()) change.omap_header = cephfs::encode_session_map_header({});
    return change;
  });
}

// An MDS that took a rank before the keys were stored has passed them, so the MDS map is read afterwards.
void hold_mds_interlock(const job::FilesystemWriter& writer) {
  const job::RecoveryJob& job = writer.get_job();
  if (job.holds_interlock()) return;
  record_interlock(job, false);
  set_mds_interlock(writer);
  job::require_not_stale(job);
  writer.check_precondition();
  record_interlock(job, true);
}

void reset_session_maps(const job::FilesystemWriter& writer) {
  hold_mds_interlock(writer);
  update_session_maps(writer, {}, [](size_t /*index*/, const store::ReadResult& stored) {
    store::WriteRequest change{.clear_omap = true,
                               .omap_header = cephfs::encode_session_map_header({}),
                               .set_omap = {{kInterlockKey, ""}}};
    if (stored.size > 0) change.replace_data = "";
    return change;
  });
}

void release_mds_interlock(const job::FilesystemWriter& writer) {
  remove_keys(writer, [&] {
    update_session_maps(writer, {.omap_keys = {kInterlockKey}},
                        [](size_t /*index*/, const store::ReadResult& stored) -> OptionalWrite {
                          if (stored.omap.empty()) return std::nullopt;
                          return store::WriteRequest{.remove_omap_keys = {kInterlockKey}};
                        });
  });
}

void restore_session_maps(const job::FilesystemWriter& writer, engine::DatasetReader& datasets,
                          bool keeps_interlock) {
  // For each rank, its writes in reverse order. The planned omap is empty, so the plan lists every prior key.
  std::vector<std::vector<store::WriteRequest>> writes;
  for (const store::ObjectId& object : job::list_session_maps(writer.get_job().get_parameters().settings)) {
    std::vector<store::WriteRequest>& rank_writes = writes.emplace_back();
    bool keeps_key = keeps_interlock;
    const uint64_t key = evidence::get_system_object_key(object.name);
    for (auto cursor = datasets.open_cursor(kSystemChangesDataset, {key, key}); cursor->is_valid();
         cursor->advance()) {
      const auto part = cursor->get_record();
      if (part.object != object) continue;
      rank_writes.push_back(make_prior_write(part, keeps_interlock));
      keeps_key |= part.omap.contains(kInterlockKey);
    }
    if (rank_writes.empty()) rank_writes.emplace_back();
    if (!keeps_key && !rank_writes.front().remove) rank_writes.front().remove_omap_keys = {kInterlockKey};
  }
  const auto write_objects = [&] {
    while (!std::ranges::all_of(writes, &std::vector<store::WriteRequest>::empty)) {
      update_session_maps(writer, {}, [&](size_t index, const store::ReadResult& stored) -> OptionalWrite {
        if (writes[index].empty() || (writes[index].back().remove && !stored.exists)) return std::nullopt;
        return writes[index].back();
      });
      for (std::vector<store::WriteRequest>& rank_writes : writes) {
        if (!rank_writes.empty()) rank_writes.pop_back();
      }
    }
  };
  keeps_interlock ? write_objects() : remove_keys(writer, write_objects);
}

}  // namespace nsrebuild::publish
