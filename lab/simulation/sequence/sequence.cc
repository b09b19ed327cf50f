#include "lab/simulation/sequence/sequence.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include "lab/simulation/sequence/commands.h"
#include "lab/simulation/sequence/job_observer.h"
#include "lab/simulation/sequence/journal_replay.h"
#include "lab/simulation/sequence/mds_map.h"
#include "lab/simulation/sequence/mount_user.h"
#include "lab/simulation/sequence/moved_inodes.h"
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

ModelTree create_empty_tree(Site& site) {
  create_filesystem(site.get_store(), site.get_cluster().get_filesystem(kFilesystemName).in_ranks.size());
  return read_tree(site.get_store(), load_metadata(site.get_store()));
}

class Sequence {
 public:
  Sequence(uint64_t seed, bool has_operator_events)
      : site_(seed),
        has_operator_events_(has_operator_events),
        agents_(simulator_.draw_one_of({0, 0, 0, 1, 2})) {}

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
    if (has_operator_events_ && !service_) {
      const std::pair<Step, size_t> operator_weights[] = {
          {&Sequence::recreate_filesystem, has_written ? 4 : 1},
          {&Sequence::start_mds, has_written ? 4 : 0},
          {&Sequence::clear_blocklist, job.has_plan ? 3 : 1},
          {&Sequence::replay_after_killed_command, job.has_client_writes ? 30 : 1},
          {&Sequence::serve_interrupted_publication, needs_job || is_open ? 6 : 0},
          {&Sequence::run_cleanup_during_scan, needs_job ? 3 : 0},
          {&Sequence::run_plans_with_different_options, needs_job ? 3 : 1}};
      for (const auto& [step, weight] : operator_weights) steps.insert(steps.end(), weight, step);
    }
    return simulator_.draw_element(steps);
  }

  void recreate_filesystem() {
    advance_time({});
    if (!get_mds_map(site_).up_ranks.empty()) return;
    recreate_mds_map(site_);
    observer_.record_recreation();
  }
  void clear_blocklist() { observer_.clear_blocklist(); }

  void replay_after_killed_command() {
    const bool kills_undo = simulator_.draw_chance(50);
    const Command replacement{.name = "recover", .restarts = true, .keeps_offline = true};
    site_.disable_faults();
    if (kills_undo) wait_for_process(start_command(replacement));
    site_.crash_at_system_object();
    wait_for_process(start_command(kills_undo ? Command{"undo"} : replacement));
    site_.count_event(kills_undo ? "MDS started after a killed undo"
                                 : "MDS started after a killed replacement");
    make_joinable();
  }

  void serve_interrupted_publication() {
    site_.crash_during_publication();
    wait_for_process(start_command({.name = "recover", .keeps_offline = true}));
    if (has_corrupt_session_map(site_.get_store())) override_interlock();
    make_joinable();
  }

  void run_cleanup_during_scan() {
    site_.disable_faults();
    const SiteProcess& plan = start_command({.name = "plan"});
    observer_.watch_scan(&plan);
    while (plan.node->is_live() && !observer_.has_scan_started()) advance_time(milliseconds(5));
    if (plan.node->is_live()) site_.count_event("cleanup started during a scan");
    wait_for_process(start_command({.name = "cleanup"}));
    observer_.watch_scan(nullptr);
  }

  void run_plans_with_different_options() {
    const bool restarts = simulator_.draw_chance(50);
    const SiteProcess& first = start_command({.name = "plan", .restarts = restarts});
    advance_time(simulator_.draw_duration({}, milliseconds(simulator_.draw_one_of({1, 30, 300, 3000}))));
    follow_process(start_command(
        {.name = "recover", .restarts = restarts, .keeps_offline = true, .infers_owners = true}));
    follow_process(first);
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

  void run_step_command(Command command) {
    if (has_operator_events_ && simulator_.draw_chance(state_pool_percent_))
      command.state_pool_name = simulator_.draw_chance(80) ? "spare" : "nsrebuild.cephfs";
    follow_process(start_command(command));
  }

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
    std::optional<Error> error = run_to_completion({"recover"});
    // A command that is only sent to another state pool has not looked at that pool's job yet.
    if (error && std::string_view(error->what()).find("has the unfinished job") != std::string_view::npos) {
      const std::string message = error->what();
      const std::optional<Command> redirected = parse_next_step(message);
      if (redirected && !redirected->restarts) error = run_to_completion(*redirected);
      // If a newer job hides that one, the message names `undo` first.
      const size_t last_step = message.rfind("`nsrebuild ");
      if (!error && last_step != message.find("`nsrebuild "))
        error = run_to_completion(parse_next_step(message.substr(last_step)).value());
    }
    if (error) {
      const bool must_fail_filesystem =
          !service_ && std::string_view(error->what()).find("`ceph fs fail") != std::string_view::npos;
      std::optional<Command> next_step = parse_next_step(error->what());
      if (must_fail_filesystem && !next_step) next_step = {"recover"};
      if (!next_step) throw Violation("a fault-free recover fails and names no next step: {}", error->what());
      site_.count_event("named next step followed");
      if (must_fail_filesystem) site_.get_cluster().fail_filesystem(kFilesystemName);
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
    for (const JobState& job : list_newest_jobs(site_)) {
      if (job.is_scanned) jobs_with_unscanned_write_.insert(job.key);
    }
  }

  void start_mds() {
    if (has_corrupt_session_map(site_.get_store()) && simulator_.draw_chance(70)) override_interlock();
    make_joinable();
  }

  void override_interlock() {
    spdlog::info("the operator removes the interlock");
    remove_interlock_keys(site_.get_store(), rank_count_);
    is_interlock_overridden_ = true;
  }

  void make_joinable() {
    spdlog::info("the operator makes the filesystem joinable");
    site_.set_joinable(true, nullptr);
    advance_time({});
  }

  void crash_mds() {
    spdlog::info("the MDS crashes");
    site_.count_event("MDS crashed with damage");
    service_->crash_with_damage();
    service_.reset();
    moved_inodes_.record_stored_inodes();
    site_.set_read_only(false);
    site_.get_cluster().fail_filesystem(kFilesystemName);
    if (has_operator_events_)
      site_.former_client_address = add_client_session(site_.get_store(), get_mds_map(site_).epoch);
  }

  // Also runs the MDS, if it has taken a rank.
  void advance_time(Duration duration) {
    simulator_.sleep_for(duration);
    if (service_ || get_mds_map(site_).up_ranks.empty()) return;
    if (is_any_rank_interlocked()) return stop_mds_at_interlock();
    if (is_mds_read_only()) return;
    simulator_.sleep_for(kMdsStartDuration);
    if (get_mds_map(site_).up_ranks.empty()) return;
    if (is_any_rank_interlocked()) return stop_mds_at_interlock();
    const JobState job = observer_.read_writing_job();
    if (job.key == served_job_ || job.phase < Phase::kRepaired || job.phase > Phase::kFinished)
      return run_mds_on_damaged_tree();
    if (has_corrupt_purge_queue(site_.get_store()) ||
        get_mds_map(site_).count_registered_ranks() < rank_count_)
      return run_mds_before_registration(job);
    observer_.check_reopening(job);
    spdlog::info("the MDS serves the repair of job {}", job.number);
    site_.count_event("MDS started on a complete repair");
    served_job_ = job.key;
    is_interlock_overridden_ = false;
    check_filesystem();
    site_.set_read_only(true);
    service_.emplace(simulator_, site_.get_store(), model_).run_clients();
  }

  // No rank becomes active while another rank of the MDS map cannot start.
  bool is_any_rank_interlocked() {
    return has_corrupt_session_map(site_.get_store()) ||
           std::ranges::any_of(get_mds_map(site_).in_ranks, [&](store::Rank rank) {
             return has_corrupt_session_map(site_.get_store(), rank);
           });
  }

  // The filesystem stays joinable.
  void stop_mds_at_interlock() {
    spdlog::info("the MDS finds the interlock");
    site_.count_event("MDS stopped by the interlock");
    site_.get_cluster().fail_filesystem(kFilesystemName);
    update_mds_map(site_, [](store::FilesystemInfo& filesystem) {
      filesystem.damaged_ranks.merge(filesystem.failed_ranks);
      filesystem.joinable = true;
    });
  }

  // It reads the header of its purge queue when it starts.
  bool is_mds_read_only() {
    const store::FilesystemInfo filesystem = get_mds_map(site_);
    const auto holder = filesystem.up_ranks.find(0);
    if (holder == filesystem.up_ranks.end()) return false;
    if (has_corrupt_purge_queue(site_.get_store()) &&
        observer_.read_writing_job().phase == Phase::kActivating &&
        std::exchange(read_only_daemon_id_, holder->second.global_id) != holder->second.global_id) {
      site_.count_event("MDS started read-only");
    }
    return holder->second.global_id == read_only_daemon_id_;
  }

  // No job can protect an MDS map that the operator recreates and opens after its repair.
  void run_mds_before_registration(const JobState& job) {
    const bool is_recreated = job.filesystem_id != get_mds_map(site_).id;
    if (is_recreated) observer_.check_opening_of_recreated_map();
    if (!is_recreated && !has_corrupt_purge_queue(site_.get_store()))
      throw Violation("clients can write, although job {} has not registered all ranks", job.number);
    if (!is_recreated && job.phase == Phase::kActivating) return;
    site_.former_client_address.clear();  // The operator has opened the repair to it.
    site_.get_cluster().fail_filesystem(kFilesystemName);
  }

  // It may store some files before it fails.
  void run_mds_on_damaged_tree() {
    spdlog::info("an MDS starts before the repair is complete, and fails");
    site_.count_event("MDS started on an incomplete repair");
    if (is_interlock_overridden_ && moved_inodes_.record_inodes_in_transit() > 0)
      site_.count_event("MDS started with inodes in transit");
    // No promise covers a replay over the mount's writes.
    const bool can_replay =
        has_operator_events_ && !(is_interlock_overridden_ && observer_.has_mount_written());
    if (can_replay && replay_journaled_attributes(site_.get_store()) > 0)
      site_.count_event("journal replayed");
    if (can_replay && is_interlock_overridden_ && moved_inodes_.change_mode_and_lose_dentry(simulator_))
      site_.count_event("moved file changed and lost");
    for (int count = simulator_.draw_one_of({0, 0, 1, 3}); count > 0; --count) inject_file();
    if (can_replay && simulator_.draw_chance(40)) {
      observer_.record_clean_stop();
      return stop_mds_cleanly(site_);
    }
    site_.get_cluster().fail_filesystem(kFilesystemName);
    if (simulator_.draw_chance(70)) return;
    update_mds_map(site_, [](store::FilesystemInfo& filesystem) {
      filesystem.damaged_ranks.merge(filesystem.failed_ranks);
    });
  }

  void check_filesystem() {
    const StoredMetadata metadata = load_metadata(site_.get_store());
    const ModelTree tree = read_tree(site_.get_store(), metadata);
    moved_inodes_.accept_restrictions(tree);
    model_.check_tree(tree);
    scrub_objects(site_.get_store(), metadata);
    if (!jobs_with_unscanned_write_.contains(served_job_)) scrub_statistics(metadata);
  }

  JobState read_job_state() { return read_default_job(site_); }

  Site site_;
  Simulator& simulator_ = site_.get_simulator();
  const bool has_operator_events_;
  const store::Rank rank_count_ = get_mds_map(site_).count_registered_ranks();
  const uint64_t state_pool_percent_ =
      has_operator_events_ ? simulator_.draw_one_of<uint64_t>({0, 30, 70}) : 0;
  // A sequence without --restart takes one job further.
  const uint64_t restart_percent_ = simulator_.draw_one_of<uint64_t>({0, 50, 80});
  Model model_{create_empty_tree(site_)};
  OutsideWriter outside_writer_{simulator_, site_.get_store(), model_};
  MovedInodes moved_inodes_{site_.get_store(), model_};
  std::optional<Service> service_;  // Set while the MDS serves.
  std::vector<const SiteProcess*> agents_;
  JobObserver observer_{site_};
  JobKey served_job_;
  std::set<JobKey> jobs_with_unscanned_write_;
  uint64_t read_only_daemon_id_ = 0;
  bool is_interlock_overridden_ = false;
};

}  // namespace

ScenarioResult run_sequence(uint64_t seed) { return Sequence(seed, false).run_to_end(); }

ScenarioResult run_operator_sequence(uint64_t seed) { return Sequence(seed, true).run_to_end(); }

}  // namespace nsrebuild::lab
