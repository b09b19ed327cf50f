// The cost of barriers, and of dead OSDs, dead processes and failing agents, in jobs with many agents.

#include "tests/unit/engine/simulated_job_fixture.h"

namespace nsrebuild::engine {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

class ControlPlaneTest : public SimulatedJobFixture {
 protected:
  ControlPlaneTest() {
    program_.functions["work"] = [this](TaskContext& context) {
      for (uint64_t key = context.get_range().first;
           key <= context.get_range().last && context.checkpoint(key); ++key) {
        ++step_count_;
        simulator_.sleep_for(kStepDuration);
        context.add_counter("keys", 1);
      }
    };
  }

  // Each stage has one task for each of `host_count` hosts, of `step_count` steps. The outcome is the total
  // of the committed steps.
  void set_stages(uint64_t stage_count, uint64_t host_count, uint64_t step_count) {
    program_.driver = [=, this](Coordinator& coordinator, std::string_view) {
      uint64_t key_count = 0;
      for (uint64_t index = 0; index < stage_count; ++index) {
        StageSpec stage{.name = fmt::format("work{}", index), .function = "work"};
        for (uint64_t host = 0; host < host_count; ++host)
          stage.tasks.push_back({.range = {0, step_count - 1},
                                 .preferred_host = prefers_hosts_ ? fmt::format("host{}", host) : ""});
        key_count += coordinator.run_stage(stage).counters["keys"];
        stage_end_times_.emplace(index, simulator_.get_time());
      }
      return std::to_string(key_count);
    };
    expected_outcome_ = std::to_string(stage_count * host_count * step_count);
  }

  // Returns the time from the end of the first stage until the end of the last.
  Duration wait_for_stages() {
    wait_until([&] { return job_.get_status().state == RequestState::kSucceeded; });
    EXPECT_EQ(job_.get_status().outcome, expected_outcome_);
    if (stage_end_times_.empty()) return Duration::max();
    return stage_end_times_.rbegin()->second - stage_end_times_.begin()->second;
  }

  void wait_for_first_stage() {
    wait_until([&] { return !stage_end_times_.empty(); });
  }

  // Runs 40 stages of 100 ms on 100 agents. The objects with `name_prefix` stop answering after the first.
  void expect_small_delay_without(std::string_view name_prefix) {
    set_stages(41, 100, 1);
    run_script([&] {
      start_agents(100);
      start_command();
      wait_for_first_stage();
      store_.is_on_dead_osd = [&](std::string_view name) { return name.starts_with(name_prefix); };
      EXPECT_LT(wait_for_stages(), seconds(10));
      EXPECT_EQ(job_.get_status().progress.agent_count, 100);
    });
  }

  static constexpr Duration kStepDuration = milliseconds(100);
  bool prefers_hosts_ = true;
  uint64_t step_count_ = 0;
  std::map<uint64_t, Duration> stage_end_times_;
  std::string expected_outcome_;
};

TEST_F(ControlPlaneTest, StageOnAThousandAgentsCostsTheCoordinatorFewOperations) {
  set_stages(11, 1000, 1);
  run_script([&] {
    start_agents(1000);
    start_command();
    wait_for_first_stage();
    const uint64_t initial_count = process_stores_.back().get_operation_count();
    EXPECT_LT(wait_for_stages(), 10 * milliseconds(150));
    EXPECT_LT(process_stores_.back().get_operation_count() - initial_count, 10 * 50);
  });
}

TEST_F(ControlPlaneTest, StageWithoutAgentsWaitsForNoOperation) {
  set_stages(41, 1, 1);
  run_script([&] {
    start_command();
    EXPECT_EQ(wait_for_stages() / milliseconds(40), 40 * kStepDuration / milliseconds(40));
  });
}

TEST_F(ControlPlaneTest, DeadInboxSilencesNoAgent) { expect_small_delay_without("inbox.0000000000000003"); }

TEST_F(ControlPlaneTest, DeadGroupMailboxesSilenceNoAgent) { expect_small_delay_without("mailbox.group."); }

TEST_F(ControlPlaneTest, DeadMailboxesSilenceNoAgent) { expect_small_delay_without("mailbox.7"); }

// The agent still sends reports, so only their contents show that its assignment is lost.
TEST_F(ControlPlaneTest, AssignmentForOneAgentAvoidsItsDeadMailbox) {
  set_stages(81, 1, 1);
  run_script([&] {
    start_agents(1);
    start_command();
    wait_for_first_stage();
    store_.is_on_dead_osd = [](std::string_view name) {
      return name.starts_with("mailbox.") && !name.starts_with("mailbox.group.");
    };
    EXPECT_LT(wait_for_stages(), 80 * kStepDuration + seconds(6));
  });
}

TEST_F(ControlPlaneTest, DeadAgentIsNoticedWhileAnInboxIsDead) {
  set_stages(2, 16, 20);
  run_script([&] {
    const auto agents = start_agents(16);
    start_command();
    wait_for_first_stage();
    store_.is_on_dead_osd = [](std::string_view name) { return name == "inbox.0000000000000000"; };
    agents[5]->crash_node();
    simulator_.sleep_for(seconds(10));
    EXPECT_EQ(job_.get_status().progress.agent_count, 15);
    wait_for_stages();
  });
}

TEST_F(ControlPlaneTest, OnlyStagesAfterASealWaitForTheJobObject) {
  program_.driver = [&](Coordinator& coordinator, std::string_view) {
    const auto run_without_job_object = [&](const std::string& name) {
      const Duration start_time = simulator_.get_time();
      store_.is_on_dead_osd = [this, start_time](std::string_view object) {
        return object == "job" && simulator_.get_time() < start_time + seconds(1);
      };
      coordinator.run_stage({.name = name, .function = "work", .tasks = {{.range = {0, 0}}}});
      const Duration duration = simulator_.get_time() - start_time;
      simulator_.sleep_for(seconds(1));
      return duration / seconds(10);
    };
    const int64_t before_seal = run_without_job_object("before");
    coordinator.seal_datasets({}, "seal", "");
    return fmt::format("{} {}", before_seal, run_without_job_object("after") > 0);
  };
  run_script([&] { EXPECT_EQ(wait_for_command(start_command()).outcome, "0 true"); });
}

TEST_F(ControlPlaneTest, KilledAgentsAmongAThousandCostSeconds) {
  set_stages(2, 1000, 10);
  run_script([&] {
    const auto agents = start_agents(1000);
    start_command();
    wait_for_first_stage();
    for (size_t index = 0; index < agents.size(); index += 50) agents[index]->crash_node();
    EXPECT_LT(wait_for_stages(), seconds(1 + 4));
  });
}

TEST_F(ControlPlaneTest, ShortStagesOnTheGridDoNotWaitUntilADeadAgentTimesOut) {
  constexpr uint64_t kKeyCount = 4000;
  program_.functions["write"] = [](TaskContext& context) {
    for (uint64_t key = 0; key < kKeyCount; ++key) context.get_output("keys").append_payload(key, "");
  };
  program_.functions["read"] = [this](TaskContext& context) {
    simulator_.sleep_for(kStepDuration);
    for (auto cursor = context.open_cursor("keys", context.get_range()); cursor->is_valid();
         cursor->advance())
      context.add_counter("keys", 1);
  };
  program_.driver = [this](Coordinator& coordinator, std::string_view) {
    coordinator.run_stage({.name = "write", .tasks = {{}}});
    uint64_t key_count = 0;
    for (uint64_t index = 0; index < 6; ++index) {
      const StageSpec stage{.name = fmt::format("read{}", index),
                            .function = "read",
                            .inputs = {"keys"},
                            .record_cost_us = 10'000};
      key_count += coordinator.run_stage(stage).counters["keys"];
      stage_end_times_.emplace(index, simulator_.get_time());
    }
    return std::to_string(key_count);
  };
  expected_outcome_ = std::to_string(6 * kKeyCount);
  run_script([&] {
    const auto agents = start_agents(16);
    start_command();
    wait_for_first_stage();
    agents[5]->crash_node();
    EXPECT_LT(wait_for_stages(), milliseconds(2500));
  });
}

TEST_F(ControlPlaneTest, CopiesAmongAThousandAgentsStartWithinSeconds) {
  set_stages(2, 1000, 1);
  prefers_hosts_ = false;
  int blocked_count = 0;
  before_agent_task_ = [&](uint64_t, TaskContext&) {
    // One task of the second stage blocks, and so does its first copy.
    if (stage_end_times_.empty()) return;
    const bool is_copy = simulator_.get_time() > stage_end_times_.at(0) + seconds(1);
    if (blocked_count != (is_copy ? 1 : 0)) return;
    ++blocked_count;
    simulator_.sleep_for(seconds(300));
  };
  run_script([&] {
    start_agents(1000);
    start_command();
    EXPECT_LT(wait_for_stages(), seconds(15));
    EXPECT_EQ(blocked_count, 2);
  });
}

TEST_F(ControlPlaneTest, TasksBehindBlockedOnesRunMeanwhile) {
  // The first of each host's 8 tasks waits for a dead OSD, wherever it runs.
  program_.driver = [](Coordinator& coordinator, std::string_view) {
    StageSpec stage{.name = "work"};
    for (uint64_t index = 0; index < 8 * 16; ++index) {
      stage.tasks.push_back({.parameters = index < 16 ? "blocked" : "",
                             .range = {0, 9},
                             .preferred_host = fmt::format("host{}", index % 16)});
    }
    return std::to_string(coordinator.run_stage(stage).counters["keys"]);
  };
  before_agent_task_ = [&](uint64_t, TaskContext& context) {
    if (!context.get_task_parameters().empty())
      simulator_.sleep_for(std::max(Duration(), seconds(32) - simulator_.get_time()));
  };
  run_script([&] {
    start_agents(48);
    EXPECT_EQ(wait_for_command(start_command()).outcome, "1280");
    EXPECT_LT(simulator_.get_time(), seconds(32 + 1) + milliseconds(500));
  });
}

TEST_F(ControlPlaneTest, SuccessorAdoptsTheRunningAttemptsOfAThousandAgents) {
  set_stages(2, 1000, 200);
  run_script([&] {
    start_agents(1000);
    lab::SimulatedNode* command = start_command().node;
    wait_for_first_stage();
    simulator_.sleep_for(seconds(6));
    step_count_ = 0;
    command->crash_node();
    wait_for_stages();
    // Clocks run at 0.8 to 1.25 times the true rate, and steps at the true one.
    EXPECT_LE(step_count_, 1000 * 140);
    EXPECT_LT(stage_end_times_[1] - stage_end_times_[0], seconds(21));
  });
}

TEST_F(ControlPlaneTest, SuccessorAdoptsTheAttemptsOfABranchThatReachesItsStageLate) {
  program_.functions["early"] = [this](TaskContext&) { simulator_.sleep_for(seconds(12)); };
  program_.driver = [this](Coordinator& coordinator, std::string_view) {
    const auto branch = coordinator.start_branch(
        [](Coordinator& runner) { runner.run_stage({.name = "early", .tasks = {{}}}); });
    simulator_.sleep_for(seconds(2));
    coordinator.run_stage({.name = "work", .tasks = std::vector(7, TaskSpec{.range = {0, 119}})});
    branch->join();
    return "";
  };
  run_script([&] {
    start_agents(8);
    lab::SimulatedNode* command = start_command().node;
    wait_until([&] { return step_count_ >= 100; });
    command->crash_node();
    wait_for_stages();
    EXPECT_EQ(step_count_, 7 * 120);
  });
}

TEST_F(ControlPlaneTest, AttemptsOfAPausedRequestAreCancelled) {
  set_stages(1, 4, 3000);
  run_script([&] {
    start_agents(4);
    Command& command = start_command();
    simulator_.sleep_for(seconds(10));
    command.node->signal_node();
    wait_for_command(command);
    simulator_.sleep_for(seconds(2));
    step_count_ = 0;
    simulator_.sleep_for(seconds(10));
    EXPECT_EQ(step_count_, 0);
  });
}

TEST_F(ControlPlaneTest, FailingAgentsAreExcludedAndShown) {
  set_stages(10, 8, 5);
  std::vector<int> task_counts(8);
  before_agent_task_ = [&](uint64_t agent_index, TaskContext&) {
    ++task_counts[agent_index];
    if (agent_index == 1) throw std::bad_alloc();
    if (agent_index == 2) throw store::StoreError("no capability", EPERM);
    if (agent_index == 3) throw store::StoreError("bad sector", EIO);
    if (agent_index == 4 && task_counts[4] % 2 == 1) throw store::StoreError("every other time", EIO);
  };
  run_script([&] {
    start_agents(8);
    start_command();
    wait_for_stages();
  });
  const auto has_error = [](const char* host, const char* error) {
    return AllOf(Field(&ExcludedAgent::host, host), Field(&ExcludedAgent::error, HasSubstr(error)));
  };
  EXPECT_THAT(
      job_.get_status().progress.excluded_agents,
      testing::UnorderedElementsAre(has_error("host1", "bad_alloc"), has_error("host2", "no capability"),
                                    has_error("host3", "bad sector")));
  EXPECT_THAT(std::span(task_counts).subspan(1, 3), ElementsAre(3, 3, 3));
}

TEST_F(ControlPlaneTest, CommandRunsTheTasksIfEveryAgentFails) {
  set_stages(5, 2, 5);
  before_agent_task_ = [](uint64_t, TaskContext&) { throw store::StoreError("no capability", EPERM); };
  run_script([&] {
    start_agents(2);
    start_command();
    wait_for_stages();
  });
}

TEST_F(ControlPlaneTest, ErrorOnEveryHostFailsTheRequestAtOnce) {
  set_stages(1, 100, 5);
  program_.functions["work"] = [](TaskContext&) { throw store::StoreError("no capability", EPERM); };
  run_script([&] {
    start_agents(100);
    const Duration start_time = simulator_.get_time();
    const Command& command = wait_for_command(start_command());
    EXPECT_THAT(*command.outcome, testing::EndsWith(": no capability"));
    EXPECT_EQ(command.exit_code, ExitCode::kFailure);
    EXPECT_LT(simulator_.get_time() - start_time, seconds(2));
  });
}

TEST_F(ControlPlaneTest, TaskThatFailsEverywhereEndsALongStageAndExcludesNobody) {
  program_.driver = [](Coordinator& coordinator, std::string_view) {
    StageSpec stage{.name = "work", .tasks = {{.parameters = "unreadable"}}};
    stage.tasks.resize(8, {.range = {0, 100'000}});
    coordinator.run_stage(stage);
    return "";
  };
  int failure_count = 0;
  program_.functions["work"] = [&, work = program_.functions["work"]](TaskContext& context) {
    if (context.get_task_parameters().empty()) return work(context);
    ++failure_count;
    throw store::StoreError("bad sector", EIO);
  };
  run_script([&] {
    start_agents(8);
    EXPECT_THAT(*wait_for_command(start_command()).outcome, testing::EndsWith(": bad sector"));
    EXPECT_LT(simulator_.get_time(), seconds(5));
  });
  EXPECT_EQ(failure_count, 3);
  EXPECT_EQ(job_.get_status().progress.excluded_agent_count, 0);
}

}  // namespace
}  // namespace nsrebuild::engine
