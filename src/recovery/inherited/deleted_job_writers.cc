#include "recovery/inherited/deleted_job_writers.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "engine/envelope.h"
#include "job/counter_object.h"
#include "recovery/inherited/earlier_plan.h"
#include "recovery/inherited_evidence.h"
#include "store/omap_paging.h"

namespace nsrebuild::recovery {
namespace {

constexpr size_t kMaxChunkBytes = 256 << 10;

// Stored in the object's data, after all chunks.
struct Header {
  uint64_t job_number = 0;
  uint64_t last_failure_id = 0;  // Of the MDS map at the deletion.
  NSREBUILD_FIELDS(job_number, last_failure_id)
};

// Stored in an omap value.
struct Chunk {
  std::string dataset;
  std::vector<std::pair<uint64_t, std::string>> records;
  NSREBUILD_FIELDS(dataset, records)
};

store::ObjectId get_writers_object(const job::RecoveryJob& job) {
  store::ObjectId object = job::get_counter_object(job.get_counter().get_series());
  object.name += ".last_writers";
  return object;
}

// Returns 0 unless the object is complete, and is of `last_failure_id`.
uint64_t read_stored_job_number(const job::RecoveryJob& job, uint64_t last_failure_id) {
  const std::optional<Header> header = engine::decode_record<Header>(
      job.get_store().read_object({.object = get_writers_object(job), .data = store::ByteRange{}}).data);
  return header && header->last_failure_id == last_failure_id ? header->job_number : 0;
}

// Whether `job` has a readable plan, and no MDS has run since.
bool has_current_plan(const job::RecoveryJob& job, const store::FilesystemInfo& filesystem) {
  try {
    return job.get_parameters().format_version >= 3 && !job.has_mds_run(filesystem) &&
           job.read_plan_summary();
  } catch (const store::StoreError&) {
    throw;
  } catch (const Error& error) {
    spdlog::debug("the plan of job {} is unreadable: {}", job.get_number(), error.what());
    return false;
  }
}

// Returns the number of chunks.
size_t store_chunks(const job::RecoveryJob& job) {
  EarlierPlan plan(job, job.get_number());
  size_t chunk_count = 0;
  for (const std::string& dataset : list_writer_datasets()) {
    Chunk chunk{dataset};
    size_t chunk_bytes = 0;
    const auto flush_chunk = [&] {
      if (std::exchange(chunk_bytes, 0) == 0) return;
      job.get_store().write_object(
          {.object = get_writers_object(job),
           .set_omap = {{std::to_string(chunk_count++), engine::encode_record(chunk)}},
           .ignores_full_flag = true});
      chunk.records.clear();
    };
    plan.read_entries(dataset, {}, [&](uint64_t key, std::string_view payload) {
      chunk.records.emplace_back(key, payload);
      chunk_bytes += sizeof(key) + payload.size();
      if (chunk_bytes >= kMaxChunkBytes) flush_chunk();
    });
    flush_chunk();
  }
  return chunk_count;
}

}  // namespace

void store_writers_of_deleted_job(const job::RecoveryJob& job) {
  const store::FilesystemInfo filesystem =
      job.get_backend().cluster.get_filesystem(job.get_parameters().filesystem_name);
  const bool is_offline = filesystem.up_ranks.empty();
  const uint64_t stored_number = is_offline ? read_stored_job_number(job, filesystem.last_failure_id) : 0;
  const bool has_records = is_offline && has_current_plan(job, filesystem);
  // The datasets of a job include those of its predecessors.
  if (stored_number > 0 && (!has_records || stored_number >= job.get_number())) return;
  if (job.get_store().read_object({get_writers_object(job)}).exists)
    job.get_store().write_object(
        {.object = get_writers_object(job), .remove = true, .ignores_full_flag = true});
  if (!has_records || store_chunks(job) == 0) return;
  job.get_store().write_object(
      {.object = get_writers_object(job),
       .replace_data = engine::encode_record(Header{job.get_number(), filesystem.last_failure_id}),
       .ignores_full_flag = true});
}

bool read_writers_of_deleted_job(const job::RecoveryJob& job, uint64_t job_number,
                                 const WriterConsumer& consume) {
  if (read_stored_job_number(job, job.get_parameters().last_failure_id) <= job_number) return false;
  const store::ObjectId object = get_writers_object(job);
  store::for_each_omap_entry(
      job.get_store(), object, "", [&](const std::string& /*key*/, const std::string& value) {
        const std::optional<Chunk> chunk = engine::decode_record<Chunk>(value);
        if (!chunk) return spdlog::warn("part of object {} in the state pool is corrupt", object.name);
        for (const auto& [key, payload] : chunk->records) consume(chunk->dataset, key, payload);
      });
  return true;
}

}  // namespace nsrebuild::recovery
