// Registers in the MDS map the ranks that it lacks although they have objects, as after `ceph fs new`.
//
// An MDS that is given a rank that is neither in nor stopped creates it, with an inode table in which every
// number is free. No monitor command adds a rank to the MDS map. So each such rank is created and stopped
// through max_mds, and its planned inode table is then written again. See journal/mds-map-evidence.md.
#pragma once

#include "engine/job.h"
#include "job/filesystem_writer.h"

namespace nsrebuild::recovery {

// Returns the number of ranks that the MDS map must have before max_mds may be raised.
store::Rank count_required_ranks(const job::RecoveryJob& job);

// Throws Error(kRefused) if `filesystem` lacks a rank and the monitors would refuse to change max_mds, or
// allow_standby_replay is set.
void require_max_mds_command(const job::RecoveryJob& job, const store::FilesystemInfo& filesystem);

// Used in Phase::kActivating. Its progress is stored in the job, so any coordinator resumes it.
class RankRegistration {
 public:
  RankRegistration(engine::Coordinator& coordinator, const job::RecoveryJob& job);

  // Whether the job has begun a registration that has ranks left.
  static bool is_pending(const job::RecoveryJob& job);

  // Lowers max_mds so that no unregistered rank starts. Call it before the filesystem becomes joinable.
  void limit_max_mds();
  // Registers the ranks, and restores max_mds. Call it when all ranks that are in are active.
  void register_ranks();
  // Throws Error if a rank allocated inode numbers before its table was written.
  void require_no_allocation() const;

 private:
  struct Progress {
    store::Rank next_rank = 0;
    store::Rank end_rank = 0;
    std::optional<int32_t> original_max_mds;  // Absent if no step remains.
    std::optional<store::Rank> allocating_rank;
    NSREBUILD_FIELDS(next_rank, end_rank, original_max_mds, allocating_rank)
  };

  store::FilesystemInfo read_mds_map() const;
  void set_max_mds(const store::FilesystemInfo& filesystem, int32_t max_mds);
  void create_and_stop_rank(store::Rank rank);
  job::FilesystemWriter make_writer(store::Rank rank);
  uint64_t save_mdsdir_version(store::Rank rank);
  void restore_inode_table(store::Rank rank);
  void restore_stray_versions(store::Rank rank, uint64_t version);
  void restore_max_mds(int32_t max_mds);
  void save_progress();

  engine::Coordinator& coordinator_;
  const job::RecoveryJob& job_;
  Progress progress_;
};

}  // namespace nsrebuild::recovery
