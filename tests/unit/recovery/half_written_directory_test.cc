// A mount lists a directory of two dirfrags after each write of its publication.
#include "tests/unit/mount/fixture.h"
#include "tests/unit/recovery/replacement_fixture.h"

namespace nsrebuild::testing {
namespace {

using ::testing::AnyOf;

class HalfWrittenDirectoryTest : public ReplacementTest {
 protected:
  HalfWrittenDirectoryTest() {
    update_mds_map([](store::FilesystemInfo& filesystem) { filesystem.epoch += 100; });
  }

  // /split has 16 files, and the dentries of 8 survive.
  void add_damaged_directory() {
    const InodeNumber split = filesystem_.add_directory(kRootInode, "split");
    filesystem_.edit_dentry(kRootInode, "split",
                            [](cephfs::Dentry& dentry) { dentry.store.frag_tree.splits[{}] = 1; });
    const cephfs::Frag leaves[] = {cephfs::Frag{}.get_child(0, 1), cephfs::Frag{}.get_child(1, 1)};
    for (int index = 0; index < 16; ++index) {
      const std::string name = std::to_string(index);
      repaired_names_[name] = filesystem_.add_file(split, name);
      if (index >= 8) continue;
      old_names_[name] = repaired_names_[name];
      const bool is_left = leaves[0].contains(cephfs::hash_dentry_name(cephfs::kJenkinsDirHash, name));
      filesystem_.write_dentry(split, name, filesystem_.read_dentry(split, name), leaves[is_left ? 0 : 1]);
    }
    store_.write_object({.object = get_dirfrag(split), .remove = true});
    for (const cephfs::Frag leaf : leaves)
      store_.write_object({.object = get_dirfrag(split, leaf), .omap_header = cephfs::encode_fnode({})});
  }

  void update_mds_map(const std::function<void(store::FilesystemInfo&)>& update) {
    cluster_.update_state([&](lab::MemoryClusterState& state) { update(state.filesystems[0]); });
  }

  // `ceph fs new --force --recover`. A rebuilt monitor store may give the filesystem its old id.
  void recreate_mds_map(bool keeps_id = false) {
    update_mds_map([&](store::FilesystemInfo& filesystem) {
      if (!keeps_id) ++filesystem.id;
      filesystem.epoch = 1;
      filesystem.last_failure_id += uint64_t{1} << 32;
      filesystem.is_recreated = true;
    });
  }

  void run_in_pool(const std::string& state_pool_name, RequestKind kind, const std::string& path = "") {
    run_command([&](const job::Backend& backend) {
      run_answered_request(recovery::start_job(backend, {"cephfs", state_pool_name}, {}), {kind, path});
    });
  }

  mount::Filesystem start_reader() {
    return {{store_, cluster_}, selector_, cluster_.get_filesystem("cephfs"), false};
  }

  static mount::test::Names list_split(mount::Filesystem& mount) {
    return mount::test::list_names(mount, mount::test::resolve_path(mount, "/split")).value();
  }

  void check_listing(mount::Filesystem& mount) {
    const mount::test::Names names = list_split(mount);
    EXPECT_THAT(names, AnyOf(old_names_, repaired_names_));
    listing_sizes_.insert(names.size());
  }

  void check_new_mount() {
    mount::Filesystem mount = start_reader();
    check_listing(mount);
  }

  // Publishes /split from the pool "spare". `check` runs after each write to the metadata pool.
  void publish_from_spare_pool(const std::function<void()>& check) {
    hooked_.after_write = [&](const store::WriteRequest& request) {
      if (request.object.pool == kMetadataPool) check();
    };
    run_in_pool("spare", RequestKind::kPublishSubtree, "/split");
    hooked_.after_write = [](const auto&) {};
    check();
  }

  mount::test::Names old_names_;
  mount::test::Names repaired_names_;
  std::set<size_t> listing_sizes_;
};

TEST_F(HalfWrittenDirectoryTest, IsListedOldOrRepairedAfterAReplacement) {
  add_damaged_directory();
  make_plan();
  write_through_mount();
  check_each_crash([&] { run_request(RequestKind::kPublishSubtree, "/split"); },
                   [&] {
                     start_job({.restart = true});
                     check_new_mount();
                     run_request(RequestKind::kPlan);
                     check_new_mount();
                   });
  EXPECT_EQ(listing_sizes_.size(), 2);
}

class RecreatedMdsMapTest : public HalfWrittenDirectoryTest, public ::testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(KeepsId, RecreatedMdsMapTest, ::testing::Bool());

TEST_P(RecreatedMdsMapTest, HalfWrittenDirectoryIsListedOldOrRepairedBeforeAndAfterAReplacement) {
  add_damaged_directory();
  make_plan();
  check_each_crash([&] { run_request(RequestKind::kPublishSubtree, "/split"); },
                   [&] {
                     recreate_mds_map(GetParam());
                     check_new_mount();
                     start_job();
                     check_new_mount();
                     run_request(RequestKind::kPlan);
                     check_new_mount();
                   });
  EXPECT_EQ(listing_sizes_.size(), 2);
}

// The recreated MDS map makes the job stale, so its half-reverted writes stay.
class HalfRevertedDirectoryTest : public HalfWrittenDirectoryTest {
 protected:
  void check_each_crash_of_reversal(const std::function<void()>& revert_publication) {
    add_damaged_directory();
    make_plan();
    run_request(RequestKind::kPublishSubtree, "/split");
    check_each_crash(revert_publication, [&] {
      recreate_mds_map();
      start_job();
      check_new_mount();
      run_request(RequestKind::kPlan);
      check_new_mount();
      run_request(RequestKind::kPublishSubtree, "/split");
      mount::Filesystem mount = start_reader();
      EXPECT_EQ(list_split(mount), repaired_names_);
    });
    EXPECT_EQ(listing_sizes_.size(), 2);
  }
};

TEST_F(HalfRevertedDirectoryTest, IsListedOldOrRepairedAfterAnInterruptedUndo) {
  check_each_crash_of_reversal([&] { run_request(RequestKind::kUndo); });
}

TEST_F(HalfRevertedDirectoryTest, IsListedOldOrRepairedAfterAnInterruptedRollback) {
  check_each_crash_of_reversal([&] { start_job({.restart = true}); });
}

TEST_F(HalfWrittenDirectoryTest, MountThatFollowsAStaleJobWritesNothing) {
  add_damaged_directory();
  run_in_pool("", RequestKind::kPublishSubtree, "/split");
  recreate_mds_map();
  expect_error(ExitCode::kRefused, "MDS map was recreated", [&] {
    mount::Filesystem mount = start_mount();
    mount.lookup_entry(kRootInode, "healthy");
    create_file(mount, "new");
  });
  EXPECT_FALSE(has_dentry(healthy_, "new"));
}

// The plan removes /source/file, so its old view would have that name.
TEST_F(HalfWrittenDirectoryTest, PlanIsIgnoredOnceAnMdsHasRun) {
  interrupt_moves();
  const State interrupted = save_state();
  for (const bool is_mds_first : {false, true}) {
    SCOPED_TRACE(fmt::format("is_mds_first {}", is_mds_first));
    restore_state(interrupted);
    if (!is_mds_first) recreate_mds_map();
    start_and_stop_mds();
    update_mds_map([](store::FilesystemInfo& filesystem) { filesystem.is_recreated = false; });
    start_job();
    if (is_mds_first) recreate_mds_map();
    mount::Filesystem mount = start_reader();
    EXPECT_FALSE(
        mount::test::list_names(mount, mount::test::resolve_path(mount, "/source"))->contains("file"));
  }
}

TEST_F(HalfWrittenDirectoryTest, RunningMountFollowsAJobWithTheSameNumberInAnotherStatePool) {
  recover_filesystem();
  cluster_.fail_filesystem("cephfs");
  add_damaged_directory();
  mount::Filesystem mount = start_reader();
  publish_from_spare_pool([&] { check_listing(mount); });
  EXPECT_EQ(listing_sizes_.size(), 2);
}

TEST_F(HalfWrittenDirectoryTest, MountIsClosedIfItsJobHidesOneThatWritesFromAnotherStatePool) {
  add_damaged_directory();
  start_job();
  mount::Filesystem mount = start_reader();
  publish_from_spare_pool([&] {
    const int error_number =
        mount::test::get_errno([&] { mount.list_directory(mount::test::resolve_path(mount, "/split")); });
    if (error_number != ESTALE) {
      EXPECT_EQ(list_split(mount), old_names_);
    }
  });
  EXPECT_THAT(mount.describe_state(), HasSubstr("--state-pool spare"));
  expect_error(ExitCode::kRefused, "--state-pool spare", [&] { start_reader(); });
}

TEST_F(HalfWrittenDirectoryTest, FinishedJobInAnotherStatePoolClosesNoMount) {
  run_in_pool("spare", RequestKind::kRecover);
  cluster_.fail_filesystem("cephfs");
  add_damaged_directory();
  run_in_pool("nsrebuild.cephfs", RequestKind::kPlan);
  mount::Filesystem mount = start_reader();
  EXPECT_EQ(list_split(mount), old_names_);
  run_in_pool("nsrebuild.cephfs", RequestKind::kPublishSubtree, "/split");
  EXPECT_EQ(list_split(mount), repaired_names_);
}

TEST_F(HalfWrittenDirectoryTest, AMountsWriteHidesNoOutsideWriteToTheSameDirfrag) {
  make_plan();
  filesystem_.remove_dentry(healthy_, "removed");
  {
    mount::Filesystem mount = start_mount();
    mount.lookup_entry(kRootInode, "healthy");
    create_file(mount, "new");
  }
  expect_error(ExitCode::kRefused, "another program has written",
               [&] { run_request(RequestKind::kRecover); });
  recover_filesystem();
  EXPECT_TRUE(has_dentry(healthy_, "removed") && has_dentry(healthy_, "new"));
}

TEST_F(HalfWrittenDirectoryTest, AMountsWriteHidesNoOutsideWriteToTheSameDataObject) {
  make_plan();
  const InodeNumber file = filesystem_.read_dentry(healthy_, "removed").get_inode_number();
  store_.write_object({.object = get_data_object(file), .write_data = {{7, "appended"}}});
  {
    mount::Filesystem mount = start_mount();
    mount.lookup_entry(kRootInode, "healthy");
    mount.lookup_entry(healthy_, "removed");
    const auto handle = mount.open_file(file, true);
    mount.write_file(*handle, 0, "C");
    handle->file->flush_writes();
  }
  expect_error(ExitCode::kRefused, "another program has written",
               [&] { run_request(RequestKind::kRecover); });
}

// Otherwise the inode is both linked and a stray, and the MDS purges its data.
TEST_F(HalfWrittenDirectoryTest, AnOutsideChangeOfADentryThatAKilledMountWasUnlinkingMakesTheJobStale) {
  make_plan();
  {
    mount::Filesystem mount = start_mount();
    mount.lookup_entry(kRootInode, "healthy");
    create_file(mount, "new");
    hooked_.before_write = [&](const store::WriteRequest& request) {
      if (request.object == get_dirfrag(healthy_) && !request.remove_omap_keys.empty() &&
          request.remove_omap_keys.front() == "removed_head") {
        throw store::StoreError("blocklisted", ESHUTDOWN);
      }
    };
    EXPECT_THROW(mount.remove_entry(healthy_, "removed", false), store::StoreError);
    hooked_.before_write = [](const auto&) {};
  }
  cephfs::Dentry dentry = filesystem_.read_dentry(healthy_, "removed");
  dentry.store.inode.mode ^= S_IWGRP;
  // It keeps the mtime, as an omap write through Python's librados does.
  store_.write_object({.object = get_dirfrag(healthy_),
                       .set_omap = {{"removed_head", cephfs::encode_dentry(dentry)}},
                       .mtime_ns = 0});
  expect_error(ExitCode::kRefused, "another program has written",
               [&] { run_request(RequestKind::kRecover); });
  recover_filesystem();
  EXPECT_THAT(filesystem_.verify_tree().violation_counts, ::testing::IsEmpty());
}

}  // namespace
}  // namespace nsrebuild::testing
