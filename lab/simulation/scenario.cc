#include "lab/simulation/scenario.h"

#include <fmt/format.h>

#include "engine/failure.h"

namespace nsrebuild::lab {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kJobTimeout = std::chrono::hours(6);
constexpr Duration kSupervisionInterval = milliseconds(250);
// Long enough for a thawed process to act, and for a lease to expire.
constexpr Duration kLateEffectTimeout = seconds(15);

class Scenario {
 public:
  Scenario(Workload& workload, uint64_t seed)
      : workload_(workload),
        is_fault_free_(seed == 0),
        simulator_(seed),
        network_(simulator_, workload.get_store(), draw_network_options()) {}

  ScenarioResult run_job() {
    simulator_.run_until_idle([this] { supervise_job(); });
    if (running_count_ != 0) workload_.report_violation("a process is deadlocked");
    if (workload_.is_finished()) workload_.check_final_state();
    return {workload_.get_violations(), network_.get_fault_counts(), network_.get_operation_count(),
            simulator_.get_schedule_digest()};
  }

 private:
  // A command or an agent, which is started again some time after its process is lost.
  struct Role {
    bool is_agent = false;
    engine::WorkerOptions options;
    SimulatedNode* node = nullptr;
    Duration start_time{};
  };

  NetworkOptions draw_network_options() {
    if (is_fault_free_) return {};
    return {.max_latency = milliseconds(simulator_.draw_one_of({1, 1, 10, 100, 300})),
            .notification_loss_percent = simulator_.draw_one_of<uint64_t>({0, 0, 0, 0, 0, 10, 10, 100}),
            .operations_per_fault = simulator_.draw_one_of<uint64_t>({15, 40, 120, 400}),
            .max_fault_count = 1 + simulator_.draw_below(24),
            .fault_free_operation_count = simulator_.draw_below(simulator_.draw_one_of({1, 400, 800})),
            .can_corrupt_runs = [this] { return !workload_.is_sealed(); }};
  }

  void draw_roles() {
    if (is_fault_free_) return roles_.push_back({});
    const uint64_t command_count = simulator_.draw_one_of({1, 1, 2});
    const uint64_t agent_count = simulator_.draw_below(5);
    for (uint64_t index = 0; index < command_count + agent_count; ++index) {
      roles_.push_back({.is_agent = index >= command_count,
                        .options = {.host = fmt::format("host{}", index % 4),
                                    .thread_count = simulator_.draw_one_of<uint32_t>({1, 2, 3}),
                                    .memory_limit_bytes = simulator_.draw_one_of<uint64_t>(
                                        {96 << 10, 1 << 20, 1 << 30, 1 << 30})},
                        .start_time = simulator_.draw_duration(
                            {}, simulator_.draw_one_of<Duration>({milliseconds(5), seconds(5)}))});
    }
  }

  void supervise_job() {
    draw_roles();
    while (!workload_.is_finished() && workload_.get_violations().empty()) {
      if (simulator_.get_time() > kJobTimeout) workload_.report_violation("the job does not finish");
      for (Role& role : roles_) {
        if (role.node != nullptr && !role.node->is_live()) {
          role.node = nullptr;
          role.start_time = simulator_.get_time() + simulator_.draw_duration({}, seconds(30));
        }
        if (role.node == nullptr && role.start_time <= simulator_.get_time() + kSupervisionInterval)
          start_role(role);
      }
      simulator_.sleep_for(kSupervisionInterval);
    }
    if (workload_.is_finished()) workload_.check_result();
    network_.release_faults();
    simulator_.sleep_for(kLateEffectTimeout);
    network_.crash_all_nodes();
  }

  void start_role(Role& role) {
    SimulatedNode& node = network_.add_node();
    role.node = &node;
    engine::WorkerOptions options = role.options;
    options.should_stop = [&node] { return node.should_stop(); };
    ++running_count_;
    simulator_.start_fiber(&node.get_process(), [this, &role, &node, options] {
      simulator_.sleep_for(role.start_time - simulator_.get_time());
      try {
        if (!role.is_agent) workload_.run_command(node, options);
        for (; role.is_agent && !node.should_stop(); simulator_.sleep_for(kSupervisionInterval))
          workload_.run_agent(node, options);
      } catch (const std::exception& exception) {
        const engine::Failure failure = engine::classify_exception(exception);
        if (failure.kind != engine::FailureKind::kTransient && failure.exit_code != ExitCode::kPaused) {
          workload_.report_violation(fmt::format("a process failed: {}", failure.message));
        }
      }
      node.crash_node();
      --running_count_;
    });
  }

  Workload& workload_;
  const bool is_fault_free_;
  Simulator simulator_;
  Network network_;
  std::vector<Role> roles_;
  uint64_t running_count_ = 0;
};

}  // namespace

ScenarioResult run_scenario(Workload& workload, uint64_t seed) { return Scenario(workload, seed).run_job(); }

}  // namespace nsrebuild::lab
