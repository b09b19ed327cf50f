// The cluster of one simulated sequence, and the nsrebuild processes that are connected to it.
#pragma once

#include <deque>

#include "job/recovery_job.h"
#include "lab/memory/memory_cluster.h"
#include "lab/memory/memory_store.h"
#include "lab/simulation/scenario.h"

namespace nsrebuild::lab {

constexpr char kFilesystemName[] = "cephfs";

struct SiteProcess {
  std::string name;
  std::unique_ptr<store::ObjectStore> osd_session;
  SimulatedNode* node = nullptr;
  bool has_ended = false;
  std::optional<Error> error;
};

class Site {
 public:
  using ProcessBody = std::function<void(const job::Backend&, const engine::WorkerOptions&)>;

  explicit Site(uint64_t seed);

  Simulator& get_simulator() { return simulator_; }
  MemoryStore& get_store() { return store_; }
  MemoryCluster& get_cluster() { return cluster_; }
  Network& get_network() { return network_; }
  std::deque<SiteProcess>& get_processes() { return processes_; }

  // The process has a client address of its own. Any exception of `body` other than Error is a violation.
  SiteProcess& start_process(const std::string& name, ProcessBody body);
  // Replaces the faults that are still to come with a new draw, or with none.
  void draw_faults(std::function<bool()> can_corrupt_runs);
  void disable_faults() { network_.set_options(base_options_); }
  // While it is set, a process that changes an object of the filesystem is a violation.
  void set_read_only(bool is_read_only) { is_read_only_ = is_read_only; }

  // Kills every process at one of the next few writes to a journal or table.
  void crash_at_system_object();
  // The same for a write to any object of the filesystem.
  void crash_during_publication();

  // `process` is null for the operator.
  void set_joinable(bool joinable, const SiteProcess* process);
  // The process that last made the filesystem joinable while no MDS held a rank. Null for the operator.
  const SiteProcess* get_opening_process() const { return opening_process_; }

  // Called after each applied write to a state pool.
  std::function<void(const SiteProcess&, const store::WriteRequest&)> on_state_write;
  // The address of a client of the failed MDS, which its session map records. Empty if there is none.
  std::string former_client_address;

  void report_violation(std::string violation);
  bool has_violation() const { return !result_.violations.empty(); }
  void count_event(const std::string& name) { ++result_.event_counts[name]; }
  ScenarioResult get_result() const;

 private:
  class OsdSession;

  void crash_at_write(bool (*is_target)(const store::WriteRequest&), uint64_t mean_write_count);

  Simulator simulator_;
  MemoryStore store_;
  MemoryCluster cluster_;
  const NetworkOptions base_options_;
  Network network_;
  std::deque<SiteProcess> processes_;
  bool is_read_only_ = false;
  const SiteProcess* opening_process_ = nullptr;
  ScenarioResult result_;
};

}  // namespace nsrebuild::lab
