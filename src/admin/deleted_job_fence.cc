#include "admin/deleted_job_fence.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "engine/envelope.h"
#include "store/omap_paging.h"

namespace nsrebuild::admin {
namespace {

store::ObjectId get_counter_object(const job::RecoveryJob& job) {
  const job::JobSeries& series = job.get_counter().get_series();
  return {series.state_pool, "", fmt::format("fs{}", series.filesystem_id)};
}

std::string format_key_prefix(uint64_t failure_id) { return fmt::format("fence/{}/", failure_id); }

}  // namespace

void store_deleted_job_fence(const job::RecoveryJob& job) {
  const job::Control control = job.get_control_object().read_control();
  DeletedJobFence record{control.has_writes()};
  try {
    record.fence = read_former_clients(job);
  } catch (const store::StoreError&) {
    throw;
  } catch (const Error& error) {
    spdlog::debug("the client fence of job {} is corrupt: {}", job.get_number(), error.what());
  }
  if (!record.fence.has_lost_records) return;
  record.fence.pending.clear();
  record.fence.blocklisted.clear();
  store::WriteRequest request{.object = get_counter_object(job)};
  for (const uint64_t failure_id : {job.get_parameters().last_failure_id, control.blocked_failure_id})
    request.set_omap[format_key_prefix(failure_id) + std::to_string(job.get_number())] =
        engine::encode_record(record);
  job.get_store().write_object(request);
}

std::vector<DeletedJobFence> read_deleted_job_fences(const job::RecoveryJob& job) {
  const DeletedJobFence corrupt_record{
      true,
      {.has_lost_records = true, .unlisted_reason = "a deleted job's record of lost sessions is corrupt"}};
  std::vector<DeletedJobFence> records;
  store::for_each_omap_entry(
      job.get_store(), get_counter_object(job), format_key_prefix(job.get_parameters().last_failure_id),
      [&](const std::string& /*key*/, const std::string& value) {
        records.push_back(engine::decode_record<DeletedJobFence>(value).value_or(corrupt_record));
      });
  return records;
}

}  // namespace nsrebuild::admin
