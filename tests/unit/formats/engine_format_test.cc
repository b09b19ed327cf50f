// The golden bytes of the engine's records. The checksums are from libxxhash, and the frames from RFC 8878.
#include "engine/runs/run_reader.h"
#include "engine/state/log_batch.h"
#include "engine/state/stored_log.h"
#include "golden_bytes.h"
#include "lab/memory/memory_store.h"
#include "store/osd_placement.h"

namespace nsrebuild::engine {
namespace {

const RunInfo kRun{.id = 300,
                   .keys = {5, 9},
                   .record_count = 3,
                   .data_bytes = 28,
                   .index_bytes = 29,
                   .index_checksum = 6,
                   .object_id = 300};
const std::string kFormat1RunBytes = join_bytes(0xac, 0x02, 5, 9, 3, 28, 29, 6);
const RunInfo kSharedRun{
    .id = 1,
    .keys = {5, 9},
    .record_count = 3,
    .data_bytes = 28,
    .object_id = 40,
    .copy_id = 41,
    .origin = 42,
    .blocks = {{.keys = {5, 9}, .offset = 43, .stored_bytes = 28, .raw_bytes = 44, .checksum = 45}},
    .scratch_pool = 23};
const std::string kSharedRunBytes = join_bytes(1, 5, 9, 3, 28, 0, 0, 40, 41, 42, 1, 5, 9, 43, 28, 44, 45, 46);

StageStarted make_start(MergedDataset merged, bool uses_grid) {
  return {.name = "s",
          .progress_label = "l",
          .time_us = 2,
          .tasks = {{.parameters = "p", .range = {3, 4}, .preferred_host = "h", .description = "d"}},
          .merged_datasets = {std::move(merged)},
          .uses_grid = uses_grid};
}

CommitAccepted make_commit(const RunInfo& run) {
  return {.stage_index = 8,
          .time_us = 9,
          .commit = {.task_ranges = {{.task_index = 10, .range = {11, 12}}},
                     .runs = {{"r", {run}}},
                     .counters = {{"c", 13}},
                     .maxima = {{"x", 14}},
                     .spilled_bytes = 15}};
}

// Expects that `start_bytes`, a commit with `run_bytes` and a seal decode to `start` and `run`.
void expect_log_batch(const std::string& prefix, const std::string& start_bytes, const std::string& run_bytes,
                      const StageStarted& start, const RunInfo& run) {
  const std::string commit_bytes =
      join_bytes(1, 8, 9, 1, 10, 11, 12, 1, 1, "r", 1, run_bytes, 1, 1, "c", 13, 1, 1, "x", 14, 15);
  const std::string bytes = join_bytes(prefix, 3, start_bytes, commit_bytes, 2, 2, 16, 17, 1, 1, "r");
  std::vector<LogEntry> entries;
  ASSERT_TRUE(decode_log_batch(wrap_envelope(bytes), Catalog(),
                               [&](const LogEntry& entry) { entries.push_back(entry); }));
  const DatasetsSealed seal{.stage_indexes = {16, 17}, .datasets = {"r"}};
  EXPECT_EQ(serialize(entries), serialize(std::vector<LogEntry>{start, make_commit(run), seal}));
}

TEST(EngineFormatTest, Envelope) {
  const std::string plain = join_bytes(0x49, 0x3d, 0x78, 0x73, 0x74, 0x9e, 0x19, 0x21, "p", 3, "abc");
  EXPECT_EQ(encode_record(std::string("abc")), plain);
  EXPECT_EQ(decode_record<std::string>(plain), "abc");
  const std::string frame = join_bytes(0x28, 0xb5, 0x2f, 0xfd, 0x20, 4, 0x21, 0, 0, 3, "abc");
  EXPECT_EQ(
      decode_record<std::string>(join_bytes(0xbd, 0xe2, 0x2d, 0xba, 0x66, 0xd3, 0xde, 0xb0, "z", frame)),
      "abc");
}

TEST(EngineFormatTest, KeysOfTheJobObject) {
  EXPECT_EQ(get_log_key(26), "log.000000000000001a");
  EXPECT_EQ(get_outcome_key(26), "outcome.26");
  EXPECT_EQ(get_value_key("plan"), "value.plan");
  EXPECT_EQ(get_snapshot_batch_key({.log_length = 26}, 11), "snapshot.000000000000001a.11");
}

TEST(EngineFormatTest, SnapshotInfo) {
  expect_golden_bytes(SnapshotInfo{.log_length = 300, .batch_count = 2}, join_bytes(0xac, 0x02, 2));
}

TEST(EngineFormatTest, OsdPlacement) {
  expect_golden_bytes(store::OsdPlacement{.osd_hosts = {"a", ""},
                                          .pools = {{3, {.replica_count = 2, .acting_osds = {1, -1}}}}},
                      join_bytes(2, 1, "a", 0, 1, 6, 2, 2, 2, 1));
}

TEST(EngineFormatTest, Control) {
  expect_golden_bytes(Control{.job_id = 300,
                              .is_deleted = true,
                              .request_number = 3,
                              .request = "plan",
                              .build_id = "b",
                              .state = RequestState::kPaused,
                              .epoch = 4,
                              .owner = 5,
                              .write_count = 6,
                              .log_length = 7,
                              .worker_count = 8},
                      join_bytes(0xac, 0x02, 1, 3, 4, "plan", 1, "b", 2, 4, 5, 6, 7, 8));
}

TEST(EngineFormatTest, Outcome) {
  expect_golden_bytes(Outcome{.state = RequestState::kFailed, .text = "no", .exit_code = ExitCode::kPaused},
                      join_bytes(3, 2, "no", 5));
}

TEST(EngineFormatTest, Progress) {
  const StageStatus stage{.name = "s",
                          .progress_label = "l",
                          .start_time_us = 1,
                          .end_time_us = 2,
                          .task_count = 3,
                          .completed_task_count = 4,
                          .progress_ppm = 5,
                          .remaining_us = 6,
                          .written_records = 7,
                          .written_bytes = 8,
                          .spilled_bytes = 9,
                          .counters = {{"c", 10}},
                          .records_per_second = 11,
                          .counter_rates = {{"r", 12}}};
  const std::string stage_bytes =
      join_bytes(1, "s", 1, "l", 1, 2, 3, 4, 5, 6, 7, 8, 9, 1, 1, "c", 10, 11, 1, 1, "r", 12);
  expect_golden_bytes(
      Progress{.update_time_us = 20,
               .coordinator_host = "h",
               .stages = {stage},
               .agent_count = 21,
               .thread_count = 22,
               .slowest_tasks = {{.host = "a", .description = "d", .elapsed_us = 23}},
               .slowest_hosts = {{.host = "b", .progress_ppm = 24}},
               .agent_coverage =
                   AgentCoverage{.data_host_count = 25, .agentless_host_count = 26, .agentless_hosts = {"c"}},
               .wait_reasons = {"w"},
               .peak_agent_memory_bytes = 27,
               .peak_coordinator_memory_bytes = 28,
               .coordinator_store_operations = 29},
      join_bytes(20, 1, "h", 1, stage_bytes, 21, 22, 1, 1, "a", 1, "d", 23, 1, 1, "b", 24, 1, 25, 26, 1, 1,
                 "c", 1, 1, "w", 27, 28, 29));
}

TEST(EngineFormatTest, LogBatchOfFormat1) {
  const uint64_t run_digest = compute_run_digest({{.id = 5}, {.id = 6}, {.id = 7}});
  expect_log_batch(
      "", join_bytes(0, 1, "s", 1, "l", 2, 1, 1, "p", 3, 4, 1, "h", 1, "d", 1, "m", 2, 2, 5, 6, 1, 7),
      kFormat1RunBytes, make_start({.name = "m", .run_digest = run_digest}, false), kRun);
}

TEST(EngineFormatTest, LogBatchOfFormat2) {
  const MergedDataset merged{.name = "m",
                             .source_indexes = {5, 6},
                             .run_digest = 7,
                             .rows = {{.first_origin = 18, .group_count = 19}}};
  expect_log_batch(
      join_bytes(0),
      join_bytes(0, 1, "s", 1, "l", 2, 1, 1, "p", 3, 4, 1, "h", 1, "d", 1, 1, "m", 2, 5, 6, 7, 1, 18, 19, 1),
      kSharedRunBytes, make_start(merged, true), kSharedRun);
}

TEST(EngineFormatTest, StageDescriptor) {
  expect_golden_bytes(
      StageDescriptor{.function = "f",
                      .parameters = "p",
                      .datasets = {{"r", {kSharedRun}}},
                      .host_count = 2,
                      .contacts_peers = true,
                      .column_count = 3,
                      .inline_index_budget = 4,
                      .outputs = {"o"},
                      .has_placement = true,
                      .scratch = {.pool = 5, .datasets = {"s"}}},
      join_bytes(1, "f", 1, "p", 1, 1, "r", 1, kSharedRunBytes, 2, 1, 3, 4, 1, 1, "o", 1, 10, 1, 1, "s"));
}

TEST(EngineFormatTest, Run) {
  const std::string frame_start = join_bytes(0x28, 0xb5, 0x2f, 0xfd, 0x20);
  const std::string blocks =
      join_bytes(frame_start, 7, 0x39, 0, 0, 0, 1, "a", 2, 2, "bc", frame_start, 3, 0x19, 0, 0, 0, 1, "d");
  const std::string index =
      join_bytes(2, 5, 7, 0, 16, 7, 0xa1, 0x80, 0xe9, 0x96, 0xfb, 0x89, 0xd9, 0xcf, 0x42,  //
                 9, 9, 16, 12, 3, 0x8d, 0xe7, 0xfe, 0x84, 0x87, 0xc2, 0xe9, 0xf7, 0x60);
  RunInfo run = kRun;
  run.index_checksum = 0x59760037dc6e36cd;
  lab::MemoryStore store;
  store.write_object({.object = {9, "job", "run.000000000000012c"}, .replace_data = blocks + index});
  const JobContext context{store, get_system_runtime(), {9, "job"}};

  std::vector<std::pair<uint64_t, std::string>> records;
  for (auto cursor = open_run_cursor(context, std::make_shared<std::vector<RunInfo>>(1, run), {}, 1 << 20);
       cursor->is_valid(); cursor->advance()) {
    records.emplace_back(cursor->get_key(), cursor->get_payload());
  }
  EXPECT_EQ(records, (decltype(records){{5, "a"}, {7, "bc"}, {9, "d"}}));
}

}  // namespace
}  // namespace nsrebuild::engine
