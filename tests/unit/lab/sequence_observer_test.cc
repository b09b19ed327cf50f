// The observer of the simulated sequences excuses an opened, recreated MDS map only within the stated limits.
#include <gtest/gtest.h>

#include "lab/simulation/sequence/job_observer.h"
#include "lab/simulation/sequence/mds_map.h"
#include "lab/simulation/sequence/violation.h"

namespace nsrebuild::lab {
namespace {

enum class Opener { kOperator, kRunningProcess, kFrozenProcess };

void open_recreated_map(Opener opener) {
  Site site(1);
  JobObserver observer(site);
  site.get_simulator().run_until_idle([&] {
    const SiteProcess& process = site.start_process("recover", [&](const job::Backend& backend, const auto&) {
      if (opener != Opener::kOperator) backend.cluster.set_joinable(kFilesystemName, true);
    });
    if (opener == Opener::kFrozenProcess) process.node->freeze_node();
    recreate_mds_map(site);
    observer.record_recreation();
    if (opener == Opener::kFrozenProcess) process.node->thaw_node();
    if (opener == Opener::kOperator) site.set_joinable(true, nullptr);
  });
  ASSERT_TRUE(get_mds_map(site).joinable);
  observer.check_opening_of_recreated_map();
}

TEST(SequenceObserverTest, OnlyTheOperatorOrAFrozenProcessMayOpenARecreatedMap) {
  EXPECT_NO_THROW(open_recreated_map(Opener::kOperator));
  EXPECT_NO_THROW(open_recreated_map(Opener::kFrozenProcess));
  EXPECT_THROW(open_recreated_map(Opener::kRunningProcess), Violation);
}

}  // namespace
}  // namespace nsrebuild::lab
