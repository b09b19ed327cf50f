// Drivers that run several stages at once.
#include "engine/range_set.h"
#include "tests/unit/engine/simulated_job_fixture.h"

namespace nsrebuild::engine {
namespace {

using testing::HasSubstr;

class BranchTest : public SimulatedJobFixture {
 protected:
  BranchTest() {
    // Each key takes 100 ms, and gives one record.
    program_.functions["emit"] = [this](TaskContext& context) {
      for (uint64_t key = context.get_range().first;
           key <= context.get_range().last && context.checkpoint(key); ++key) {
        simulator_.sleep_for(milliseconds(100));
        context.get_output("records").append_payload(key, "");
      }
    };
    program_.functions["fail"] = [](TaskContext&) { throw Error("an MDS is running", ExitCode::kRefused); };
  }

  static StageSpec make_stage(std::string name, uint64_t key_count, uint64_t task_count = 1) {
    StageSpec stage{.name = std::move(name), .function = "emit", .outputs = {"records"}};
    for (const KeyRange range : split_range({0, key_count - 1}, task_count))
      stage.tasks.push_back({.range = range});
    return stage;
  }

  static uint64_t count_records(StageRunner& runner) {
    uint64_t record_count = 0;
    for (const auto cursor = runner.open_cursor("records", {}); cursor->is_valid(); cursor->advance())
      ++record_count;
    return record_count;
  }

  // The outcome has the record counts that each branch sees, and that the parent sees around each join.
  static std::string run_two_branches(Coordinator& coordinator, std::string_view /*request*/) {
    coordinator.run_stage(make_stage("before", 1));
    uint64_t short_count = 0;
    uint64_t long_count = 0;
    const auto short_branch = coordinator.start_branch([&](Coordinator& branch) {
      branch.run_stage(make_stage("short", 20));
      short_count = count_records(branch);
    });
    const auto long_branch = coordinator.start_branch([&](Coordinator& branch) {
      branch.run_branches({[](Coordinator& nested) { nested.run_stage(make_stage("long", 300)); }});
      long_count = count_records(branch);
    });
    coordinator.run_stage(make_stage("parent", 100));
    const uint64_t unjoined_count = count_records(coordinator);
    long_branch->join();
    const uint64_t half_joined_count = count_records(coordinator);
    short_branch->join();
    return fmt::format("{} {} {} {} {}", short_count, long_count, unjoined_count, half_joined_count,
                       count_records(coordinator));
  }

  StageStatus get_stage(std::string_view name) const {
    const std::vector<StageStatus> stages = job_.get_status().progress.stages;
    return stages.at(std::ranges::find(stages, name, &StageStatus::name) - stages.begin());
  }
};

TEST_F(BranchTest, LaterDeviceStageWaitsForTheWorkersAttemptsOfAnEarlierOne) {
  std::vector<std::string> events;
  program_.functions["read"] = [&](TaskContext& context) {
    events.push_back(fmt::format("start {}", context.get_stage_parameters()));
    simulator_.sleep_for(milliseconds(2000));
    events.push_back(fmt::format("end {}", context.get_stage_parameters()));
  };
  const auto run_device_stage = [](Coordinator& runner, const std::string& name) {
    runner.run_stage({.name = name,
                      .function = "read",
                      .parameters = name,
                      .tasks = {{.preferred_host = "host0"}},
                      .get_task_osd = [](const TaskSpec&) { return 0; }});
  };
  program_.driver = [&](Coordinator& coordinator, std::string_view /*request*/) {
    const auto branch = coordinator.start_branch([&](Coordinator& runner) {
      runner.wait_for_stage_start("scan");
      run_device_stage(runner, "digest");
    });
    run_device_stage(coordinator, "scan");
    branch->join();
    return std::string();
  };
  run_script([&] {
    start_process(
        [&](const Job& job, WorkerOptions options) {
          options.thread_count = 2;
          options.device_reader_count = 1;
          job.run_agent(program_, options);
        },
        "host0");
    simulator_.sleep_for(milliseconds(500));
    wait_for_command(start_command());
    EXPECT_THAT(events, testing::ElementsAre("start scan", "end scan", "start digest", "end digest"));
  });
}

TEST_F(BranchTest, StagesOverlapAndEachSeesOnlyWhatItHasJoined) {
  program_.driver = run_two_branches;
  run_script([&] {
    start_agents(3);
    const Command& command = start_command();
    simulator_.sleep_for(milliseconds(1500));
    EXPECT_THAT(job_.get_status().progress.running_stage_indexes, testing::SizeIs(3));
    EXPECT_EQ(wait_for_command(command).outcome, "21 301 101 401 421");
  });
}

TEST_F(BranchTest, TakeoverReplaysTheSameViews) {
  program_.driver = run_two_branches;
  run_script([&] {
    start_agents(3);
    lab::SimulatedNode* command = start_command().node;
    simulator_.sleep_for(seconds(9));
    EXPECT_NE(get_stage("short").end_time_us, 0);
    EXPECT_EQ(get_stage("long").end_time_us, 0);
    command->crash_node();
    wait_until([&] { return job_.get_status().state == RequestState::kSucceeded; });
    EXPECT_EQ(job_.get_status().outcome, "21 301 101 401 421");
  });
}

TEST_F(BranchTest, SmallStageTakesAThreadFromALargeOne) {
  program_.driver = [](Coordinator& coordinator, std::string_view) {
    const auto large =
        coordinator.start_branch([](Coordinator& branch) { branch.run_stage(make_stage("large", 4000, 8)); });
    coordinator.wait_with_reason("the test", seconds(2));
    coordinator.run_stage(make_stage("small", 10));
    large->join();
    return std::to_string(count_records(coordinator));
  };
  run_script([&] {
    start_agents(4);
    const Command& command = start_command();
    simulator_.sleep_for(seconds(6));
    EXPECT_NE(get_stage("small").end_time_us, 0);
    EXPECT_EQ(wait_for_command(command).outcome, "4010");
  });
}

TEST_F(BranchTest, FailureOfOneBranchCancelsTheOthersAndCanBeCaught) {
  program_.driver = [](Coordinator& coordinator, std::string_view) -> std::string {
    try {
      coordinator.run_branches({[](Coordinator& branch) { branch.run_stage(make_stage("large", 40'000)); },
                                [](Coordinator& branch) {
                                  branch.run_stage({.name = "failing", .function = "fail", .tasks = {{}}});
                                }});
    } catch (const Error& error) {
      coordinator.run_stage(make_stage("after", 5));
      return fmt::format("{}; {} records", error.what(), count_records(coordinator));
    }
    return "no error";
  };
  run_script([&] {
    start_agents(2);
    EXPECT_EQ(wait_for_command(start_command()).outcome, "an MDS is running; 5 records");
    EXPECT_LT(simulator_.get_time(), seconds(10));
  });
}

TEST_F(BranchTest, BranchesShareAMergeOfTheirInput) {
  program_.functions["read"] = [](TaskContext& context) {
    for (const auto cursor = context.open_cursor("records", context.get_range()); cursor->is_valid();
         cursor->advance()) {
      context.add_counter("records", 1);
    }
  };
  program_.functions["emit"] = [](TaskContext& context) {
    for (const uint64_t key : {uint64_t{0}, UINT64_MAX})
      context.get_output("records").append_payload(key, "");
  };
  program_.driver = [](Coordinator& coordinator, std::string_view) {
    for (int index = 0; index < 400; ++index)
      coordinator.run_stage(make_stage(fmt::format("emit{}", index), 1));
    std::vector<uint64_t> counts(2);
    const auto read_records = [&](size_t index) {
      return [&, index](Coordinator& branch) {
        counts[index] =
            branch
                .run_stage({.name = fmt::format("read{}", index), .function = "read", .inputs = {"records"}})
                .counters["records"];
      };
    };
    coordinator.run_branches({read_records(0), read_records(1)});
    return fmt::format("{} {}", counts[0], counts[1]);
  };
  run_script([&] { EXPECT_EQ(wait_for_command(start_command()).outcome, "800 800"); });
  EXPECT_THAT(job_.get_status().progress.stages,
              testing::Contains(testing::Field(&StageStatus::name, HasSubstr("merge."))).Times(1));
}

}  // namespace
}  // namespace nsrebuild::engine
