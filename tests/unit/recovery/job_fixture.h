// A generated, damaged filesystem on the in-memory store, and the operator's commands on it.
#pragma once

#include <gmock/gmock.h>

#include <atomic>

#include "../publish/hooked_store.h"
#include "client_answer.h"
#include "lab/checker/checker.h"
#include "lab/damage/injector.h"
#include "lab/memory/memory_cluster.h"
#include "lab/simulation/sequence/journal_replay.h"
#include "recovery/recovery.h"

namespace nsrebuild::testing {

using job::Phase;
using recovery::RequestKind;

// Expects that `action` throws an Error with `exit_code` whose message contains `text`.
inline void expect_error(ExitCode exit_code, std::string_view text, const std::function<void()>& action) {
  try {
    action();
    ADD_FAILURE() << "expected an error with: " << text;
  } catch (const Error& error) {
    EXPECT_EQ(error.get_exit_code(), exit_code) << error.what();
    EXPECT_THAT(error.what(), ::testing::HasSubstr(text));
  }
}

class JobFixture : public ::testing::Test {
 protected:
  JobFixture() {
    lab::write_filesystem(store_, parameters_, damage_);
    damaged_contents_ = dump_filesystem();
  }

  job::RecoveryJob start_job(const recovery::JobOptions& options = {}) {
    return recovery::start_job(backend_, selector_, options);
  }
  job::RecoveryJob open_job() { return job::RecoveryJob::open(backend_, selector_); }
  Phase read_phase() { return open_job().get_control_object().read_control().phase; }

  static std::string run_request(const job::RecoveryJob& job, RequestKind kind,
                                 const std::string& path = "") {
    return run_answered_request(job, {kind, path}, {.thread_count = 2});
  }

  job::RecoveryJob make_plan() {
    job::RecoveryJob job = start_job();
    run_request(job, RequestKind::kPlan);
    return job;
  }

  bool is_in_filesystem(const store::ObjectId& object) const {
    return (object.pool == parameters_.metadata_pool || object.pool == parameters_.data_pool) &&
           object.rados_namespace.empty();
  }

  // Runs a request that fails instead of making more than `write_count` writes to the filesystem.
  void run_partly(const job::RecoveryJob& job, RequestKind kind, int write_count) {
    std::atomic<int> remaining_count = write_count;
    hooked_.before_write = [&](const store::WriteRequest& request) {
      if (is_in_filesystem(request.object) && remaining_count-- <= 0) throw Error("injected failure");
    };
    expect_error(ExitCode::kFailure, "injected failure", [&] { run_request(job, kind); });
    hooked_.before_write = [](const auto&) {};
  }

  // Lets an MDS take every rank, as an operator can who overrides the interlock.
  void start_mds() {
    lab::remove_interlock_keys(store_, parameters_.rank_count);
    cluster_.set_joinable("cephfs", true);
  }
  void stop_mds() { cluster_.fail_filesystem("cephfs"); }

  PoolContents dump_filesystem() const {
    return dump_contents(store_, {parameters_.metadata_pool, parameters_.data_pool});
  }
  bool is_unchanged() const { return dump_filesystem() == damaged_contents_; }

  void expect_recovered() {
    EXPECT_THAT(lab::check_filesystem(store_, parameters_, damage_).examples, ::testing::IsEmpty());
    EXPECT_TRUE(cluster_.get_filesystem("cephfs").are_all_ranks_active());
    EXPECT_EQ(read_phase(), Phase::kFinished);
  }

  template <class Record>
  static std::vector<Record> read_dataset(const job::RecoveryJob& job, Dataset<Record> dataset) {
    std::vector<Record> records;
    const auto reader = job.get_engine_job().open_datasets();
    for (auto cursor = reader->open_cursor(dataset, {}); cursor->is_valid(); cursor->advance()) {
      records.push_back(cursor->get_record());
    }
    return records;
  }

  const lab::NamespaceParameters parameters_{.file_count = 1500, .chain_depth = 10, .rank_count = 2};
  const lab::DamageParameters damage_{.lost_dirfrag_count = 5,
                                      .corrupt_dirfrag_count = 2,
                                      .rename_count = 20,
                                      .directory_rename_count = 2,
                                      .cycle_count = 1,
                                      .destroyed_journal_count = 1};
  lab::MemoryStore store_;
  HookedStore hooked_{store_};
  lab::MemoryCluster cluster_{lab::make_failed_filesystem_state(2), &store_};
  const job::Backend backend_{hooked_, cluster_};
  const job::JobSelector selector_{"cephfs"};
  PoolContents damaged_contents_;
};

}  // namespace nsrebuild::testing
