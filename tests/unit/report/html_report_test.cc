#include "report/html_report.h"

#include <gmock/gmock.h>

#include <sstream>

namespace nsrebuild::report {
namespace {

using audit::Finding;
using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

TEST(HtmlReportTest, RoutineFindingsDisplaceNoLossAndEachOmissionIsCounted) {
  std::ostringstream html;
  PageWriter writer(html, 1);
  const auto write_finding = [&](Finding finding, const std::string& path) {
    rules::AuditRecord record{.finding = finding};
    if (finding == Finding::kSubtreeUncertain) record.lost_changes.emplace();
    writer.write_row({.record = record, .path = path});
  };
  for (const char* path : {"/routine1", "/routine2", "/routine3"}) write_finding(Finding::kStatistics, path);
  for (const char* path : {"/loss1", "/loss2"}) write_finding(Finding::kDataMissing, path);
  write_finding(Finding::kSubtreeUncertain, "/subtree");
  writer.finish_page({});
  EXPECT_THAT(html.str(), AllOf(HasSubstr("/routine1"), Not(HasSubstr("/routine2")), HasSubstr("/loss1"),
                                Not(HasSubstr("/loss2")), HasSubstr("\"/subtree\""),
                                HasSubstr(R"("omitted_routine_count":2,"omitted_other_count":1)")));
}

}  // namespace
}  // namespace nsrebuild::report
