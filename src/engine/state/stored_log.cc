#include "engine/state/stored_log.h"

#include "store/omap_paging.h"

namespace nsrebuild::engine {
namespace {

// Returns the first missing key, if there is one.
std::optional<std::string> read_batches(const JobContext& context, StoredLog& log) {
  const SnapshotInfo& snapshot = log.snapshot;
  for (uint64_t index = 0; index < snapshot.batch_count; ++index) {
    const std::string key = get_snapshot_batch_key(snapshot, index);
    OmapValues values = read_job_keys(context, {key});
    if (values.empty()) return key;
    log.batches.emplace_back(key, std::move(values[key]));
  }
  uint64_t index = snapshot.log_length;
  if (index == log.log_length) return std::nullopt;
  store::for_each_omap_entry(context.store, context.get_object_id(kJobObjectName), "log.",
                             [&](const std::string& key, const std::string& value) {
                               if (index == log.log_length || key != get_log_key(index)) return;
                               log.batches.emplace_back(key, value);
                               ++index;
                             });
  return index == log.log_length ? std::nullopt : std::optional(get_log_key(index));
}

}  // namespace

// A batch is never rewritten under its key, and is removed only together with a change of the snapshot.
StoredLog read_stored_log(const JobContext& context) {
  std::optional<SnapshotInfo> previous_snapshot;
  std::string missing_key;
  while (true) {
    const OmapValues values = read_job_keys(context, {kControlKey, kRevokedRunsKey, kSnapshotKey});
    const auto snapshot = decode_job_key<SnapshotInfo>(values, kSnapshotKey).value_or(SnapshotInfo());
    StoredLog log{decode_control(context, values).log_length, snapshot,
                  decode_job_key<std::set<RunId>>(values, kRevokedRunsKey).value_or(std::set<RunId>())};
    if (log.log_length == 0) return log;
    if (std::exchange(previous_snapshot, snapshot) == snapshot) throw_corrupt_job_key(missing_key);
    const std::optional<std::string> key = read_batches(context, log);
    if (!key) return log;
    missing_key = *key;
  }
}

}  // namespace nsrebuild::engine
