// The control object of a job: who may write to the filesystem now. It changes only by compare-and-swap, so
// that phase changes and the mount lease exclude each other.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "engine/job.h"

namespace nsrebuild::job {

// Stored. A job's phase only increases.
enum class Phase : uint8_t {
  kPlanning,    // Includes a committed plan that awaits publication.
  kPublishing,  // Planned objects may be written.
  kReopening,   // Every directory is published. The mount lease is revoked.
  kRepaired,    // All writes are complete, and the filesystem is still not joinable.
  kActivating,  // MDS daemons may take the ranks.
  kFinished,
  kUndoing,
  kUndone,
  kAbandoned,  // Its half-done writes are being rolled back or completed, so that a later job can replace it.
  kRetired,    // It is abandoned or being deleted, and writes nothing more.
};

std::string_view get_phase_name(Phase phase);
// Whether a job in `phase` cannot be resumed.
inline bool is_final_phase(Phase phase) { return phase == Phase::kFinished || phase >= Phase::kUndone; }

// Directories of consecutive depths whose commits share `shard_count` objects: see publish/commit_table.h.
struct CommitBand {
  uint32_t min_depth = 0;
  uint32_t max_depth = 0;
  uint32_t shard_count = 1;
  NSREBUILD_FIELDS(min_depth, max_depth, shard_count)
};

struct MountHolder {
  uint64_t lease_id = 0;
  std::string host;
  std::vector<std::string> client_addresses;
  uint64_t renewal_count = 0;
  NSREBUILD_FIELDS(lease_id, host, client_addresses, renewal_count)
};

struct Control {
  Phase phase = Phase::kPlanning;
  std::vector<CommitBand> commit_bands;  // Deepest first. Set together with Phase::kPublishing.
  std::optional<MountHolder> mount;
  bool has_client_writes = false;  // Set before a mount's first write, and never cleared.
  bool has_started_publication = false;
  bool is_audit_exported = false;  // Set after the whole audit log is written out. `cleanup` requires it.
  // From Phase::kUndoing on: every planned directory is still written, so the old journals add nothing.
  bool has_complete_tree = false;
  // In Phase::kRetired, or in Phase::kFinished if no MDS has served the repair: see
  // recovery/inherited_evidence.h.
  bool holds_evidence = false;
  // The job has stored the MDS interlock before any MDS ran: see publish/mds_interlock.h.
  bool holds_interlock = false;
  // The last_failure_id up to which the interlock had stopped every MDS when it was released, or 0.
  uint64_t blocked_failure_id = 0;
  bool has_reopened = false;  // Set with Phase::kActivating.
  // In Phase::kRetired: the writes of the publication or of a mount have stayed, and the plan is readable.
  bool has_partial_publication = false;
  // Unless it is empty, why the job is stale: a mount has overwritten the trace of another program's write,
  // or has lost an orphan directory.
  std::string outside_write;
  // The object was lost and recreated, so it no longer lists the directories that a mount has modified.
  bool is_recreated = false;
  // Only ControlObject uses it. The hash of the stored record with 0 in this field, or 0 if an earlier
  // release has written the record.
  uint64_t checksum = 0;
  // A later field must be an integer, a bool or text: see encode_control.
  static constexpr size_t kRequiredFieldCount = 6;
  NSREBUILD_FIELDS(phase, commit_bands, mount, has_client_writes, has_started_publication, is_audit_exported,
                   has_complete_tree, holds_evidence, holds_interlock, blocked_failure_id, has_reopened,
                   has_partial_publication, outside_write, is_recreated, checksum)

  // `target` is Phase::kUndoing or later.
  void interrupt_repair(Phase target) {
    has_complete_tree |= phase >= Phase::kReopening && phase <= Phase::kFinished;
    phase = target;
  }
  // Whether an MDS has served the job's complete repair, so that later jobs concern another incident.
  bool has_ended_incident() const { return phase == Phase::kFinished && !holds_evidence; }
  // Keeps the complete repair of a stale job.
  void finish_stale_repair(bool has_mds_started) {
    phase = Phase::kFinished;
    holds_evidence = !has_mds_started;
  }
  // Whether the job is replaced, and may have the only copy of an inode or of a mount's operation.
  bool may_hold_evidence() const { return holds_evidence || (phase == Phase::kAbandoned && has_writes()); }
  // Whether the job or a mount may have written to the filesystem.
  bool has_writes() const { return has_started_publication || has_client_writes; }
  // A holder loses the lease as soon as the phase is past Phase::kPublishing.
  bool is_lease_holder(uint64_t lease_id) const {
    return phase <= Phase::kPublishing && mount && mount->lease_id == lease_id;
  }
};

class ControlObject {
 public:
  ControlObject(store::ObjectStore& store, const engine::JobLocation& location);

  void create_if_absent(const Control& control = {}) const;
  // The control object of a deleted job reads as Phase::kRetired. Throws Error if the record is corrupt.
  Control read_control() const;
  bool is_record_corrupt() const;
  // Does nothing unless the record is corrupt. The mount's keys stay.
  void replace_corrupt_record(const Control& control) const;
  // Applies `modify` atomically and returns the result. `modify` must be idempotent: it runs again after a
  // concurrent update or a lost reply. It may throw.
  Control update_control(const std::function<void(Control&)>& modify) const;
  // Moves from a phase in [first, target] to `target`. Otherwise throws Error(kRefused).
  Control advance_phase(Phase first, Phase target) const;
  // Returns the control if its phase is in [first, last]. Otherwise throws Error(kRefused).
  Control require_phase(Phase first, Phase last) const;

  // The mount keeps omap keys of its own in this object. They must not start with "control".
  const store::ObjectId& get_object_id() const { return object_; }
  // Stores the omap `entries` in this object while the job is in `phase`. Otherwise throws Error(kRefused).
  void store_entries(Phase phase, const std::map<std::string, std::string>& entries) const;
  // Returns a write to this object, with no changes yet, that applies only while `lease_id` holds the lease.
  store::WriteRequest make_lease_guarded_write(uint64_t lease_id) const;

 private:
  store::ObjectStore* store_;
  store::ObjectId object_;
};

// Throws Error(kRefused) unless `control.phase` is in [first, last].
void require_phase(const Control& control, Phase first, Phase last);
// Whether require_phase has thrown `error`, in this process or in a task.
bool is_phase_error(const Error& error);

}  // namespace nsrebuild::job
