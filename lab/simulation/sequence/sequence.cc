#include "lab/simulation/sequence/sequence.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include "lab/simulation/sequence/commands.h"
#include "lab/simulation/sequence/mount_user.h"
#include "lab/simulation/sequence/outside_writer.h"
#include "lab/simulation/sequence/scrub.h"
#include "lab/simulation/sequence/service.h"
#include "lab/simulation/sequence/violation.h"
#include "recovery/agent.h"

namespace nsrebuild::lab {
namespace {

using job::Phase;
using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr uint64_t kMaxStepCount = 24;
constexpr Duration kCommandTimeout = std::chrono::hours(2);
constexpr Duration kSupervisionInterval = milliseconds(250);
// From taking a rank to serving clients. It exceeds the age of any process's MDS map.
constexpr Duration kMdsStartDuration = seconds(2);
// Long enough for every late write that is not held to arrive, and for a thawed process to act.
constexpr Duration kLateEffectTimeout = seconds(21);

// The newest job, as `status` would show it. It selects steps and checks, and never affects the model.
struct JobState {
  uint64_t number = 0;
  Phase phase = Phase::kAbandoned;  // Also if it is deleted.
  bool is_scanned = false;
  bool has_plan = false;
};

ModelTree create_empty_tree(Site& site) {
  create_filesystem(site.get_store(), site.get_cluster().get_filesystem(kFilesystemName).in_ranks.size());
  return read_tree(site.get_store(), load_metadata(site.get_store()));
}

class Sequence {
 public:
  explicit Sequence(uint64_t seed) : site_(seed), agents_(simulator_.draw_one_of({0, 0, 0, 1, 2})) {}

  ScenarioResult run_to_end() {
    simulator_.run_until_idle([this] {
      catch_violation([this] { run_steps(); });
      site_.get_network().release_faults();
      site_.get_network().crash_all_nodes();
    });
    for (const SiteProcess& process : site_.get_processes()) {
      if (!process.has_ended) site_.report_violation(process.name + " is deadlocked");
    }
    if (!site_.has_violation()) catch_violation([this] { check_filesystem(); });
    return site_.get_result();
  }

 private:
  using Step = void (Sequence::*)();

  void catch_violation(const std::function<void()>& body) {
    try {
      body();
    } catch (const std::exception& exception) {
      site_.report_violation(exception.what());
    }
  }

  void run_steps() {
    service_.emplace(simulator_, site_.get_store(), model_).populate_filesystem();
    crash_mds();
    for (uint64_t count = 2 + simulator_.draw_below(kMaxStepCount - 1); count > 0; --count) {
      site_.draw_faults([this] { return !read_job_state().has_plan; });
      start_agents();
      (this->*draw_step())();
      if (simulator_.draw_chance(25)) advance_time(simulator_.draw_duration({}, seconds(10)));
      if (site_.has_violation()) return;
    }
    site_.disable_faults();
    if (!service_) stop_processes();
    if (!service_) recover_without_faults();
    thaw_processes();
    advance_time(kLateEffectTimeout);
  }

  // Every step is possible in every state. Those that the state permits are likelier.
  Step draw_step() {
    const JobState job = read_job_state();
    const bool is_open = !service_ && job.has_plan && job.phase <= Phase::kPublishing;
    const bool needs_job = !service_ && (!job.has_plan || job.phase >= Phase::kFinished);
    const bool is_partly_reverted =
        job.has_plan && (job.phase == Phase::kUndoing || job.phase == Phase::kAbandoned);
    const bool has_written = job.phase >= Phase::kPublishing && job.phase <= Phase::kRepaired;
    const std::pair<Step, size_t> weights[] = {
        {&Sequence::run_plan, needs_job     ? 20
                              : has_written ? 8
                                            : 2},
        {&Sequence::run_recover, needs_job ? 8 : 3},
        {&Sequence::run_publish, is_open ? 12 : 2},
        {&Sequence::run_undo, 2},
        {&Sequence::run_cleanup, is_partly_reverted ? 25 : 3},
        {&Sequence::run_mount, !is_open                        ? 1
                               : job.phase == Phase::kPlanning ? 5
                                                               : 20},
        {&Sequence::thaw_processes, 1},
        {&Sequence::write_from_outside, 2},
        {service_ ? &Sequence::crash_mds : &Sequence::start_mds, service_ ? 10 : 2}};
    std::vector<Step> steps;
    for (const auto& [step, weight] : weights) steps.insert(steps.end(), weight, step);
    return simulator_.draw_element(steps);
  }

  void run_plan() {
    run_step_command({.name = "plan", .restarts = simulator_.draw_chance(restart_percent_)});
  }
  void run_undo() { run_step_command({.name = "undo"}); }

  void run_recover() {
    run_step_command({.name = "recover",
                      .restarts = simulator_.draw_chance(restart_percent_),
                      .keeps_offline = simulator_.draw_chance(40)});
  }

  void run_publish() {
    if (simulator_.draw_chance(read_job_state().phase == Phase::kPlanning ? 30 : 70))
      return run_step_command({.name = "publish", .keeps_offline = simulator_.draw_chance(40)});
    const std::string path = simulator_.draw_element(model_.get_tree().list_paths()).path;
    const std::string parent_path = path.substr(0, path.rfind('/'));
    run_step_command({.name = "publish",
                      .subtree_path = parent_path.empty() || simulator_.draw_chance(40) ? "/" : parent_path});
  }

  void run_cleanup() {
    const uint64_t job_number =
        simulator_.draw_chance(30) ? simulator_.draw_below(read_job_state().number + 1) : 0;
    run_step_command({.name = "cleanup", .job_number = job_number});
  }

  void run_mount() {
    follow_process(site_.start_process("mount", [this](const job::Backend& backend, const auto& options) {
      run_mount_user(site_, model_, backend, options.should_stop);
    }));
  }

  void run_step_command(const Command& command) { follow_process(start_command(command)); }

  const SiteProcess& start_command(const Command& command) {
    if (!command.subtree_path.empty()) spdlog::info("the subtree is {}", command.subtree_path);
    return site_.start_process(command.format_usage(),
                               [this, command](const job::Backend& backend, const auto& options) {
                                 run_command(backend, options, command);
                                 site_.count_event(command.format_usage() + " succeeded");
                               });
  }

  void start_agents() {
    for (const SiteProcess*& agent : agents_) {
      if (agent != nullptr && agent->node->is_live()) continue;
      agent = &site_.start_process("agent", [](const job::Backend& backend, const auto& options) {
        recovery::serve_jobs(backend, {kFilesystemName}, options);
      });
    }
  }

  // Sometimes the next step starts after some of the process's store operations, and so overlaps it.
  void follow_process(const SiteProcess& process) {
    if (simulator_.draw_chance(75)) return wait_for_process(process);
    const uint64_t end_count = site_.get_network().get_operation_count() + simulator_.draw_below(400);
    while (process.node->is_live() && site_.get_network().get_operation_count() < end_count &&
           !process.node->get_process().is_paused()) {
      advance_time(milliseconds(5));
    }
  }

  // Returns once the process has ended, crashed or been frozen.
  void wait_for_process(const SiteProcess& process) {
    const Duration deadline = simulator_.get_time() + kCommandTimeout;
    while (process.node->is_live()) {
      if (simulator_.get_time() > deadline) throw Violation("{} does not end", process.name);
      advance_time(kSupervisionInterval);
    }
  }

  void thaw_processes() {
    spdlog::info("frozen processes and held writes are released");
    site_.get_network().release_faults();
  }

  // The frozen processes, and the held writes, stay so until an MDS serves.
  void stop_processes() {
    spdlog::info("every process is killed or frozen");
    for (const SiteProcess& process : site_.get_processes()) {
      if (!process.node->is_live()) continue;
      simulator_.draw_chance(50) ? process.node->crash_node() : process.node->freeze_node();
    }
    advance_time(kLateEffectTimeout);
  }

  void recover_without_faults() {
    const auto run_to_completion = [this](const Command& command) {
      const SiteProcess& process = start_command(command);
      wait_for_process(process);
      return process.error;
    };
    if (const std::optional<Error> error = run_to_completion({"recover"})) {
      const std::optional<Command> next_step = parse_next_step(error->what());
      if (!next_step) throw Violation("a fault-free recover fails and names no next step: {}", error->what());
      site_.count_event("named next step followed");
      std::optional<Error> next_error = run_to_completion(*next_step);
      if (!next_error && !service_) next_error = run_to_completion({"recover"});
      if (next_error) throw Violation("the step after '{}' fails too: {}", error->what(), next_error->what());
    }
    if (!service_) throw Violation("a fault-free recover succeeded without a complete repair");
  }

  void write_from_outside() {
    if (service_ || simulator_.draw_chance(25)) return outside_writer_.write_foreign_object();
    inject_file();
  }

  void inject_file() {
    if (!outside_writer_.inject_file()) return;
    site_.count_event("file injected from outside");
    // A job must notice a write during its scan. After that it need only notice one that it would overwrite.
    if (const JobState job = read_job_state(); job.is_scanned) job_with_unscanned_write_ = job.number;
  }

  void start_mds() {
    spdlog::info("the operator makes the filesystem joinable");
    site_.get_cluster().set_joinable(kFilesystemName, true);
    advance_time({});
  }

  void crash_mds() {
    spdlog::info("the MDS crashes");
    site_.count_event("MDS crashed with damage");
    service_->crash_with_damage();
    service_.reset();
    site_.set_read_only(false);
    site_.get_cluster().fail_filesystem(kFilesystemName);
  }

  // Also runs the MDS, if it has taken a rank.
  void advance_time(Duration duration) {
    simulator_.sleep_for(duration);
    if (service_ || site_.get_cluster().get_filesystem(kFilesystemName).up_ranks.empty()) return;
    simulator_.sleep_for(kMdsStartDuration);
    const JobState job = read_job_state();
    if (job.number == served_job_ || job.phase < Phase::kRepaired || job.phase > Phase::kFinished)
      return run_mds_on_damaged_tree();
    spdlog::info("the MDS serves the repair of job {}", job.number);
    site_.count_event("MDS started on a complete repair");
    served_job_ = job.number;
    check_filesystem();
    site_.set_read_only(true);
    service_.emplace(simulator_, site_.get_store(), model_).run_clients();
  }

  // It may store some files before it fails.
  void run_mds_on_damaged_tree() {
    spdlog::info("an MDS starts before the repair is complete, and fails");
    site_.count_event("MDS started on an incomplete repair");
    for (int count = simulator_.draw_one_of({0, 0, 1, 3}); count > 0; --count) inject_file();
    site_.get_cluster().fail_filesystem(kFilesystemName);
    if (simulator_.draw_chance(70)) return;
    site_.get_cluster().update_state([](MemoryClusterState& state) {
      store::FilesystemInfo& filesystem = state.filesystems.front();
      filesystem.damaged_ranks.merge(filesystem.failed_ranks);
    });
  }

  void check_filesystem() {
    const StoredMetadata metadata = load_metadata(site_.get_store());
    model_.check_tree(read_tree(site_.get_store(), metadata));
    scrub_objects(site_.get_store(), metadata);
    if (served_job_ != job_with_unscanned_write_) scrub_statistics(metadata);
  }

  // Reads a copy of the store, since opening a job may write.
  JobState read_job_state() {
    MemoryStore store = site_.get_store();
    const job::Backend backend{store, site_.get_cluster()};
    const std::optional<job::JobCounter> counter = job::JobCounter::find(backend, {kFilesystemName});
    if (!counter) return {};
    const uint64_t number = counter->read_number();
    const std::optional<job::RecoveryJob> job = job::RecoveryJob::find_by_number(backend, *counter, number);
    if (!job) return {number};
    return {number, job->get_control_object().read_control().phase,
            job->get_engine_job().get_value(job::kScanTotalsValue).has_value(),
            job->get_engine_job().get_value(job::kPlanValue).has_value()};
  }

  Site site_;
  Simulator& simulator_ = site_.get_simulator();
  // A sequence without --restart takes one job further.
  const uint64_t restart_percent_ = simulator_.draw_one_of<uint64_t>({0, 50, 80});
  Model model_{create_empty_tree(site_)};
  OutsideWriter outside_writer_{simulator_, site_.get_store(), model_};
  std::optional<Service> service_;  // Set while the MDS serves.
  std::vector<const SiteProcess*> agents_;
  uint64_t served_job_ = 0;
  uint64_t job_with_unscanned_write_ = 0;
};

}  // namespace

ScenarioResult run_sequence(uint64_t seed) { return Sequence(seed).run_to_end(); }

}  // namespace nsrebuild::lab
