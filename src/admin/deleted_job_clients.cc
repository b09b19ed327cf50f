#include "admin/deleted_job_clients.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "admin/former_clients.h"
#include "base/text.h"
#include "engine/envelope.h"
#include "job/counter_object.h"
#include "store/omap_paging.h"

namespace nsrebuild::admin {
namespace {

// Stored.
struct DeletedJobRecord {
  bool unused_flag = false;  // Only 0.3.0 reads it.
  FormerClients clients;     // Only FormerClients::ambiguous is read.
  NSREBUILD_FIELDS(unused_flag, clients)
};

std::string format_key_prefix(uint64_t failure_id) { return fmt::format("fence/{}/", failure_id); }

}  // namespace

void store_clients_of_deleted_job(const job::RecoveryJob& job) {
  DeletedJobRecord record;
  try {
    record.clients.ambiguous = read_former_clients(job).ambiguous;
  } catch (const store::StoreError&) {
    throw;
  } catch (const Error& error) {
    spdlog::debug("the client fence of job {} is corrupt: {}", job.get_number(), error.what());
  }
  if (record.clients.ambiguous.empty()) return;
  const job::Control control = job.get_control_object().read_control();
  store::WriteRequest request{.object = job::get_counter_object(job.get_counter().get_series())};
  for (const uint64_t failure_id : {job.get_parameters().last_failure_id, control.blocked_failure_id})
    request.set_omap[format_key_prefix(failure_id) + std::to_string(job.get_number())] =
        engine::encode_record(record);
  job.get_store().write_object(request);
}

std::vector<store::ClientInstance> read_clients_of_deleted_jobs(const job::RecoveryJob& job) {
  std::vector<store::ClientInstance> clients;
  store::for_each_omap_entry(
      job.get_store(), job::get_counter_object(job.get_counter().get_series()),
      format_key_prefix(job.get_parameters().last_failure_id),
      [&](const std::string& key, const std::string& value) {
        if (const auto record = engine::decode_record<DeletedJobRecord>(value)) {
          std::ranges::copy(record->clients.ambiguous, std::back_inserter(clients));
        } else {
          spdlog::warn("the ambiguous sessions of a deleted job are not listed: the key '{}' is corrupt",
                       escape_name(key));
        }
      });
  return clients;
}

}  // namespace nsrebuild::admin
