#include "report/html_report.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <sstream>

namespace nsrebuild::report {
namespace {

std::string render_report(audit::Finding finding, const std::string& path) {
  rules::AuditRecord record;
  record.finding = finding;
  record.path = path;
  std::ostringstream html;
  std::ostringstream csv;
  write_report(
      [&](const AuditFilter& filter, const RecordConsumer& consume) {
        if (filter.findings.contains(finding)) consume(record);
      },
      nlohmann::ordered_json::object(), "report.csv", html, csv);
  return html.str();
}

TEST(HtmlReportTest, FileThatCannotBeDecryptedIsListedWithLostData) {
  EXPECT_THAT(render_report(audit::Finding::kEncryptionContextLost, "/vault/file"),
              testing::HasSubstr(R"("lost_data":{"rows":[["/vault/file","","encryption-context-lost")"));
}

TEST(HtmlReportTest, FileThatLostOnlyAttributesIsNotListedWithLostData) {
  EXPECT_THAT(render_report(audit::Finding::kAttributesLost, "/vault/file"),
              testing::HasSubstr(R"("lost_data":{"rows":[])"));
}

}  // namespace
}  // namespace nsrebuild::report
