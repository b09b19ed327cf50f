#include "check/purged_files.h"

#include <gtest/gtest.h>

#include "lab/memory/memory_store.h"

namespace nsrebuild::check {
namespace {

constexpr int64_t kPool = 2;

struct CloneStore : lab::MemoryStore {
  std::vector<store::ReadResult> read_batch(std::span<const store::ReadRequest> requests) override {
    if (requests.front().snap_set) return {{.exists = true, .snap_set = {2, clones}}};
    return MemoryStore::read_batch(requests);
  }

  std::vector<store::Clone> clones;
};

class PurgeEvidenceTest : public ::testing::Test {
 protected:
  bool is_purged(bool are_journals_complete = false) {
    return find_purge_evidence(planned, file, are_journals_complete, store).has_value();
  }

  PlannedFile planned{cephfs::kFirstRegularInode, cephfs::make_default_layout(kPool), 1};
  DatalessFile file{.dentry = evidence::StoredPrimary{}};
  CloneStore store;
};

TEST_F(PurgeEvidenceTest, WhiteoutCountsUnlessALaterObjectExists) {
  file.whiteouts = {{kPool}};
  file.later_objects[{kPool, ""}] = {{1, 1}};
  EXPECT_TRUE(is_purged(true));
  store.write_object(
      {.object = {kPool, "", cephfs::format_object_name(planned.inode, 1)}, .replace_data = "x"});
  EXPECT_FALSE(is_purged());
}

TEST_F(PurgeEvidenceTest, EmptyObjectNeedsACloneAndALostJournal) {
  file.first_objects = {{.pool = kPool}};
  EXPECT_FALSE(is_purged());
  store.clones = {{{2}, 7}};
  EXPECT_TRUE(is_purged());
  EXPECT_FALSE(is_purged(true));
  planned.truncate_sequence = 2;
  EXPECT_FALSE(is_purged());
}

TEST_F(PurgeEvidenceTest, AbsentObjectDoesNotCountInADamagedPg) {
  EXPECT_TRUE(is_purged());
  planned.is_in_damaged_pg = true;
  EXPECT_FALSE(is_purged());
}

TEST_F(PurgeEvidenceTest, ExpiredItemCountsFromTheBtimeOn) {
  file.has_pending_backtrace = true;
  planned.birth_seconds = 1000;
  planned.purge_seconds = 999;
  EXPECT_FALSE(is_purged());
  planned.purge_seconds = 1000;
  EXPECT_TRUE(is_purged());
  EXPECT_FALSE(is_purged(true));
}

TEST_F(PurgeEvidenceTest, PendingBacktraceExplainsAnAbsentObjectUntilAPeerRename) {
  file.has_pending_backtrace = true;
  EXPECT_FALSE(is_purged());
  planned.is_renamed_by_peer = true;
  EXPECT_TRUE(is_purged());
}

}  // namespace
}  // namespace nsrebuild::check
