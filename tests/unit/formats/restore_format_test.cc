// The golden bytes of the records that restore-attributes reads and writes.
#include "golden_bytes.h"
#include "plan/inode_context.h"
#include "restore/change_log.h"

namespace nsrebuild {
namespace {

TEST(RestoreFormatTest, InodeContext) {
  expect_golden_bytes(plan::InodeContext{{{1, {2, 3, 4}}, {5, {6, 7, 0700}}}, true},
                      join_bytes(2, 1, 2, 3, 4, 5, 6, 7, 0xc0, 3, 1));
}

TEST(RestoreFormatTest, ChangeRecord) {
  expect_golden_bytes(
      restore::ChangeRecord{
          .inode = 2,
          .sequence = 3,
          .path = "p",
          .source = "s",
          .is_guess = true,
          .detail = "d",
          .time_ns = 4,
          .prior = {5, 6, 7},
          .planned = {8, 9, 10, "a", "b", 11, "t", {{"x", "y"}}},
          .outcome = restore::ChangeRecord::kSkipped,
          .prior_ctime_ns = 12,
          .entry = restore::EntryChange{restore::EntryChange::kMove, 13, "n", 14, 15, 16, 17, "l", 18}},
      join_bytes(1, 2, 3, 1, "p", 1, "s", 1, 1, "d", 8, 5, 6, 7, 0, 0, 0, 0, 0, 8, 9, 10, 1, "a", 1, "b", 1,
                 22, 1, "t", 1, 1, "x", 1, "y", 2, 24, 1, 2, 13, 1, "n", 14, 15, 16, 34, 1, "l", 18));
}

}  // namespace
}  // namespace nsrebuild
