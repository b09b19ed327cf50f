#include "restore/precedence.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include "restore/acl.h"
#include "restore/inode_state.h"

namespace nsrebuild::restore {
namespace {

constexpr uint32_t kUser = 1001;
const std::map<std::string, std::string> kQuota = {{"ceph.quota.max_files", "9"}};

LostInode make_locked_directory() {
  return {.inode = 5,
          .file_type = S_IFDIR,
          .status = {.link_count = 1, .ctime_ns = 1, .btime_ns = 1},
          .current = {0, 0, 0700}};
}

// Does what one command with `proposal` does. Returns whether it has logged a change.
bool apply_proposal(LostInode& lost, const Proposal& proposal, bool is_guess = false) {
  lost.state = classify_attributes(lost).value();
  if (lost.accepts_proposal(is_guess)) merge_proposal(lost, proposal, is_guess);
  if (!lost.change) return false;
  ChangeRecord& record = lost.records.emplace_back(std::exchange(lost.change, std::nullopt).value());
  record.outcome = ChangeRecord::kApplied;
  auto xattrs = lost.current.xattrs;
  xattrs.insert(record.planned.xattrs.begin(), record.planned.xattrs.end());
  lost.current = record.planned;
  lost.current.xattrs = xattrs;
  ++lost.status.ctime_ns;
  return true;
}

TEST(PrecedenceTest, ResultIsTheSameInEveryOrder) {
  const std::vector<Proposal> proposals = {
      {.attributes = {kUser + 1, 1, 0711}, .origin = "inference"},
      {.attributes = {kUser, 2, 0777}, .origin = "backup 2026-01-01_00-00-00.000 (UTC), 9.0 days old"},
      {.attributes = {.uid = kUser, .gid = 3, .permissions = 0755, .xattrs = kQuota},
       .origin = "backup 2026-01-02_00-00-00.000 (UTC), 8.0 days old"},
      {.attributes = {kUser, 4, 0700}, .origin = "the listing backup.csv"}};
  for (size_t count = 1; count <= proposals.size(); ++count) {
    std::vector<size_t> order = {0, 1, 2, 3};
    order.resize(count);
    do {
      LostInode lost = make_locked_directory();
      for (const size_t index : order) apply_proposal(lost, proposals[index], index == 0);
      EXPECT_TRUE(lost.current.has_same_access(proposals[count - 1].attributes));
      EXPECT_EQ(lost.current.xattrs == kQuota, count > 2);
      for (const size_t index : order) EXPECT_FALSE(apply_proposal(lost, proposals[index], index == 0));
    } while (std::ranges::next_permutation(order).found);
  }
}

TEST(PrecedenceTest, RemovalOfTheRestoredAclIsNoStepOfAnInterruptedChange) {
  const std::string acl =
      parse_acl_entries({"user::rwx", "user:7:r-x", "group::---", "mask::r-x", "other::---"}).access_acl;
  LostInode lost = make_locked_directory();
  lost.records.push_back({.prior = lost.current, .planned = {kUser, 2, 0750, acl}});
  lost.current.access_acl = apply_permissions(acl, 0700);
  EXPECT_EQ(classify_attributes(lost), LostInode::kInterrupted);
  lost.current = {kUser, 2, 0750};
  EXPECT_EQ(classify_attributes(lost), std::nullopt);
}

TEST(PrecedenceTest, UnconfirmedChangeOfAUsedDirectoryIsRepeatedOnlyIfItRemovesAccess) {
  for (const uint32_t permissions : {0700, 0755}) {
    LostInode lost = make_locked_directory();
    ASSERT_TRUE(apply_proposal(lost, {.attributes = {kUser, 2, 0750}, .origin = "backup 1 "}));
    lost.records.push_back({.prior = lost.current, .planned = {kUser, 2, permissions}});
    EXPECT_EQ(classify_attributes(lost).has_value(), permissions == 0700);
  }
}

TEST(PrecedenceTest, OnlyThePriorCtimeShowsThatAJournalLossHasRevertedAChange) {
  LostInode lost = make_locked_directory();
  const LostInode repaired = lost;
  ASSERT_TRUE(apply_proposal(lost, {.attributes = {kUser, 2, 0750}, .origin = "the listing"}));
  lost.current = repaired.current;
  EXPECT_EQ(classify_attributes(lost), std::nullopt);
  lost.status = repaired.status;
  EXPECT_EQ(classify_attributes(lost), LostInode::kLocked);
}

}  // namespace
}  // namespace nsrebuild::restore
