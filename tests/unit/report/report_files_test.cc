#include "report/report_files.h"

#include <dirent.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>

#include "base/descriptor_limit.h"

namespace nsrebuild::report {
namespace {

using audit::Finding;
using testing::HasSubstr;

constexpr uint32_t kFirstUid = 1000;

class ReportFilesTest : public testing::Test {
 protected:
  ReportFilesTest() { std::filesystem::create_directories(output_directory_); }
  ~ReportFilesTest() override { std::filesystem::remove_all(output_directory_); }

  // Each user has one finding, and a public directory has another. Returns the number of passes.
  int write_user_reports(uint32_t user_count) {
    int pass_count = 0;
    const auto for_each_record = [&](const std::set<Finding>& findings, const RecordConsumer& consume) {
      if (!findings.empty()) return;
      ++pass_count;
      consume({.finding = Finding::kAttributesLost,
               .file_type = DT_DIR,
               .path = "/public",
               .readers = {.is_public = true},
               .readers_version = rules::AuditRecord::kReadersVersion});
      for (uint32_t uid = kFirstUid; uid < kFirstUid + user_count; ++uid)
        consume({.finding = Finding::kDataMissing,
                 .path = fmt::format("/home/{}/", uid),
                 .readers = {uid},
                 .readers_version = rules::AuditRecord::kReadersVersion});
    };
    result_ = write_reports({.for_each_record = for_each_record,
                             .html_path = output_directory_ / "report.html",
                             .audience_kind = Audience::kUser});
    return pass_count;
  }

  const std::filesystem::path output_directory_ = fmt::format("{}reports-{}", testing::TempDir(), getpid());
  ReportResult result_;
};

TEST_F(ReportFilesTest, PassesDoNotGrowWithTheUsersAndEachReportHasItsOwnAndThePublicFindings) {
  constexpr uint32_t kUserCount = 600;
  ASSERT_GE(raise_descriptor_limit(), 4096);
  const int pass_count = write_user_reports(1);
  EXPECT_EQ(write_user_reports(kUserCount), pass_count);
  ASSERT_EQ(result_.reports.size(), kUserCount + 1);
  for (const ReportFiles& files : result_.reports) {
    std::ifstream file(files.findings_path);
    const std::string text{std::istreambuf_iterator<char>(file), {}};
    const bool is_user = files.audience.kind == Audience::kUser;
    EXPECT_EQ(text.find(fmt::format("/home/{}/", files.audience.id)) != std::string::npos, is_user);
    EXPECT_THAT(text, HasSubstr("/public"));
    EXPECT_EQ(std::ranges::count(text, '\n'), is_user ? 3 : 2);
  }
}

}  // namespace
}  // namespace nsrebuild::report
