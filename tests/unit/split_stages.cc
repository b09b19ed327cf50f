// Splits the stages of every test, except of those that test the engine's own choice of tasks.
#include <gtest/gtest.h>

#include <cstdlib>

#include "engine/driver/partition.h"

namespace nsrebuild::engine {
namespace {

class StageSplitter : public testing::EmptyTestEventListener {
  void OnTestStart(const testing::TestInfo& test) override {
    if (std::string_view(test.file()).find("tests/unit/engine/") == std::string_view::npos)
      setenv(kSplitStagesVariable, "1", 1);
  }
  void OnTestEnd(const testing::TestInfo& /*test*/) override { unsetenv(kSplitStagesVariable); }
};

[[maybe_unused]] const bool kIsRegistered =
    (testing::UnitTest::GetInstance()->listeners().Append(new StageSplitter), true);

}  // namespace
}  // namespace nsrebuild::engine
