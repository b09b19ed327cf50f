// A job is replaced after its mount's orphans and their copies have become corrupt.
#include "replacement_fixture.h"

namespace nsrebuild::testing {
namespace {

class CorruptOrphanTest : public ReplacementTest {
 protected:
  void corrupt_orphans() {
    size_t value_count = 0;
    for (auto [object, contents] : store_.dump_pool(kStatePool)) {
      if (object.name.find("mount_orphans.") == std::string::npos) continue;
      for (auto& [key, value] : contents.omap) value = "garbage";
      value_count += contents.omap.size();
      store_.write_object({.object = object, .set_omap = contents.omap});
    }
    ASSERT_GE(value_count, 2);
  }
};

TEST_F(CorruptOrphanTest, MoveLogDoesNotRestoreTheEarlierMode) {
  filesystem_.add_link(healthy_, "link", file_);
  make_plan();
  run_request(RequestKind::kPublishSubtree, "/");
  {
    mount::Filesystem mount = start_mount();
    mount.lookup_entry(kRootInode, "target");
    mount.remove_entry(target_, "file", false);
  }
  corrupt_orphans();
  recover_filesystem({.restart = true});
  EXPECT_THAT(read_tree()["/healthy/link"], HasSubstr("mode 100600 uid 0 nlink 1 size 7"));
  EXPECT_FALSE(has_dentry(target_, "file"));
  EXPECT_THAT(filesystem_.verify_tree().violation_counts, IsEmpty());
}

TEST_F(CorruptOrphanTest, RemovedNamesDoNotReturn) {
  make_plan();
  write_through_mount();
  corrupt_orphans();
  recover_filesystem({.restart = true});
  for (const char* name : {"removed", "empty", "first"}) EXPECT_FALSE(has_dentry(healthy_, name)) << name;
  EXPECT_THAT(read_tree()["/healthy/relinked"], HasSubstr("mode 100600 uid 0 nlink 1 size 7"));
  EXPECT_THAT(filesystem_.verify_tree().violation_counts, IsEmpty());
}

TEST_F(CorruptOrphanTest, InodeThatTheRepairHasStoredKeepsItsOwner) {
  make_plan();
  write_through_mount();
  run_request(RequestKind::kRepair);
  corrupt_orphans();
  restart_and_compare();
}

}  // namespace
}  // namespace nsrebuild::testing
