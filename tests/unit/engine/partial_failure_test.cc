// Processes that are live but can do only part of their work, and the state that dead ones leave behind.
#include "engine/state/job_object.h"
#include "tests/unit/engine/simulated_job_fixture.h"

namespace nsrebuild::engine {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class PartialFailureTest : public SimulatedJobFixture {
 protected:
  // The job is `stage_count` stages of `task_count` tasks each.
  void set_stages(uint64_t stage_count, size_t task_count = 1) {
    program_.functions["work"] = [this](TaskContext&) { simulator_.sleep_for(milliseconds(100)); };
    program_.driver = [=](Coordinator& coordinator, std::string_view) {
      for (uint64_t index = 0; index < stage_count; ++index)
        coordinator.run_stage({.name = fmt::format("work{}", index),
                               .function = "work",
                               .tasks = std::vector<TaskSpec>(task_count)});
      return "complete";
    };
  }

  std::string get_coordinator_host() const { return job_.get_status().progress.coordinator_host; }
};

TEST_F(PartialFailureTest, CoordinatorResignsAfterOneInboxTimesOut) {
  run_script([&] {
    start_agents(2);
    start_command();
    simulator_.sleep_for(seconds(2));
    store_.is_on_dead_osd = [](std::string_view name) { return name == "inbox.0000000000000003"; };
    simulator_.sleep_for(seconds(25));
    EXPECT_EQ(get_coordinator_host(), "admin");
    simulator_.sleep_for(seconds(15));
    EXPECT_THAT(get_coordinator_host(), StartsWith("host"));
    store_.is_on_dead_osd = [](std::string_view) { return false; };
    wait_for_success();
  });
}

TEST_F(PartialFailureTest, AgentsRunTheSmallStagesOfACoordinatorWhoseTasksTimeOut) {
  parameters_.item_count = 400;
  before_agent_task_ = [&](uint64_t, TaskContext&) { simulator_.sleep_for(seconds(1)); };
  run_script([&] {
    start_agents(2);
    int timeout_count = 0;
    for (const char* name : {"count", "total"}) {
      program_.functions[name] = [&](TaskContext&) {
        ++timeout_count;
        throw store::StoreError("the monitors do not answer", ETIMEDOUT);
      };
    }
    start_command();
    wait_for_success();
    EXPECT_EQ(timeout_count, 1);
  });
}

TEST_F(PartialFailureTest, AgentGetsTasksAgainOnceItsStalledAttemptHasReturned) {
  set_stages(200);
  std::optional<uint64_t> stalled_agent_index;
  std::optional<Duration> next_task_time;
  before_agent_task_ = [&](uint64_t agent_index, TaskContext&) {
    if (!stalled_agent_index) {
      stalled_agent_index = agent_index;
      simulator_.sleep_for(seconds(10));
    } else if (agent_index == stalled_agent_index && !next_task_time) {
      next_task_time = simulator_.get_time();
    }
  };
  run_script([&] {
    start_agents(2);
    EXPECT_EQ(wait_for_command(start_command()).outcome, "complete");
  });
  EXPECT_THAT(next_task_time, testing::Optional(testing::Lt(seconds(13))));
}

class AgentTimeoutTest : public PartialFailureTest {
 protected:
  // Returns how many tasks agent 0 starts, if `timeout_count` in a row time out after its first.
  int count_started_tasks(int timeout_count) {
    set_stages(100, 2);
    int task_count = 0;
    before_agent_task_ = [&](uint64_t agent_index, TaskContext&) {
      if (agent_index == 0 && ++task_count > 1 && task_count <= 1 + timeout_count)
        throw store::StoreError("the OSD did not answer", ETIMEDOUT);
    };
    run_script([&] {
      start_agents(2);
      EXPECT_EQ(wait_for_command(start_command()).outcome, "complete");
    });
    return task_count;
  }
};

TEST_F(AgentTimeoutTest, AgentKeepsWorkingAfterOneTimeout) { EXPECT_GT(count_started_tasks(1), 50); }

TEST_F(AgentTimeoutTest, AgentIsAvoidedAfterTwoTimeoutsInARow) { EXPECT_EQ(count_started_tasks(2), 3); }

TEST_F(PartialFailureTest, AnyNumberOfBrokenAgentsCannotFailATask) {
  set_stages(3, 8);
  before_agent_task_ = [](uint64_t, TaskContext&) { throw store::StoreError("no capability", EPERM); };
  run_script([&] {
    start_agents(8);
    EXPECT_EQ(wait_for_command(start_command()).outcome, "complete");
  });
}

TEST_F(PartialFailureTest, CrashedAgentsDoNotLengthenTheTimeoutOfAnIdleAgent) {
  program_.driver = [](Coordinator& coordinator, std::string_view) {
    coordinator.wait_with_reason("test", seconds(60));
    return "";
  };
  run_script([&] {
    for (int round = 0; round < 20; ++round) {
      for (lab::SimulatedNode* agent : start_agents(100)) agent->crash_node();
    }
    const auto agents = start_agents(2);
    start_command();
    simulator_.sleep_for(seconds(10));
    EXPECT_EQ(job_.get_status().progress.agent_count, 2);
    agents.front()->crash_node();
    simulator_.sleep_for(seconds(8));
    EXPECT_EQ(job_.get_status().progress.agent_count, 1);
  });
}

TEST_F(PartialFailureTest, StoredReportsOfAnEarlierReleaseAreIgnored) {
  set_stages(3);
  run_script([&] {
    const JobContext context{store_, simulator_.create_process(), location_};
    // The fields of a report of 0.3.0, whose WorkerInfo has 6.
    std::string report;
    Serializer(report).append_values(0U, 7U, std::string("old"), std::string("0.3.0"), 1U, 1U << 30, true, 1U,
                                     0U, 0U, 0U, 0U, 0U, false);
    for (uint64_t index = 0; index < kInboxCount; ++index) {
      store_.write_object(
          {.object = get_inbox_object(context, index), .set_omap = {{"0", wrap_envelope(report)}}});
    }
    start_agents(1);
    EXPECT_EQ(wait_for_command(start_command()).outcome, "complete");
  });
}

TEST_F(PartialFailureTest, OnlyAPromptTakeoverKeepsTheContinuityValue) {
  std::vector<std::string> values;
  program_.driver = [&](Coordinator& coordinator, std::string_view) {
    values.push_back(coordinator.get_value(kContinuityValue).value());
    coordinator.wait_with_reason("test", std::chrono::hours(1));
    return "";
  };
  const auto is_next_driver_continuous = [&] {
    const size_t count = values.size();
    wait_until([&] { return values.size() > count; });
    const bool is_continuous = values.at(count) == values.at(count - 1);
    simulator_.sleep_for(seconds(3));
    return is_continuous;
  };
  run_script([&] {
    lab::SimulatedNode* node = start_command().node;
    const auto replace_coordinator = [&](Duration pause) {
      lab::SimulatedNode* successor = start_agents(1).front();
      simulator_.sleep_for(seconds(3));
      successor->get_process().pause_process();
      std::exchange(node, successor)->crash_node();
      simulator_.sleep_for(pause);
      successor->thaw_node();
    };
    replace_coordinator(seconds(0));
    EXPECT_TRUE(is_next_driver_continuous());
    replace_coordinator(seconds(100));
    EXPECT_TRUE(is_next_driver_continuous());
    replace_coordinator(seconds(300));
    EXPECT_FALSE(is_next_driver_continuous());

    network_.crash_all_nodes();
    Command& command = start_command();
    EXPECT_FALSE(is_next_driver_continuous());
    command.node->signal_node();
    wait_for_command(command);
    start_command();
    EXPECT_FALSE(is_next_driver_continuous());
  });
}

// A process that is killed after a late write cannot remove the object again.
TEST_F(PartialFailureTest, LateHeartbeatDoesNotRecreateAnInbox) {
  run_script([&] {
    const auto agents = start_agents(40);
    lab::SimulatedNode* command = start_command().node;
    simulator_.sleep_for(seconds(3));
    command->crash_node();
    for (lab::SimulatedNode* agent : agents) agent->get_process().pause_process();
    simulator_.sleep_for(seconds(2));
    job_.delete_job();
    for (lab::SimulatedNode* agent : agents) agent->thaw_node();
    for (int poll_index = 0; poll_index < 1000 && !HasFailure(); ++poll_index) {
      simulator_.sleep_for(milliseconds(1));
      for (const auto& [object, contents] : store_.dump_pool(kStatePool))
        EXPECT_THAT(object.name, testing::Not(HasSubstr("inbox")));
    }
  });
}

}  // namespace
}  // namespace nsrebuild::engine
