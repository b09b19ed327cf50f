// A move log's owner applies only while no MDS can have served the inode, also if job state is lost.
#include "engine/envelope.h"
#include "publish/commit_table.h"
#include "publish/selection.h"
#include "replacement_fixture.h"
#include "report/audit_log.h"

namespace nsrebuild::testing {
namespace {

class OutdatedMoveTest : public ReplacementTest {
 protected:
  static store::ObjectId get_state_object(uint64_t job_number, const std::string& name) {
    return {kStatePool, fmt::format("fs1.job{}", job_number), name};
  }

  void remove_object(const store::ObjectId& object) {
    ASSERT_TRUE(store_.read_object({object}).exists) << object.name;
    store_.write_object({.object = object, .remove = true});
  }

  // An MDS that stores a dirfrag raises its version.
  void store_dirfrag_as_mds(InodeNumber directory) {
    cephfs::Fnode fnode = cephfs::decode_fnode(filesystem_.read_object(get_dirfrag(directory)).omap_header);
    ++fnode.version;
    store_.write_object({.object = get_dirfrag(directory), .omap_header = cephfs::encode_fnode(fnode)});
  }

  // Leaves job 1 as `publish --subtree /source` of 0.3.0 does.
  void commit_source_alone() {
    interrupt_moves();
    const job::RecoveryJob job = job::RecoveryJob::open({store_, cluster_}, selector_);
    const job::CommitBand band = job.get_control_object().read_control().commit_bands.at(0);
    publish::CommitTable(store_, job.get_location()).commit_directories(band, 0, {&source_, 1});
    store_.write_object({.object = get_state_object(1, "recovery_control"),
                         .set_omap = {{fmt::format("intent/{:x}", publish::hash_directory_path("/")),
                                       engine::encode_record(publish::Subtree{"/source", "/source"})}}});
  }

  // Starts a job, whose publisher fails before its first write that satisfies `should_fail`.
  void interrupt_publication(const std::function<bool(const store::ObjectId&)>& should_fail) {
    make_plan();
    hooked_.before_write = [&](const store::WriteRequest& request) {
      if (should_fail(request.object)) throw Error("injected failure");
    };
    expect_error(ExitCode::kFailure, "injected failure", [&] { run_request(RequestKind::kRepair); });
    hooked_.before_write = [](const auto&) {};
  }

  void interrupt_first_commit() {
    interrupt_publication(
        [](const store::ObjectId& object) { return object.name.starts_with("published."); });
  }

  void serve_and_lose_created_target() {
    remove_object(get_dirfrag(target_));
    interrupt_first_commit();
    start_and_stop_mds();
    store_dirfrag_as_mds(kRootInode);
    remove_object(get_dirfrag(target_));
  }

  void remove_runs(uint64_t job_number) {
    for (const auto& [object, contents] : store_.dump_pool(kStatePool)) {
      if (object.name.starts_with("run.") && object == get_state_object(job_number, object.name))
        remove_object(object);
    }
  }

  void expect_file_restricted_to_root() { expect_file_restricted_to_root(target_); }

  void expect_file_restricted_to_root(InodeNumber parent) {
    const cephfs::Inode inode = filesystem_.read_dentry(parent, "file").store.inode;
    EXPECT_EQ(std::tuple(inode.number, inode.uid, inode.gid, inode.mode),
              std::tuple(file_, 0, 0, S_IFREG | 0600));
    std::vector<std::optional<evidence::Ownership>> hints;
    const job::RecoveryJob job = job::RecoveryJob::open({store_, cluster_}, selector_);
    const auto plan = job.get_engine_job().open_datasets();
    report::for_each_audit_record(*plan, {{audit::Finding::kAttributesLost}, file_},
                                  [&](const auto& record) { hints.push_back(record.likely_ownership); });
    EXPECT_THAT(hints, ::testing::ElementsAre(evidence::Ownership{1001, 2002, 0640}));
  }
};

// An MDS would not see the inode, and its writes to either dirfrag would then cost the inode its owner.
TEST_F(OutdatedMoveTest, RollbackKeepsTheInterlockOnlyIfItLeavesAMoveHalfDone) {
  interrupt_moves();
  const State interrupted = save_state();
  start_job({.restart = true});
  EXPECT_FALSE(lab::has_corrupt_session_map(store_));

  restore_state(interrupted);
  filesystem_.add_file(source_, "symlink");
  expected_["/source/symlink"] = describe_dentry(filesystem_.read_dentry(source_, "symlink"));
  check_each_crash([&] { start_job({.restart = true}); },
                   [&] {
                     ASSERT_FALSE(has_dentry(source_, "file"));
                     EXPECT_TRUE(lab::has_corrupt_session_map(store_));
                   });
  restart_and_compare();
}

// A client may have changed the file's owner through a dirfrag that the publisher had created.
TEST_F(OutdatedMoveTest, AbsentTargetMayHaveBeenServedIfAnMdsHasWrittenItsParent) {
  serve_and_lose_created_target();
  recover_filesystem();
  expect_file_restricted_to_root();
}

// The root has no parent: an MDS stores its statistics in the object of its inode.
TEST_F(OutdatedMoveTest, AbsentRootDirfragMayHaveBeenServedOnlyIfAnMdsHasWrittenTheRootInode) {
  filesystem_.write_backtrace(kDataPool, file_, {{kRootInode, "file", 500}});
  remove_object(get_dirfrag(kRootInode));
  interrupt_publication([](const store::ObjectId& object) { return object == get_dirfrag(kRootInode); });
  ASSERT_FALSE(has_dentry(source_, "file"));
  start_and_stop_mds();
  const State unserved = save_state();
  recover_filesystem();
  const cephfs::Inode inode = filesystem_.read_dentry(kRootInode, "file").store.inode;
  EXPECT_EQ(std::tuple(inode.uid, inode.gid, inode.mode), std::tuple(1001, 2002, S_IFREG | 0640));

  restore_state(unserved);
  const store::ObjectId object{kMetadataPool, "", cephfs::format_base_inode_object_name(kRootInode)};
  cephfs::InodeStore root =
      cephfs::decode_base_inode(store_.read_object({.object = object, .data = store::ByteRange{}}).data);
  ++root.inode.version;
  store_.write_object({.object = object, .replace_data = cephfs::encode_base_inode(root)});
  recover_filesystem();
  expect_file_restricted_to_root(kRootInode);
}

TEST_F(OutdatedMoveTest, OwnerStaysRevokedAfterASuccessorHasRecreatedTheTarget) {
  serve_and_lose_created_target();
  interrupt_first_commit();
  start_and_stop_mds();
  ASSERT_TRUE(has_dentry(target_, "file"));
  // Damage keeps the mtime.
  store_.write_object({.object = get_dirfrag(target_),
                       .remove_omap_keys = {cephfs::format_dentry_key("file")},
                       .mtime_ns = 0});
  const State served = save_state();
  recover_filesystem();
  expect_file_restricted_to_root();

  // Each bit of `losses` selects a part of the state of job 2.
  for (int losses = 1; losses < 16; ++losses) {
    SCOPED_TRACE(losses);
    restore_state(served);
    if ((losses & 1) != 0) remove_runs(2);
    if ((losses & 2) != 0) remove_object(get_state_object(2, "job"));
    if ((losses & 4) != 0) remove_object(get_state_object(2, "recovery_control"));
    if ((losses & 8) != 0) remove_object({kMetadataPool, "nsrebuild", "state_pointer"});
    recover_filesystem({.restart = true});
    expect_file_restricted_to_root();
  }
}

// Both jobs plan the same header for the source.
TEST_F(OutdatedMoveTest, OwnerStaysRevokedAfterASuccessorHasOverwrittenTheHeaderOfAnMds) {
  interrupt_publication([&](const store::ObjectId& object) {
    return object == get_dirfrag(source_) || object == get_dirfrag(target_);
  });
  start_and_stop_mds();
  store_dirfrag_as_mds(source_);
  filesystem_.remove_dentry(source_, "file");
  interrupt_moves();
  start_and_stop_mds();
  const State served = save_state();
  recover_filesystem();
  expect_file_restricted_to_root();

  SCOPED_TRACE("without the runs of job 2");
  restore_state(served);
  remove_runs(2);
  recover_filesystem({.restart = true});
  expect_file_restricted_to_root();
}

TEST_F(OutdatedMoveTest, SuccessorThatHasLostItsControlObjectMayHavePublishedTheTarget) {
  commit_source_alone();
  write_through_mount();
  start_job({.restart = true});
  run_request(RequestKind::kRepair);
  start_and_stop_mds();
  store_dirfrag_as_mds(target_);
  filesystem_.remove_dentry(target_, "file");
  remove_object(get_state_object(2, "recovery_control"));
  const State served = save_state();

  const store::ObjectId pointer{kMetadataPool, "nsrebuild", "state_pointer"};
  for (const std::vector<store::ObjectId>& further_losses :
       std::vector<std::vector<store::ObjectId>>{{}, {pointer}, {pointer, get_state_object(2, "job")}}) {
    SCOPED_TRACE(further_losses.size());
    restore_state(served);
    for (const store::ObjectId& object : further_losses) remove_object(object);
    recover_filesystem({.restart = true});
    expect_file_restricted_to_root();
  }
}

// The same objects remain if the source was never written, a client changed the file there, and it was lost.
TEST_F(OutdatedMoveTest, OwnerIsRevokedIfAnMdsHasWrittenTheUncommittedSource) {
  interrupt_moves();
  start_and_stop_mds();
  store_dirfrag_as_mds(source_);
  recover_filesystem();
  expect_file_restricted_to_root();
}

TEST_F(OutdatedMoveTest, OwnerStaysIfOnlyAnMdsHasWrittenTheTarget) {
  commit_source_alone();
  start_and_stop_mds();
  store_dirfrag_as_mds(target_);
  make_plan();
  clean_up_job(2);
  restart_and_compare();
}

TEST_F(OutdatedMoveTest, MountOperationsSurviveTheLossOfJobAndControlObjectsAtEachWrite) {
  make_plan();
  write_through_mount();
  const auto recover_without_objects = [&] {
    remove_object(get_state_object(1, "job"));
    remove_object(get_state_object(1, "recovery_control"));
    restart_and_compare();
  };
  const State mounted = save_state();
  check_each_crash([&] { run_request(RequestKind::kRepair); }, recover_without_objects);

  // A successor settles the statistics by which the mount's directories are found.
  restore_state(mounted);
  make_plan({.restart = true});
  check_each_crash([&] { run_request(RequestKind::kRepair); }, recover_without_objects);
}

// `cleanup` has found no running request, so it counts as the earlier command.
TEST_F(OutdatedMoveTest, PlanThatStartsDuringACleanupFailsAndChangesNothing) {
  start_job();
  const Tree damaged = read_tree();
  bool is_deleted = false;
  hooked_.before_write = [&](const store::WriteRequest& request) {
    if (request.object.name.starts_with("run.") && !std::exchange(is_deleted, true)) {
      const job::RecoveryJob job = job::RecoveryJob::open({store_, cluster_}, selector_);
      job.get_control_object().update_control([](job::Control& control) { control.phase = Phase::kRetired; });
      job.delete_state();
    }
  };
  EXPECT_THROW(run_request(RequestKind::kPlan), Error);
  EXPECT_TRUE(is_deleted);
  EXPECT_EQ(read_tree(), damaged);
  EXPECT_FALSE(lab::has_corrupt_session_map(store_));
  restart_and_compare();
}

}  // namespace
}  // namespace nsrebuild::testing
