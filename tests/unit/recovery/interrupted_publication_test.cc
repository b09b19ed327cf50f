// Another program writes, or the job is replaced, after the job or a mount has begun to write.
#include "replacement_fixture.h"
#include "tests/unit/mount/fixture.h"

namespace nsrebuild::testing {
namespace {

using InterruptedPublicationTest = ReplacementTest;

TEST_F(InterruptedPublicationTest, OutsideWriteIsNoticedBeforeOrAfterAMountWrite) {
  make_plan();
  const State planned = save_state();
  const std::vector<store::WriteRequest> requests = {
      {.object = get_dirfrag(untouched_), .remove = true},
      {.object = get_dirfrag(untouched_), .remove_omap_keys = {cephfs::format_dentry_key("nested")}},
      {.object = get_dirfrag(healthy_), .remove_omap_keys = {cephfs::format_dentry_key("removed")}},
      {.object = get_data_object(untouched_file_), .remove = true},
      {.object = get_data_object(untouched_file_), .replace_data = "longer than its recorded size"}};
  for (const store::WriteRequest& request : requests) {
    for (const bool is_mount_first : {false, true}) {
      SCOPED_TRACE(fmt::format("{}, is_mount_first {}", request.object.name, is_mount_first));
      restore_state(planned);
      if (!is_mount_first) store_.write_object(request);
      {
        mount::Filesystem mount = start_mount();
        mount.lookup_entry(kRootInode, "healthy");
        create_file(mount, "new");
      }
      if (is_mount_first) store_.write_object(request);
      expect_error(ExitCode::kRefused, "object " + request.object.name,
                   [&] { run_request(RequestKind::kRecover); });
      recover_filesystem();
      EXPECT_EQ(filesystem_.read_dentry(healthy_, "new").store.inode.size, 11);
      EXPECT_TRUE(has_dentry(healthy_, "removed") && has_dentry(untouched_, "nested"));
      EXPECT_THAT(filesystem_.verify_tree().violation_counts, IsEmpty());
    }
  }
}

// A rename writes the inode's backtrace, and so replaces the mtime of its first object.
TEST_F(InterruptedPublicationTest, RenameThroughTheMountHidesNoOutsideWrite) {
  const auto find_inode = [&](const std::string& name) {
    return filesystem_.read_dentry(healthy_, name).get_inode_number();
  };
  const std::map<std::string, store::WriteRequest> requests = {
      {"empty", {.object = get_dirfrag(find_inode("empty")), .remove = true}},
      {"removed",
       {.object = get_data_object(find_inode("removed")), .replace_data = "longer than its recorded size"}}};
  make_plan();
  const State planned = save_state();
  for (const auto& [name, request] : requests) {
    SCOPED_TRACE(name);
    restore_state(planned);
    store_.write_object(request);
    {
      mount::Filesystem mount = start_mount();
      mount.lookup_entry(kRootInode, "healthy");
      mount.rename_entry(healthy_, name, "renamed", false);
    }
    expect_error(ExitCode::kRefused, "object " + request.object.name,
                 [&] { run_request(RequestKind::kRecover); });
    recover_filesystem();
    EXPECT_TRUE(has_dentry(healthy_, "renamed") && !has_dentry(healthy_, name));
    EXPECT_THAT(filesystem_.verify_tree().violation_counts, IsEmpty());
  }
}

TEST_F(InterruptedPublicationTest, SubtreeLeavesOnlyTheDataPoolsToTheFinalRequest) {
  make_plan();
  const State planned = save_state();
  const store::WriteRequest overwrite{.object = get_data_object(untouched_file_),
                                      .replace_data = "overwritten"};
  const auto expect_refusal = [&](RequestKind kind, const std::string& path, const store::ObjectId& object) {
    expect_error(ExitCode::kRefused, "object " + object.name, [&] { run_request(kind, path); });
  };
  store_.write_object(overwrite);
  expect_refusal(RequestKind::kPublishSubtree, "/target", overwrite.object);

  restore_state(planned);
  write_through_mount();
  store_.write_object(overwrite);
  run_request(RequestKind::kPublishSubtree, "/target");
  const State published = save_state();
  expect_refusal(RequestKind::kRecover, "", overwrite.object);

  restore_state(published);
  store_.write_object({.object = get_dirfrag(untouched_), .remove = true});
  expect_refusal(RequestKind::kPublishSubtree, "/source", get_dirfrag(untouched_));
}

TEST_F(InterruptedPublicationTest, OutsideWriteIsNoticedAfterEachWriteOfPublication) {
  make_plan();
  check_each_crash([&] { run_request(RequestKind::kRepair); },
                   [&] {
                     if (!has_dentry(target_, "symlink") || has_dentry(source_, "symlink")) return;
                     filesystem_.remove_dentry(target_, "linked");
                     recover_filesystem();
                     EXPECT_TRUE(has_dentry(target_, "linked"));
                     EXPECT_THAT(filesystem_.verify_tree().violation_counts, IsEmpty());
                   });
}

TEST_F(InterruptedPublicationTest, CreatedObjectThatAnotherProgramRemovesIsWrittenAgain) {
  store_.write_object({.object = get_dirfrag(directory_), .remove = true});
  make_plan();
  check_each_crash([&] { run_request(RequestKind::kRepair); },
                   [&] {
                     store_.write_object({.object = get_dirfrag(directory_), .remove = true});
                     recover_filesystem();
                     EXPECT_TRUE(has_dentry(directory_, "nested"));
                   });
}

TEST_F(InterruptedPublicationTest, WritesOfTheJobAndItsMountsLeaveTheJobCurrent) {
  make_plan();
  write_through_mount();
  {
    mount::Filesystem mount = start_mount();
    const InodeNumber file = mount::test::resolve_path(mount, "/healthy/reused");
    const auto handle = mount.open_file(file, true);
    mount.write_file(*handle, 5 << 20, "in object 1");
    handle->file->flush_writes();
  }
  // Object 1 is now in the manifest.
  make_plan({.restart = true});
  run_request(RequestKind::kPublishSubtree, "/");
  {
    mount::Filesystem mount = start_mount();
    mount.set_attributes(mount::test::resolve_path(mount, "/healthy/reused"), {.size = 11});
  }
  check_each_crash([&] { run_request(RequestKind::kRepair); },
                   [&] {
                     start_job();
                     run_request(RequestKind::kRepair);
                     EXPECT_EQ(job::RecoveryJob::open({store_, cluster_}, selector_).get_number(), 2);
                   });
  EXPECT_THAT(read_tree(), ::testing::ContainerEq(expected_));
}

TEST_F(InterruptedPublicationTest, OfflineRepairThatIsResumedToReopenStaysCurrent) {
  make_plan();
  write_through_mount();
  const auto read_phase = [&] {
    return job::RecoveryJob::open({store_, cluster_}, selector_).get_control_object().read_control().phase;
  };
  std::vector<State> states = record_states([&] { run_request(RequestKind::kRepair); });
  expected_ = read_tree();
  do {
    restore_state(states.back());
    states.pop_back();
  } while (read_phase() == job::Phase::kRepaired);
  check_each_crash([&] { run_request(RequestKind::kRecover); },
                   [&] {
                     if (read_phase() != job::Phase::kRepaired) return;
                     run_request(RequestKind::kRecover);
                     EXPECT_THAT(read_tree(), ::testing::ContainerEq(expected_));
                   });
}

// The MDS purges a stray, whether or not another dentry has its inode.
TEST_F(InterruptedPublicationTest, RewrittenDentryOfAnInterruptedUnlinkIsNeverAlsoAStray) {
  const cephfs::Dentry stored = filesystem_.read_dentry(healthy_, "removed");
  const InodeNumber inode = stored.store.inode.number;
  make_plan();
  check_each_crash(
      [&] {
        mount::Filesystem mount = start_mount();
        mount.lookup_entry(kRootInode, "healthy");
        mount.remove_entry(healthy_, "removed", false);
      },
      [&] {
        if (!has_dentry(healthy_, "removed")) return;
        filesystem_.edit_dentry(healthy_, "removed",
                                [](cephfs::Dentry& dentry) { dentry.store.inode.uid = 7; });
        recover_filesystem();
        EXPECT_NE(has_dentry(healthy_, "removed"), has_dentry(tree::get_orphan_stray_directory(inode),
                                                              cephfs::format_stray_dentry_name(inode)));
        EXPECT_THAT(filesystem_.verify_tree().violation_counts, IsEmpty());
      });
}

TEST_F(InterruptedPublicationTest, InodeWithTwoDentriesOfOneVersionEndsAsWithoutAReplacement) {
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

// The first job writes /damaged and does not commit it, so the second job finds it intact.
TEST_F(InterruptedPublicationTest, MountWriteOfAJobThatPublishedNothingIsListedAfterItsReplacement) {
  const InodeNumber damaged = filesystem_.add_directory(kRootInode, "damaged");
  const InodeNumber file = filesystem_.add_file(damaged, "restored");
  filesystem_.remove_dentry(damaged, "restored");
  make_plan();
  write_through_mount();

  size_t written_count = 0;
  check_each_crash(
      [&] { run_request(RequestKind::kPublishSubtree, "/damaged"); },
      [&] {
        if (!has_dentry(damaged, "restored")) return;
        make_plan({.restart = true});
        {
          mount::Filesystem mount = start_mount();
          mount.lookup_entry(kRootInode, "damaged");
          mount.set_attributes(mount.lookup_entry(damaged, "restored").store.inode.number, {.mode = 0640});
          mount.create_inode(damaged, "new", S_IFREG | 0644, {});
        }
        ++written_count;
        start_job({.restart = true});
        mount::Filesystem mount({hooked_, cluster_}, selector_, cluster_.get_filesystem("cephfs"), false);
        EXPECT_THAT(mount::test::list_names(mount, mount::test::resolve_path(mount, "/damaged")).value(),
                    ::testing::ElementsAre(::testing::Key("new"), ::testing::Pair("restored", file)));
      });
  EXPECT_GT(written_count, 1);
}

}  // namespace
}  // namespace nsrebuild::testing
