#include "job/filesystem_writer.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <numeric>

#include "job/own_writes.h"
#include "store/hedging.h"

namespace nsrebuild::job {
namespace {

// A busy OSD needs several hundred milliseconds.
constexpr std::chrono::seconds kMarkerHedgeDelay{1};

void check_control(const RecoveryJob& job, const FilesystemWriter::Precondition& precondition) {
  const Control control = job.get_control_object().read_control();
  precondition(control);
  // A job is in a final phase before it is deleted or gets a successor.
  if (is_final_phase(control.phase) && !job.is_newest()) {
    throw Error(fmt::format("job {} was deleted or replaced by a later job", job.get_number()),
                ExitCode::kRefused);
  }
}

bool has_any_marker(const RecoveryJob& job, const std::vector<store::ObjectId>& markers) {
  if (markers.empty()) return false;
  std::vector<store::ReadRequest> reads;
  reads.reserve(markers.size());
  for (const store::ObjectId& marker : markers) reads.push_back({marker});
  return store::read_first_of(job.get_store(), {std::move(reads)}, {.delay = kMarkerHedgeDelay})
      .front()
      .result.exists;
}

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
    : job_(std::move(job)),
      registration_(std::make_shared<WriterRegistration>(job_)),
      check_precondition_(
          [this, precondition = std::move(precondition)] { check_control(job_, precondition); }) {}

FilesystemWriter::FilesystemWriter(RecoveryJob job, uint64_t lease_id, Precondition precondition)
    : job_(std::move(job)), check_precondition_([this, lease_id, precondition = std::move(precondition)] {
        check_control(job_, [&](const Control& control) {
          if (!control.is_lease_holder(lease_id))
            throw Error("the mount has lost its write lease", ExitCode::kRefused);
          precondition(control);
        });
      }) {}

FilesystemWriter::FilesystemWriter(std::shared_ptr<WriterRegistration> registration, Phase phase,
                                   std::vector<store::ObjectId> markers, std::function<void()> check_task)
    : job_(registration->get_job()),
      registration_(std::move(registration)),
      check_precondition_([this, phase, markers = std::move(markers), check_task = std::move(check_task)] {
        const auto check_phase = [&] {
          check_control(job_, [&](const Control& control) {
            check_task();
            require_phase(control, phase, phase);
          });
        };
        // The markers outlive a control object that is lost, and a later job then replaces this one.
        if (registration_->confirm_entry(check_phase)) return;
        has_any_marker(job_, markers) ? check_task() : check_phase();
      }) {}

std::vector<bool> FilesystemWriter::write_objects(std::vector<GuardedWrite> writes) const {
  std::vector<store::WriteRequest> requests;
  std::map<size_t, store::WriteRequest> changes_to_absent_objects;  // By index in `writes`.
  const uint64_t own_mtime_ns = make_own_mtime_ns(job_.get_backend().runtime);
  for (GuardedWrite& write : writes) {
    if (!write.request_.mtime_ns) write.request_.mtime_ns = own_mtime_ns;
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
  const std::vector<store::WriteResult> results = check_and_write(requests, {});
  std::vector<bool> is_applied;
  is_applied.reserve(results.size());
  for (const store::WriteResult& result : results) is_applied.push_back(result.applied);

  std::erase_if(changes_to_absent_objects, [&](const auto& entry) { return !is_applied[entry.first]; });
  requests.clear();
  std::vector<store::WriteRequest> removals;
  for (auto& [index, change] : changes_to_absent_objects) {
    removals.push_back({.object = change.object, .require_version = results[index].version, .remove = true});
    requests.push_back(GuardedWrite(results[index].version, std::move(change)).request_);
  }
  auto entry = changes_to_absent_objects.begin();
  for (const store::WriteResult& result : check_and_write(requests, removals)) {
    is_applied[entry++->first] = result.applied;
  }
  return is_applied;
}

bool FilesystemWriter::write_object(GuardedWrite write) const {
  return write_objects({std::move(write)}).front();
}

void FilesystemWriter::update_objects(const std::vector<store::ReadRequest>& reads,
                                      const ChangeFunction& make_change) const {
  std::vector<size_t> pending_indexes(reads.size());
  std::iota(pending_indexes.begin(), pending_indexes.end(), 0);
  while (!pending_indexes.empty()) {
    std::vector<store::ReadRequest> pending_reads;
    pending_reads.reserve(pending_indexes.size());
    for (const size_t index : pending_indexes) pending_reads.push_back(reads[index]);
    const std::vector<store::ReadResult> objects = job_.get_store().read_batch(pending_reads);

    std::vector<GuardedWrite> writes;
    std::vector<size_t> written_indexes;
    for (size_t position = 0; position < objects.size(); ++position) {
      const store::ReadResult& object = objects[position];
      const size_t index = pending_indexes[position];
      std::optional<store::WriteRequest> change = make_change(index, object);
      if (!change) continue;
      change->object = reads[index].object;
      writes.emplace_back(object.exists ? std::optional(object.version) : std::nullopt, std::move(*change));
      written_indexes.push_back(index);
    }
    const std::vector<bool> is_applied = write_objects(std::move(writes));
    pending_indexes.clear();
    for (size_t position = 0; position < is_applied.size(); ++position) {
      if (!is_applied[position]) pending_indexes.push_back(written_indexes[position]);
    }
  }
}

// `placeholder_removals` are written instead of `requests` if the precondition fails.
std::vector<store::WriteResult> FilesystemWriter::check_and_write(
    std::span<const store::WriteRequest> requests,
    std::span<const store::WriteRequest> placeholder_removals) const {
  if (requests.empty()) return {};
  std::vector<store::WriteResult> results;
  const auto write_if_permitted = [&] {
    try {
      if (registration_) registration_->add_entry();
      check_precondition();
    } catch (...) {
      if (!placeholder_removals.empty()) send_writes(placeholder_removals);
      throw;
    }
    spdlog::debug("writing {} objects of the filesystem, starting with {}", requests.size(),
                  requests.front().object.name);
    results = send_writes(requests);
  };
  registration_ ? registration_->hold_entry(write_if_permitted) : write_if_permitted();
  return results;
}

std::vector<store::WriteResult> FilesystemWriter::send_writes(
    std::span<const store::WriteRequest> requests) const {
  ++unconfirmed_batch_count_;
  try {
    std::vector<store::WriteResult> results = job_.get_backend().unrestricted_store_.write_batch(requests);
    --unconfirmed_batch_count_;
    return results;
  } catch (...) {
    if (registration_) registration_->retain_entry();
    throw;
  }
}

}  // namespace nsrebuild::job
