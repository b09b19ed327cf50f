#include "job/filesystem_writer.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <numeric>

#include "job/own_writes.h"
#include "job/writer_registry.h"
#include "store/operation_queue.h"

namespace nsrebuild::job {
namespace {

// A larger batch may take long, so it repeats the precondition at intervals.
constexpr size_t kMaxWritesPerCheck = 512;

}  // namespace

GuardedWrite::GuardedWrite(std::optional<uint64_t> observed_version, store::WriteRequest change)
    : request_(std::move(change)) {
  request_.require_absent = !observed_version;
  request_.require_exists = false;
  request_.require_version = observed_version;
  request_.require_omap.clear();
}

bool is_placeholder(const store::ReadResult& object) {
  return object.exists && object.size == 0 && object.xattrs.empty() && object.omap_header.empty();
}

FilesystemWriter::FilesystemWriter(RecoveryJob job, Precondition precondition)
    : job_(std::move(job)), precondition_(std::move(precondition)) {}

FilesystemWriter::FilesystemWriter(RecoveryJob job, uint64_t lease_id, Precondition precondition)
    : job_(std::move(job)), lease_id_(lease_id), precondition_(std::move(precondition)) {}

void FilesystemWriter::check_precondition() const {
  const Control control = job_.get_control_object().read_control();
  if (lease_id_ && !control.is_lease_holder(*lease_id_)) {
    throw Error("the mount has lost its write lease", ExitCode::kRefused);
  }
  precondition_(control);
  // A job is in a final phase before it is deleted or gets a successor.
  if (is_final_phase(control.phase) && !job_.is_newest()) {
    throw Error(fmt::format("job {} was deleted or replaced by a later job", job_.get_number()),
                ExitCode::kRefused);
  }
}

std::vector<store::WriteResult> FilesystemWriter::write_objects(std::vector<GuardedWrite> writes) const {
  if (writes.empty()) return {};
  std::vector<store::WriteRequest> requests;
  std::map<size_t, store::WriteRequest> changes_to_absent_objects;  // By index in `writes`.
  const uint64_t own_mtime_ns = make_own_mtime_ns(job_.get_backend().runtime);
  for (GuardedWrite& write : writes) {
    if (!write.request_.mtime_ns) write.request_.mtime_ns = own_mtime_ns;
    write.request_.ignores_full_flag |=
        write.request_.object.pool == job_.get_parameters().settings.metadata_pool;
    if (write.request_.require_absent) {
      const store::WriteRequest& change = changes_to_absent_objects[requests.size()] =
          std::move(write.request_);
      requests.push_back({.object = change.object,
                          .require_absent = true,
                          .mtime_ns = change.mtime_ns,
                          .ignores_full_flag = change.ignores_full_flag});
    } else {
      requests.push_back(std::move(write.request_));
    }
  }
  std::optional<WriterRegistration> registration;
  if (!lease_id_) registration.emplace(job_, !changes_to_absent_objects.empty());
  std::exception_ptr failure;
  std::vector<store::WriteResult> results = check_and_write(requests, failure);

  std::erase_if(changes_to_absent_objects, [&](const auto& entry) { return !results[entry.first].applied; });
  requests.clear();
  for (auto& [index, change] : changes_to_absent_objects)
    requests.push_back(GuardedWrite(results[index].version, std::move(change)).request_);
  const std::vector<store::WriteResult> second_results = check_and_write(requests, failure);
  std::vector<store::WriteRequest> placeholder_removals;
  for (size_t position = 0; const auto& [index, change] : changes_to_absent_objects) {
    const store::WriteRequest& request = requests[position];
    results[index] = second_results[position++];
    if (failure && !results[index].applied) {
      placeholder_removals.push_back(
          {.object = request.object, .require_version = request.require_version, .remove = true});
    }
  }
  if (!placeholder_removals.empty()) job_.get_backend().unrestricted_store_.write_batch(placeholder_removals);
  if (registration) registration->remove_entry();
  if (failure) std::rethrow_exception(failure);
  return results;
}

bool FilesystemWriter::write_object(GuardedWrite write) const {
  return write_objects({std::move(write)}).front().applied;
}

void FilesystemWriter::update_objects(const std::vector<store::ReadRequest>& reads,
                                      const ChangeFunction& make_change) const {
  std::vector<size_t> pending_indexes(reads.size());
  std::iota(pending_indexes.begin(), pending_indexes.end(), 0);
  const auto is_inspected = [&](const store::ObjectId& object) {
    return inspect_data_object_ && object.pool != job_.get_location().pool &&
           object.pool != job_.get_parameters().settings.metadata_pool;
  };
  while (!pending_indexes.empty()) {
    std::vector<store::ReadRequest> pending_reads;
    pending_reads.reserve(pending_indexes.size());
    for (const size_t index : pending_indexes)
      pending_reads.emplace_back(reads[index]).truncate_sequence |= is_inspected(reads[index].object);
    const std::vector<store::ReadResult> objects = job_.get_store().read_batch(pending_reads);

    std::vector<GuardedWrite> writes;
    std::vector<size_t> written_indexes;
    for (size_t position = 0; position < objects.size(); ++position) {
      const store::ReadResult& object = objects[position];
      const size_t index = pending_indexes[position];
      std::optional<store::WriteRequest> change = make_change(index, object);
      if (!change) continue;
      change->object = reads[index].object;
      if (is_inspected(change->object)) inspect_data_object_(change->object, object);
      writes.emplace_back(object.exists ? std::optional(object.version) : std::nullopt, std::move(*change));
      written_indexes.push_back(index);
    }
    const std::vector<store::WriteResult> results = write_objects(std::move(writes));
    pending_indexes.clear();
    for (size_t position = 0; position < results.size(); ++position) {
      if (!results[position].applied) pending_indexes.push_back(written_indexes[position]);
    }
  }
}

std::vector<store::WriteResult> FilesystemWriter::check_and_write(
    std::span<const store::WriteRequest> requests, std::exception_ptr& failure) const {
  const auto passes_precondition = [&] {
    try {
      if (!failure) check_precondition();
    } catch (...) {
      failure = std::current_exception();
    }
    return !failure;
  };
  if (requests.empty() || !passes_precondition()) return std::vector<store::WriteResult>(requests.size());
  spdlog::debug("writing {} objects of the filesystem, starting with {}", requests.size(),
                requests.front().object.name);
  store::ObjectStore& store = job_.get_backend().unrestricted_store_;
  ++unconfirmed_batch_count_;
  std::vector<store::WriteResult> results =
      requests.size() > kMaxWritesPerCheck ? store.open_queue()->write_batch(requests, passes_precondition)
                                           : store.write_batch(requests);
  --unconfirmed_batch_count_;
  return results;
}

}  // namespace nsrebuild::job
