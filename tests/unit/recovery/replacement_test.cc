// A job is replaced or deleted after a crash at each of its writes. A crash at a read leaves the same state
// as one at the preceding write. Commands run in virtual time, so leases expire at once.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "../planner/small_filesystem.h"
#include "cephfs/inode_table.h"
#include "cephfs/journal.h"
#include "cephfs/purge_queue.h"
#include "job_fixture.h"
#include "lab/simulation/simulator.h"
#include "mount/filesystem.h"
#include "recovery/cleanup.h"

namespace nsrebuild::testing {
namespace {

using cephfs::kRootInode;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using Tree = std::map<std::string, std::string>;  // The attributes by path.

constexpr store::PoolId kStatePool = 4;

class ReplacementTest : public ::testing::Test {
 protected:
  struct State {
    lab::MemoryStore store;
    lab::MemoryClusterState cluster;
  };

  ~ReplacementTest() override { spdlog::set_level(spdlog::level::info); }

  ReplacementTest() {
    spdlog::set_level(spdlog::level::err);
    filesystem_.edit_dentry(source_, "file",
                            [](cephfs::Dentry& dentry) { dentry.store.xattrs["user.a"] = "b"; });
    filesystem_.edit_dentry(source_, "symlink", [](cephfs::Dentry& dentry) {
      dentry.store.inode.mode = S_IFLNK | 0777;
      dentry.store.symlink_target = "target";
    });
    filesystem_.add_file(directory_, "nested");
    filesystem_.add_link(source_, "hard-link", linked_);
    filesystem_.add_link(healthy_, "second", filesystem_.add_file(healthy_, "first"));
    filesystem_.add_file(healthy_, "removed");
    filesystem_.add_directory(healthy_, "empty");
    filesystem_.recover();
    lab::remove_interlock_keys(store_, 1);
    for (const auto& [object, contents] : store_.dump_pool(kStatePool))
      store_.write_object({.object = object, .remove = true});
    damage_filesystem();
    const State damaged = save_state();
    recover_filesystem();
    expected_ = read_tree();
    restore_state(damaged);
  }

  void damage_filesystem() {
    const auto move_inode = [&](store::PoolId pool, InodeNumber inode, InodeNumber parent, const char* name) {
      filesystem_.write_backtrace(pool, inode, {{parent, name, 500}});
    };
    move_inode(kDataPool, file_, target_, "file");
    move_inode(kDataPool, symlink_, target_, "symlink");
    move_inode(kMetadataPool, directory_, target_, "directory");
    move_inode(kDataPool, left_, target_, "right");
    move_inode(kDataPool, right_, source_, "left");
    // It loses its name to file_, and no object shows that it exists.
    store_.write_object({.object = get_data_object(evicted_), .remove = true});
    const cephfs::Dentry link = filesystem_.read_dentry(source_, "hard-link");
    filesystem_.remove_dentry(source_, "hard-link");
    filesystem_.write_dentry(source_, "hard-link", link, {1 << 24});
    filesystem_.write_log(
        cephfs::get_purge_queue_inode(0),
        {cephfs::encode_purge_item({.action = cephfs::PurgeAction::kPurgeFile, .inode = purged_})});
    write_journal(0);
  }

  // Creates /target/journaled. Creates and, after `padding_bytes`, unlinks two names in /healthy.
  void write_journal(size_t padding_bytes) {
    cephfs::UpdateEvent creation;
    cephfs::UpdateEvent removal;
    const cephfs::UpdateEvent padding{.description = std::string(padding_bytes, ' ')};
    for (const auto& [parent, name] :
         {std::pair(target_, "journaled"), std::pair(healthy_, "reused"), std::pair(healthy_, "relinked")}) {
      cephfs::FullBit bit{
          .name = name, .version = 800, .store = filesystem_.read_dentry(target_, "file").store};
      bit.store.inode.number = filesystem_.allocate_inode();
      bit.store.inode.version = bit.version;
      creation.metablob.add_lump({parent}).full_bits.push_back(bit);
      if (parent != healthy_) continue;
      removal.metablob.add_lump({parent}).null_bits.push_back({.name = name, .version = 900});
      removal.metablob.destroyed_inodes.push_back(bit.store.inode.number);
    }
    filesystem_.write_log(cephfs::get_journal_inode(0),
                          {cephfs::encode_journal_event({creation}), cephfs::encode_journal_event({padding}),
                           cephfs::encode_journal_event({removal})});
  }

  State save_state() const { return {store_, cluster_.get_state()}; }
  void restore_state(const State& state) {
    store_ = state.store;
    cluster_.update_state([&](lab::MemoryClusterState& current) { current = state.cluster; });
  }

  void run_command(const std::function<void(const job::Backend&)>& command) {
    lab::Simulator simulator(++command_count_);
    std::exception_ptr exception;
    simulator.run_until_idle([&] {
      try {
        command({hooked_, cluster_, simulator.create_process()});
      } catch (const Error&) {
        exception = std::current_exception();
      }
    });
    if (exception) std::rethrow_exception(exception);
  }

  void start_job(const recovery::JobOptions& options = {}) {
    run_command([&](const job::Backend& backend) { recovery::start_job(backend, selector_, options); });
  }

  std::string run_request(RequestKind kind, const std::string& path = "") {
    std::string outcome;
    run_command([&](const job::Backend& backend) {
      outcome = recovery::run_request(job::RecoveryJob::open(backend, selector_), {kind, path}, {});
    });
    return outcome;
  }

  void make_plan(const recovery::JobOptions& options = {}) {
    start_job(options);
    run_request(RequestKind::kPlan);
  }

  void recover_filesystem(const recovery::JobOptions& options = {}) {
    start_job(options);
    run_request(RequestKind::kRecover);
  }

  void clean_up_job(uint64_t number) {
    run_command([&](const job::Backend& backend) {
      recovery::clean_up_job(job::RecoveryJob::open(backend, {"cephfs", "", number}), true);
    });
  }

  void start_and_stop_mds() {
    lab::remove_interlock_keys(store_, 1);
    cluster_.set_joinable("cephfs", true);
    cluster_.fail_filesystem("cephfs");
  }

  void delete_runs() {
    for (const auto& [object, contents] : store_.dump_pool(kStatePool)) {
      if (object.name.starts_with("run.")) store_.write_object({.object = object, .remove = true});
    }
  }

  // Returns the state after each write of `action`.
  std::vector<State> record_states(const std::function<void()>& action) {
    std::vector<State> states;
    hooked_.after_write = [&](const store::WriteRequest& request) {
      const std::string& name = request.object.name;
      // Only a live process reads these.
      if (!name.starts_with("inbox.") && !name.starts_with("mailbox.")) states.push_back(save_state());
    };
    action();
    hooked_.after_write = [](const auto&) {};
    return states;
  }

  // Runs `check` from the state after each write of `action`.
  void check_each_crash(const std::function<void()>& action, const std::function<void()>& check) {
    const std::vector<State> states = record_states(action);
    EXPECT_GT(states.size(), 2);
    for (size_t index = 0; index < states.size() && !HasFailure(); ++index) {
      SCOPED_TRACE(fmt::format("crash after write {} of {}", index + 1, states.size()));
      restore_state(states[index]);
      check();
    }
  }

  bool has_dentry(InodeNumber directory, const std::string& name) {
    return !store_
                .read_object(
                    {.object = get_dirfrag(directory), .omap_keys = {cephfs::format_dentry_key(name)}})
                .omap.empty();
  }

  // Leaves the job crashed with /source written and /target not.
  void interrupt_moves() {
    make_plan();
    hooked_.before_write = [&](const store::WriteRequest& request) {
      if (request.object == get_dirfrag(target_)) store_.write_object({.object = request.object});
    };
    expect_error(ExitCode::kFailure, "modified by another program",
                 [&] { run_request(RequestKind::kRecover); });
    hooked_.before_write = [](const auto&) {};
    ASSERT_FALSE(has_dentry(source_, "symlink") || has_dentry(target_, "symlink"));
  }

  mount::Filesystem start_mount() {
    return {{hooked_, cluster_}, selector_, cluster_.get_filesystem("cephfs"), true};
  }

  void create_file(mount::Filesystem& mount, const std::string& name) const {
    const auto handle = mount.make_file_handle(mount.create_inode(healthy_, name, S_IFREG | 0644, {}));
    mount.write_file(*handle, 0, "new content");
    handle->file->flush_writes();
  }

  void write_through_mount() {
    mount::Filesystem mount = start_mount();
    mount.lookup_entry(kRootInode, "healthy");
    mount.remove_entry(healthy_, "removed", false);
    mount.remove_entry(healthy_, "empty", true);
    mount.rename_entry(healthy_, "second", "relinked", false);
    mount.remove_entry(healthy_, "first", false);
    create_file(mount, "reused");
    expected_["/healthy/reused"] = describe_dentry(filesystem_.read_dentry(healthy_, "reused"));
    expected_["/healthy/relinked"] =
        describe_dentry(cephfs::make_primary_dentry(mount.lookup_entry(healthy_, "relinked").store));
    EXPECT_THAT(expected_["/healthy/relinked"], HasSubstr("uid 1001 nlink 1"));
    for (const std::string name : {"removed", "empty", "first", "second"})
      expected_.erase("/healthy/" + name);
  }

  static std::string describe_dentry(const cephfs::Dentry& dentry) {
    if (!dentry.is_primary()) return fmt::format("link to {:x}", dentry.remote_inode);
    const cephfs::Inode& inode = dentry.store.inode;
    // Each job has its own inode numbers for the directories that it creates.
    const bool is_created = inode.is_directory() && inode.uid == 0;
    return fmt::format("inode {:x} mode {:o} uid {} nlink {} size {} target '{}' xattrs {}",
                       is_created ? 0 : inode.number, inode.mode, inode.uid, inode.nlink, inode.size,
                       dentry.store.symlink_target, dentry.store.xattrs.size());
  }

  Tree read_tree() {
    Tree tree;
    for (const auto& [path, dentry] : filesystem_.read_tree()) tree[path] = describe_dentry(dentry);
    return tree;
  }

  void restart_and_compare() {
    recover_filesystem({.restart = true});
    EXPECT_THAT(read_tree(), ::testing::ContainerEq(expected_));
    EXPECT_THAT(filesystem_.verify_tree().violation_counts, IsEmpty());
  }

  SmallFilesystem filesystem_;
  const InodeNumber source_ = filesystem_.add_directory(kRootInode, "source");
  const InodeNumber target_ = filesystem_.add_directory(kRootInode, "target");
  const InodeNumber healthy_ = filesystem_.add_directory(kRootInode, "healthy");
  const InodeNumber file_ = filesystem_.add_file(source_, "file");
  const InodeNumber symlink_ = filesystem_.add_file(source_, "symlink", "");
  const InodeNumber directory_ = filesystem_.add_directory(source_, "directory");
  const InodeNumber left_ = filesystem_.add_file(source_, "left");
  const InodeNumber right_ = filesystem_.add_file(target_, "right");
  const InodeNumber evicted_ = filesystem_.add_file(target_, "file", "");
  const InodeNumber purged_ = filesystem_.add_file(source_, "purged");
  const InodeNumber linked_ = filesystem_.add_file(target_, "linked");

  lab::MemoryStore& store_ = filesystem_.get_store();
  HookedStore hooked_{store_};
  lab::MemoryCluster cluster_{lab::make_failed_filesystem_state(1, 2), &store_};
  const job::JobSelector selector_{"cephfs"};
  uint64_t command_count_ = 0;
  Tree expected_;
};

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
