// A job is replaced or deleted after a crash at each of its writes. A crash at a read leaves the same state
// as one at the preceding write.
#include "replacement_fixture.h"

namespace nsrebuild::testing {
namespace {

TEST_F(ReplacementTest, FaultFreeRecoveryMovesTheInodesWithTheirAttributes) {
  EXPECT_THAT(expected_["/target/file"], HasSubstr("uid 1001 nlink 1 size 7 target '' xattrs 1"));
  EXPECT_THAT(expected_["/target/symlink"], HasSubstr("target 'target'"));
  EXPECT_THAT(expected_["/source/left"], HasSubstr(fmt::format("inode {:x}", right_)));
  EXPECT_THAT(expected_["/source/hard-link"], HasSubstr("link to"));
  for (const std::string& path : {std::string("/target/directory/nested"), std::string("/target/journaled"),
                                  fmt::format("/lost+found/name-collision/*/{:x}.file", evicted_),
                                  fmt::format("/lost+found/deleted/*/{:x}.purged", purged_)}) {
    EXPECT_THAT(expected_[path], HasSubstr("uid 1001")) << path;
  }
}

TEST_F(ReplacementTest, PublicationThatAnMdsInterruptsLosesNothing) {
  make_plan();
  check_each_crash([&] { run_request(RequestKind::kRepair); },
                   [&] {
                     start_and_stop_mds();
                     restart_and_compare();
                   });
}

TEST_F(ReplacementTest, PendingMovesAreNotPublishedAfterACleanStop) {
  make_plan();
  hooked_.before_write = [&](const store::WriteRequest& request) {
    if (request.object == get_dirfrag(target_)) throw Error("injected failure");
  };
  expect_error(ExitCode::kFailure, "injected failure", [&] { run_request(RequestKind::kRecover); });
  hooked_.before_write = [](const auto&) {};
  ASSERT_FALSE(has_dentry(source_, "symlink") || has_dentry(target_, "symlink"));

  lab::remove_interlock_keys(store_, 1);
  cluster_.set_joinable("cephfs", true);
  cluster_.update_state([](lab::MemoryClusterState& state) {
    store::FilesystemInfo& filesystem = state.filesystems.front();
    filesystem.stopped_ranks = std::exchange(filesystem.in_ranks, {});
    filesystem.up_ranks.clear();
    filesystem.max_mds = 0;
    filesystem.last_failure_id = store::kMdsEpochFailureIdBase + ++filesystem.epoch;
  });
  const PoolContents contents = dump_contents(store_, {kMetadataPool, kDataPool});
  for (const RequestKind kind : {RequestKind::kRecover, RequestKind::kUndo}) {
    expect_error(ExitCode::kRefused, "an MDS has run", [&] { run_request(kind); });
    EXPECT_TRUE(dump_contents(store_, {kMetadataPool, kDataPool}) == contents);
  }
  restart_and_compare();
}

// Both move logs have the inodes that the second job leaves in transit, with different buckets of lost+found.
TEST_F(ReplacementTest, LaterJobsMoveSupersedesThatOfAnEarlierJob) {
  filesystem_.add_file(source_, "occupied");
  filesystem_.write_backtrace(kDataPool, filesystem_.add_file(target_, "winner"),
                              {{source_, "occupied", 500}});
  const State damaged = save_state();
  recover_filesystem();
  expected_ = read_tree();
  restore_state(damaged);

  make_plan();
  run_request(RequestKind::kPublishSubtree, "/healthy/empty");
  start_and_stop_mds();
  make_plan();
  check_each_crash([&] { run_request(RequestKind::kPublishSubtree, "/"); },
                   [&] {
                     start_and_stop_mds();
                     restart_and_compare();
                   });
}

// Once /target is written, its fnode is newer than the journal's only record of the inode.
TEST_F(ReplacementTest, JournaledInodeThatLosesItsNameReachesLostAndFound) {
  cephfs::FullBit bit{
      .name = "symlink", .version = 400, .store = filesystem_.read_dentry(source_, "symlink").store};
  bit.store.inode.number = filesystem_.allocate_inode();
  bit.store.inode.version = bit.version;
  cephfs::MetaBlob metablob;
  metablob.add_lump({target_}).full_bits.push_back(bit);
  filesystem_.write_journal(metablob);
  make_plan();
  check_each_crash(
      [&] {
        run_request(RequestKind::kPublishSubtree, "/");
        expected_ = read_tree();
        EXPECT_TRUE(expected_.contains(
            fmt::format("/lost+found/name-collision/*/{:x}.symlink", bit.store.inode.number)));
      },
      [&] {
        start_and_stop_mds();
        restart_and_compare();
      });
}

TEST_F(ReplacementTest, PublicationWhosePlanIsDestroyedLosesNothing) {
  make_plan();
  check_each_crash([&] { run_request(RequestKind::kRepair); },
                   [&] {
                     delete_runs();
                     restart_and_compare();
                   });
}

TEST_F(ReplacementTest, UndoOrRollbackThatAnMdsInterruptsLosesNothing) {
  make_plan();
  run_request(RequestKind::kRepair);
  const State repaired = save_state();
  const auto check = [&] {
    start_and_stop_mds();
    restart_and_compare();
  };
  check_each_crash([&] { run_request(RequestKind::kUndo); }, check);
  restore_state(repaired);
  check_each_crash([&] { start_job({.restart = true}); }, check);
}

TEST_F(ReplacementTest, MountOperationsSurviveARestartAtEachWriteOfPublication) {
  make_plan();
  write_through_mount();
  check_each_crash([&] { run_request(RequestKind::kRepair); }, [&] { restart_and_compare(); });
}

TEST_F(ReplacementTest, ReplacementCanItselfBeReplacedAtEachWrite) {
  interrupt_moves();
  write_through_mount();
  check_each_crash(
      [&] {
        start_job({.restart = true});
        run_request(RequestKind::kRepair);
      },
      [&] { restart_and_compare(); });
}

TEST_F(ReplacementTest, InterruptedMountOperationIsCompletedOrAbsent) {
  make_plan();
  std::set<bool> outcomes;
  {
    mount::Filesystem mount = start_mount();
    mount.lookup_entry(kRootInode, "healthy");
    create_file(mount, "new");
  }
  Tree renamed = expected_;
  renamed["/healthy/removed"] = expected_["/healthy/new"] =
      describe_dentry(filesystem_.read_dentry(healthy_, "new"));
  check_each_crash(
      [&] {
        mount::Filesystem mount = start_mount();
        mount.lookup_entry(kRootInode, "healthy");
        mount.rename_entry(healthy_, "new", "removed", true);
      },
      [&] {
        start_and_stop_mds();
        recover_filesystem();
        const Tree tree = read_tree();
        outcomes.insert(tree.contains("/healthy/new"));
        EXPECT_THAT(tree, ::testing::ContainerEq(tree.contains("/healthy/new") ? expected_ : renamed));
      });
  EXPECT_EQ(outcomes.size(), 2);
}

TEST_F(ReplacementTest, InterruptedUnlinkIsCompletedBesideAnOutsideWrite) {
  make_plan();
  check_each_crash(
      [&] {
        mount::Filesystem mount = start_mount();
        mount.lookup_entry(kRootInode, "healthy");
        mount.remove_entry(healthy_, "removed", false);
      },
      [&] {
        filesystem_.edit_dentry(healthy_, "first",
                                [](cephfs::Dentry& dentry) { dentry.store.inode.uid = 7; });
        expect_error(ExitCode::kRefused, "another program has written",
                     [&] { run_request(RequestKind::kRecover); });
        recover_filesystem();
        EXPECT_EQ(filesystem_.read_dentry(healthy_, "first").store.inode.uid, 7);
        EXPECT_THAT(filesystem_.verify_tree().violation_counts, IsEmpty());
      });
  EXPECT_FALSE(has_dentry(healthy_, "removed"));
}

TEST_F(ReplacementTest, PartlyResetJournalDoesNotRestoreAnUnlinkedFile) {
  write_journal(cephfs::kJournalObjectSize);
  make_plan();
  const store::ObjectId first_object = get_data_object(cephfs::get_journal_inode(0), 1, kMetadataPool);
  const std::string creations = filesystem_.read_object(first_object).data;
  hooked_.before_write = [&](const store::WriteRequest& request) {
    if (request.object == first_object) store_.write_object({.object = request.object});
  };
  expect_error(ExitCode::kFailure, "modified by another program",
               [&] { run_request(RequestKind::kRecover); });
  hooked_.before_write = [](const auto&) {};
  ASSERT_FALSE(
      filesystem_.read_object(get_data_object(cephfs::get_journal_inode(0), 2, kMetadataPool)).exists);
  expected_ = read_tree();
  ASSERT_FALSE(expected_.contains("/healthy/reused"));
  start_and_stop_mds();
  delete_runs();
  const State interrupted = save_state();
  restart_and_compare();

  // A journal that an MDS has written to since is left alone.
  restore_state(interrupted);
  store_.write_object({.object = first_object, .replace_data = creations.substr(0, 4096)});
  start_job();
  EXPECT_EQ(filesystem_.read_object(first_object).data, creations.substr(0, 4096));
}

TEST_F(ReplacementTest, InodeWithTwoDentriesOfOneVersionEndsAsWithoutAReplacement) {
  const InodeNumber tied = filesystem_.add_file(source_, "tied");
  filesystem_.write_dentry(target_, "copy", filesystem_.read_dentry(source_, "tied"));
  filesystem_.write_backtrace(kDataPool, filesystem_.add_file(healthy_, "winner"), {{source_, "tied", 500}});
  const State damaged = save_state();
  recover_filesystem();
  expected_ = read_tree();
  ASSERT_FALSE(has_dentry(target_, "copy"));
  restore_state(damaged);

  const auto prior_xattrs = filesystem_.read_object(get_data_object(tied)).xattrs;
  interrupt_moves();
  ASSERT_TRUE(has_dentry(target_, "copy"));
  // The job had not yet written lost+found or the backtrace, either of which would decide the case.
  const auto prior_objects = damaged.store.dump_pool(kMetadataPool);
  for (const auto& [object, contents] : store_.dump_pool(kMetadataPool)) {
    if (object.rados_namespace.empty() && !prior_objects.contains(object))
      store_.write_object({.object = object, .remove = true});
  }
  store_.write_object({.object = get_data_object(tied), .set_xattrs = prior_xattrs});
  start_and_stop_mds();
  restart_and_compare();
}

// A coordinator that has lost its lease may still complete a change of phase, which its successor then meets.
TEST_F(ReplacementTest, SuccessorOfAPausedCoordinatorContinuesInTheNewPhase) {
  make_plan();
  job::ControlObject control(store_, {});
  run_command([&](const job::Backend& backend) {
    control = job::ControlObject(store_, job::RecoveryJob::open(backend, selector_).get_location());
  });
  std::optional<State> last_publishing_state;
  hooked_.after_write = [&](const store::WriteRequest&) {
    if (control.read_control().phase == job::Phase::kPublishing) last_publishing_state = save_state();
  };
  run_request(RequestKind::kRecover);
  restore_state(last_publishing_state.value());

  // The successor stores this value after it has read the phase.
  bool has_advanced = false;
  hooked_.after_write = [&](const store::WriteRequest& request) {
    if (request.set_omap.contains("value.publication_attempt_count") && !std::exchange(has_advanced, true))
      control.advance_phase(job::Phase::kPublishing, job::Phase::kReopening);
  };
  EXPECT_THAT(run_request(RequestKind::kRecover), HasSubstr("all of its ranks are active"));
  EXPECT_TRUE(has_advanced);
  EXPECT_EQ(read_tree(), expected_);
}

// An MDS that started at such a point would replay its journal over the tree and the mount's writes.
TEST_F(ReplacementTest, InterlockIsSetWheneverTheFilesystemIsPartlyWritten) {
  const auto dump_objects = [&] {
    PoolContents contents = dump_contents(store_, {kMetadataPool, kDataPool});
    std::erase_if(contents, [](const auto& entry) {
      return !entry.first.rados_namespace.empty() || entry.first.name == "mds0_sessionmap";
    });
    return contents;
  };
  const PoolContents damaged = dump_objects();
  const auto check = [&] { EXPECT_TRUE(lab::has_corrupt_session_map(store_) || dump_objects() == damaged); };
  const auto repair_and_undo = [&] {
    start_job({.restart = true});
    run_request(RequestKind::kRepair);
    run_request(RequestKind::kUndo);
  };
  check_each_crash(repair_and_undo, check);
  EXPECT_FALSE(lab::has_corrupt_session_map(store_));
  make_plan();
  write_through_mount();
  check_each_crash(repair_and_undo, check);
}

TEST_F(ReplacementTest, HalfPublishedJobIsReplacedWithoutLossWhicheverKeyIsCorrupt) {
  interrupt_moves();
  store::ObjectId job_object;
  run_command([&](const job::Backend& backend) {
    job_object = {kStatePool, job::RecoveryJob::open(backend, selector_).get_location().rados_namespace,
                  "job"};
  });
  const State interrupted = save_state();
  const auto keys = interrupted.store.dump_pool(kStatePool).at(job_object).omap;
  EXPECT_TRUE(keys.contains("control") && keys.contains("value.plan") &&
              keys.contains("log.0000000000000000"));
  for (auto [key, value] : keys) {
    SCOPED_TRACE(key);
    restore_state(interrupted);
    value.back() ^= 1;
    store_.write_object({.object = job_object, .set_omap = {{key, value}}});
    restart_and_compare();
  }
}

TEST_F(ReplacementTest, LaterChangesToMovedInodesStay) {
  make_plan();
  run_request(RequestKind::kPublishSubtree, "/");
  start_and_stop_mds();
  filesystem_.remove_dentry(target_, "symlink");
  store_.write_object({.object = get_data_object(symlink_), .remove = true});
  cephfs::Dentry renamed = filesystem_.read_dentry(target_, "file");
  renamed.store.inode.uid = 7;
  ++renamed.store.inode.version;
  filesystem_.remove_dentry(target_, "file");
  filesystem_.write_dentry(healthy_, "renamed", renamed);
  expected_.erase("/target/symlink");
  expected_.erase("/target/file");
  expected_["/healthy/renamed"] = describe_dentry(renamed);
  restart_and_compare();
}

TEST_F(ReplacementTest, RollbackAroundAnOutsideWriteLosesNothing) {
  interrupt_moves();
  filesystem_.add_file(source_, "symlink");
  expected_["/source/symlink"] = describe_dentry(filesystem_.read_dentry(source_, "symlink"));
  restart_and_compare();
}

TEST_F(ReplacementTest, JobIsNotRolledBackAfterAnotherProgramResetsAJournal) {
  make_plan();
  run_request(RequestKind::kPublishSubtree, "/");
  filesystem_.write_journal({});
  restart_and_compare();
}

TEST_F(ReplacementTest, CleanupRefusesUntilTheRollbackIsComplete) {
  interrupt_moves();
  std::vector<State> states = record_states([&] { start_job({.restart = true}); });
  std::map<bool, int> counts;  // By whether cleanup refused.
  for (const State& state : states) {
    restore_state(state);
    try {
      clean_up_job(1);
      ++counts[false];
      restart_and_compare();
    } catch (const Error& error) {
      EXPECT_EQ(error.get_exit_code(), ExitCode::kRefused) << error.what();
      ++counts[true];
    }
  }
  EXPECT_GT(counts[true], 10);
  EXPECT_GT(counts[false], 0);
}

TEST_F(ReplacementTest, CleanupRefusesUntilALaterJobHasFinished) {
  interrupt_moves();
  start_and_stop_mds();
  const auto expect_refusal = [&] {
    expect_error(ExitCode::kRefused, "`nsrebuild recover`", [&] { clean_up_job(1); });
  };
  expect_refusal();
  make_plan();
  expect_refusal();
  run_request(RequestKind::kRepair);
  expect_refusal();
  EXPECT_THAT(run_request(RequestKind::kUndo), HasSubstr("Start no MDS: job 1"));
  clean_up_job(2);
  expect_refusal();
  restart_and_compare();
  clean_up_job(3);
  clean_up_job(1);
}

TEST_F(ReplacementTest, AnyCommandFinishesAnInterruptedCleanup) {
  make_plan();
  int deleted_count = 0;
  check_each_crash([&] { clean_up_job(1); },
                   [&] {
                     const State interrupted = save_state();
                     if (!job::RecoveryJob::find({store_, cluster_}, selector_)) {
                       ++deleted_count;
                       for (const auto& [object, contents] : store_.dump_pool(kStatePool))
                         EXPECT_EQ(object.rados_namespace, "");
                     }
                     restore_state(interrupted);
                     recover_filesystem();
                     EXPECT_EQ(read_tree(), expected_);
                   });
  EXPECT_GT(deleted_count, 10);
}

TEST_F(ReplacementTest, UndoAbandonsAJobThatHasWrittenNothing) {
  cluster_.update_state([](lab::MemoryClusterState& state) {
    state.filesystems[0].failed_ranks = {};
    state.filesystems[0].damaged_ranks = {0};
  });
  make_plan();
  for (int repetition = 0; repetition < 2; ++repetition) {
    EXPECT_THAT(run_request(RequestKind::kUndo),
                HasSubstr("ceph mds repaired cephfs:0\n  ceph fs set cephfs joinable true"));
  }
  expect_error(ExitCode::kRefused, "abandoned", [&] { run_request(RequestKind::kRecover); });
  recover_filesystem({.prefer_dentries = true});
  EXPECT_EQ(read_tree(), expected_);
}

TEST_F(ReplacementTest, NoJournalIsResetWhileTheInodeTableIsOld) {
  const store::ObjectId table{kMetadataPool, "", cephfs::format_inode_table_object_name(0)};
  const store::ObjectId journal = get_data_object(cephfs::get_journal_inode(0), 1, kMetadataPool);
  const std::string old_table = filesystem_.read_object(table).data;
  const std::string old_journal = filesystem_.read_object(journal).data;
  make_plan();
  check_each_crash(
      [&] {
        run_request(RequestKind::kRepair);
        run_request(RequestKind::kUndo);
      },
      [&] {
        EXPECT_TRUE(filesystem_.read_object(table).data != old_table ||
                    filesystem_.read_object(journal).data == old_journal);
      });
}

}  // namespace
}  // namespace nsrebuild::testing
