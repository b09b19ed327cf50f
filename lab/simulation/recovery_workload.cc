#include "lab/simulation/recovery_workload.h"

#include <fmt/format.h>

#include "admin/ambiguous_clients.h"
#include "lab/checker/checker.h"
#include "lab/damage/injector.h"
#include "lab/memory/memory_cluster.h"
#include "lab/simulation/simulated_cluster.h"
#include "recovery/agent.h"
#include "recovery/recovery.h"
#include "rules/audit_record.h"

namespace nsrebuild::lab {
namespace {

constexpr uint64_t kFilesystemCount = 8;
constexpr uint32_t kRankCount = 2;
constexpr uint32_t kPgCount = 4;
constexpr store::PoolId kFilesystemPools[] = {1, 2};
// Small pages give the scan checkpoints, and make every omap read paged.
constexpr MemoryStoreOptions kStoreOptions{.list_page_size = 12, .max_omap_entries = 16};
const job::JobSelector kSelector{.filesystem_name = "cephfs"};

using Objects = std::map<store::ObjectId, MemoryObject>;

// What must not depend on faults.
struct RecoveryResult {
  Objects objects;
  std::string audit_log;
  std::optional<std::string> scan_totals;
  std::optional<std::string> plan_summary;
};

struct Fixture {
  MemoryStore damaged_store{kStoreOptions};
  std::optional<RecoveryResult> expected;  // Unset during the fault-free run.
};

// Omits versions and mtimes.
Objects dump_filesystem(const MemoryStore& store) {
  Objects objects;
  for (const store::PoolId pool : kFilesystemPools) objects.merge(store.dump_pool(pool));
  // The job::StatePointer is state of the job, which records its end after the MDS has started.
  objects.erase({kFilesystemPools[0], "nsrebuild", "state_pointer"});
  for (auto& [id, object] : objects) object.version = object.mtime_ns = 0;
  return objects;
}

// A late exclusive create may leave an empty object, which is never linked.
std::optional<std::string> find_differing_object(const Objects& expected, const Objects& actual) {
  for (const auto& [id, object] : actual) {
    const auto found = expected.find(id);
    if (object != (found == expected.end() ? MemoryObject() : found->second)) return id.name;
  }
  for (const auto& [id, object] : expected) {
    if (!actual.contains(id)) return id.name;
  }
  return std::nullopt;
}

MemoryClusterState make_cluster_state() {
  MemoryClusterState state = make_failed_filesystem_state(kRankCount);
  state.osd_hosts = {"host0", "host1", "host2", "host3"};
  for (store::PoolInfo& pool : state.pools) pool.pg_count = kPgCount;
  return state;
}

// Calls `on_write` after each write that it applies to the filesystem.
class ObservedStore : public MemoryStore {
 public:
  ObservedStore(const MemoryStore& contents, std::function<void()> on_write)
      : MemoryStore(contents), on_write_(std::move(on_write)) {}

  std::vector<store::WriteResult> write_batch(std::span<const store::WriteRequest> requests) override {
    std::vector<store::WriteResult> results = MemoryStore::write_batch(requests);
    for (size_t index = 0; index < results.size(); ++index) {
      if (results[index].applied && requests[index].object.pool <= kFilesystemPools[1]) on_write_();
    }
    return results;
  }

 private:
  std::function<void()> on_write_;
};

class RecoveryWorkload : public Workload {
 public:
  RecoveryWorkload(std::shared_ptr<const Fixture> fixture, Defect defect)
      : fixture_(std::move(fixture)),
        defect_(defect),
        store_(fixture_->damaged_store, [this] { check_first_write(); }) {}

  store::ObjectStore& get_store() override { return store_; }

  void run_command(SimulatedNode& node, const engine::WorkerOptions& options) override {
    run_process(node, [&](const job::Backend& backend) {
      const job::RecoveryJob job = recovery::start_job(backend, kSelector, {.worker = options});
      admin::store_client_answer(job, admin::ClientAnswer::kIgnore);  // A journal is destroyed.
      recovery::run_request(job, {}, options);
    });
  }

  void run_agent(SimulatedNode& node, const engine::WorkerOptions& options) override {
    run_process(node,
                [&](const job::Backend& backend) { recovery::serve_jobs(backend, kSelector, options); });
  }

  bool is_sealed() override {
    const std::optional<engine::Job> job = find_first_job();
    return job && job->get_value(job::kPlanValue);
  }

  bool is_finished() override {
    return cluster_.get_filesystem(kSelector.filesystem_name).are_all_ranks_active();
  }

  void check_result() override {
    const engine::Job job = *find_first_job();
    result_ = {dump_filesystem(store_), read_audit_log(), job.get_value(job::kScanTotalsValue),
               job.get_value(job::kPlanValue)};
    repaired_store_ = store_;
    if (const auto& expected = fixture_->expected) {
      if (const auto name = find_differing_object(expected->objects, result_.objects)) {
        report_violation(fmt::format("object {} differs from the fault-free run", *name));
      }
      if (result_.audit_log != expected->audit_log)
        report_violation("the audit log differs from the fault-free run");
      if (result_.scan_totals != expected->scan_totals)
        report_violation("the scan totals differ from the fault-free run");
      if (result_.plan_summary != expected->plan_summary)
        report_violation("the plan summary differs from the fault-free run");
    }
    rewrite_as_mds();
    served_objects_ = dump_filesystem(store_);
  }

  void check_final_state() override {
    if (const auto name = find_differing_object(served_objects_, dump_filesystem(store_))) {
      report_violation(fmt::format("object {} changed while the MDS was serving", *name));
    }
  }

  const RecoveryResult& get_result() const { return result_; }
  MemoryStore& get_repaired_store() { return repaired_store_; }

 private:
  void run_process(SimulatedNode& node, const std::function<void(const job::Backend&)>& body) {
    DefectiveStore store(node, defect_, volatile_runs_, kPgCount);
    SimulatedCluster cluster(node, cluster_);
    try {
      body({store, cluster, node.get_process()});
    } catch (const Error& error) {
      // A command that starts late finds the MDS running.
      if (error.get_exit_code() != ExitCode::kRefused || !is_finished()) throw;
    }
  }

  std::optional<engine::Job> find_first_job() {
    const auto job = job::RecoveryJob::find(observer_backend_, {kSelector.filesystem_name, "", 1});
    return job ? std::optional(job->get_engine_job()) : std::nullopt;
  }

  std::string read_audit_log() {
    std::string log;
    try {
      const auto datasets = find_first_job()->open_datasets();
      for (const auto cursor = datasets->open_cursor(rules::kAuditDataset, {}); cursor->is_valid();
           cursor->advance()) {
        append_serialized(log, std::pair(cursor->get_key(), cursor->get_payload()));
      }
    } catch (const Error& error) {
      return error.what();
    }
    return log;
  }

  void check_first_write() {
    if (std::exchange(is_filesystem_written_, true)) return;
    if (!is_sealed() || (fixture_->expected && read_audit_log() != fixture_->expected->audit_log)) {
      report_violation("the filesystem was written before the audit log was durable");
    }
  }

  // Removes every third object that the recovery wrote, and changes each value of the others.
  void rewrite_as_mds() {
    const Objects damaged_objects = dump_filesystem(fixture_->damaged_store);
    uint64_t written_count = 0;
    for (auto [id, object] : result_.objects) {
      if (const auto found = damaged_objects.find(id);
          found != damaged_objects.end() && found->second == object)
        continue;
      if (++written_count % 3 == 0) {
        store_.write_object({.object = id, .remove = true});
        continue;
      }
      for (auto& [name, value] : object.xattrs) value += "mds";
      for (auto& [key, value] : object.omap) value += "mds";
      store_.write_object({.object = id,
                           .replace_data = object.data + "mds",
                           .set_xattrs = object.xattrs,
                           .omap_header = object.omap_header + "mds",
                           .set_omap = object.omap});
    }
  }

  const std::shared_ptr<const Fixture> fixture_;
  const Defect defect_;
  ObservedStore store_;
  MemoryStore volatile_runs_;
  MemoryCluster cluster_{make_cluster_state()};
  bool is_filesystem_written_ = false;
  RecoveryResult result_;
  MemoryStore repaired_store_;
  Objects served_objects_;
  const job::Backend observer_backend_{store_, cluster_};
};

std::shared_ptr<const Fixture> create_fixture(uint64_t seed) {
  const NamespaceParameters parameters{.seed = seed,
                                       .file_count = 200,
                                       .directory_percent = 20,
                                       .largest_directory = 40,
                                       .chain_depth = 5,
                                       .fragment_size = 16,
                                       .rank_count = kRankCount};
  const DamageParameters damage{.seed = seed,
                                .lost_dirfrag_count = 5,
                                .corrupt_dirfrag_count = 2,
                                .rename_count = 20,
                                .tied_rename_count = 3,
                                .collision_count = 2,
                                .directory_rename_count = 2,
                                .cycle_count = 1,
                                .destroyed_journal_count = 1};
  const auto fixture = std::make_shared<Fixture>();
  write_filesystem(fixture->damaged_store, parameters, damage);
  RecoveryWorkload workload(fixture, Defect::kNone);
  std::vector<std::string> violations = run_scenario(workload, 0).violations;
  if (violations.empty())
    violations = check_filesystem(workload.get_repaired_store(), parameters, damage).examples;
  if (!violations.empty()) {
    throw Error(
        fmt::format("the fault-free recovery of filesystem {} is wrong: {}", seed, violations.front()),
        ExitCode::kInconsistent);
  }
  fixture->expected = workload.get_result();
  return fixture;
}

}  // namespace

WorkloadFactory make_recovery_workload_factory(Defect defect) {
  std::vector<std::shared_ptr<const Fixture>> fixtures;
  for (uint64_t seed = 1; seed <= kFilesystemCount; ++seed) fixtures.push_back(create_fixture(seed));
  return [fixtures, defect](uint64_t seed) {
    return std::make_unique<RecoveryWorkload>(fixtures[seed % kFilesystemCount], defect);
  };
}

}  // namespace nsrebuild::lab
