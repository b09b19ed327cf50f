// The only way to write to a filesystem's pools. A process may be paused at any point, so every write has
// three steps: learn the object's version, check the precondition, and write under that version. Whoever ends
// the precondition either repeats the write, which changes the version, or blocklists the writer.
//
// An absent object has no version. It is first created as an empty placeholder, and the steps then repeat.
#pragma once

#include <atomic>
#include <exception>
#include <functional>
#include <optional>
#include <vector>

#include "job/recovery_job.h"

namespace nsrebuild::job {

class GuardedWrite {
 public:
  // `observed_version` is std::nullopt for an object that was absent. It replaces the guards of `change`.
  GuardedWrite(std::optional<uint64_t> observed_version, store::WriteRequest change);

 private:
  friend class FilesystemWriter;
  store::WriteRequest request_;
};

// Whether an object that was read with its xattrs and omap header is a placeholder.
bool is_placeholder(const store::ReadResult& object);

// Gets an object that was read, with its truncate_sequence, in order to be written.
using InspectFunction = std::function<void(const store::ObjectId&, const store::ReadResult&)>;

// Thread-safe if the precondition is.
class FilesystemWriter {
 public:
  // Throws if the caller may no longer write. `control` was read after the versions were learned.
  using Precondition = std::function<void(const Control& control)>;
  // Returns the change to the object of the read request at `index`, if it needs one.
  using ChangeFunction =
      std::function<std::optional<store::WriteRequest>(size_t index, const store::ReadResult& object)>;

  FilesystemWriter(RecoveryJob job, Precondition precondition);
  // For the holder of the mount lease `lease_id`, which is a further precondition. The lease names the
  // holder's addresses, so it needs no WriterRegistration.
  FilesystemWriter(RecoveryJob job, uint64_t lease_id, Precondition precondition);

  // Throws Error(kRefused) if the job is deleted or has a successor. Otherwise calls the precondition.
  void check_precondition() const;

  // Writes distinct objects concurrently. A write is not applied if its object no longer has the observed
  // version.
  std::vector<store::WriteResult> write_objects(std::vector<GuardedWrite> writes) const;
  bool write_object(GuardedWrite write) const;

  // Reads distinct objects and writes their changes, and repeats that for those that changed in between.
  void update_objects(const std::vector<store::ReadRequest>& reads, const ChangeFunction& make_change) const;

  // update_objects calls `inspect` before each write to a data pool. Set it before other threads write.
  void set_data_inspector(InspectFunction inspect) { inspect_data_object_ = std::move(inspect); }

  // Whether a write was sent and has returned no result, so that it may still be applied.
  bool has_unconfirmed_writes() const { return unconfirmed_batch_count_ > 0; }
  const RecoveryJob& get_job() const { return job_; }

 private:
  // If the precondition fails, it sets `failure`, and sends no further request.
  std::vector<store::WriteResult> check_and_write(std::span<const store::WriteRequest> requests,
                                                  std::exception_ptr& failure) const;

  RecoveryJob job_;
  std::optional<uint64_t> lease_id_;
  Precondition precondition_;
  InspectFunction inspect_data_object_;
  mutable std::atomic<uint64_t> unconfirmed_batch_count_ = 0;
};

}  // namespace nsrebuild::job
