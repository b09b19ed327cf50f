#include "job/state_pointer.h"

#include <fmt/format.h>

#include "engine/envelope.h"

namespace nsrebuild::job {

StatePointer::StatePointer(const Backend& backend, store::PoolId metadata_pool)
    : store_(backend.unrestricted_store_), object_{metadata_pool, "nsrebuild", "state_pointer"} {
  const store::ReadResult stored = store_.read_object({.object = object_, .data = store::ByteRange{}});
  if (!stored.exists) return;
  version_ = stored.version;
  if (const auto record = engine::decode_record<std::pair<JobSeries, bool>>(stored.data)) {
    std::tie(series_, is_finished_) = *record;
    return;
  }
  throw Error(
      fmt::format("the record of the filesystem's state pool is corrupt; run `rados -p {} -N {} rm {}`, "
                  "and give --state-pool if the latest job had it",
                  backend.cluster.get_pool(metadata_pool).name, object_.rados_namespace, object_.name),
      ExitCode::kRefused);
}

bool StatePointer::store_series(const JobSeries& series, bool is_finished) const {
  // Without a time of its own, the object leaves the pool's contents equal in every run.
  const store::WriteRequest request{.object = object_,
                                    .require_absent = !version_,
                                    .require_version = version_,
                                    .replace_data = engine::encode_record(std::pair(series, is_finished)),
                                    .mtime_ns = 0,
                                    .ignores_full_flag = true};
  return store_.write_object(request).applied;
}

bool StatePointer::remove_object() const {
  const store::WriteRequest request{
      .object = object_, .require_version = version_, .remove = true, .ignores_full_flag = true};
  return !version_ || store_.write_object(request).applied;
}

}  // namespace nsrebuild::job
