#include "report/row_selector.h"

#include <dirent.h>
#include <gmock/gmock.h>

namespace nsrebuild::report {
namespace {

using audit::Finding;
using rules::AuditRecord;
using testing::ElementsAre;

constexpr uint32_t kAlice = 1001;
constexpr uint32_t kBob = 1002;
constexpr Audience kAliceAudience{Audience::kUser, kAlice};

AuditRecord make_subtree(const std::string& path, rules::PathReaders readers, int64_t pool = 2) {
  return {.finding = Finding::kSubtreeUncertain,
          .file_type = DT_DIR,
          .path = path,
          .readers = readers,
          .data_location = rules::DataLocation{pool},
          .lost_changes = rules::LostChanges{.ranks = {1}}};
}

TEST(RowSelectorTest, DetailThatMayNameAnotherPathIsOmitted) {
  const SelectionContext context;
  const AuditRecord record{.finding = Finding::kLocationUncertain,
                           .path = "/alice/file",
                           .detail = "or 'secret'",
                           .readers = {kAlice}};
  EXPECT_EQ(RowSelector(context, kAliceAudience).select_row(record).value().detail, "");
  EXPECT_EQ(RowSelector(context, {}).select_row(record).value().detail, record.detail);
}

TEST(RowSelectorTest, PathInLostFoundIsShownOnlyIfItHasThePreviousName) {
  const SelectionContext context;
  AuditRecord record{.finding = Finding::kCycle,
                     .path = "/lost+found/cycle/1/2a.mine",
                     .previous_path = "/alice/mine",
                     .previous_readers = {kAlice}};
  EXPECT_EQ(RowSelector(context, kAliceAudience).select_row(record).value().path, record.path);
  record.path = "/lost+found/cycle/1/2a.secret";
  EXPECT_EQ(RowSelector(context, kAliceAudience).select_row(record).value().path, std::nullopt);
}

TEST(RowSelectorTest, PathBelowALostFoundEntryIsShownOnlyIfThePreviousPathHasAllItsNames) {
  const SelectionContext context;
  const auto is_path_shown = [&](const std::string& path) {
    const AuditRecord record{.finding = Finding::kMoved,
                             .path = path,
                             .previous_path = "/alice/runs/one",
                             .previous_readers = {kAlice}};
    return RowSelector(context, kAliceAudience).select_row(record).value().path.has_value();
  };
  EXPECT_TRUE(is_path_shown("/lost+found/cycle/1/2a"));
  EXPECT_TRUE(is_path_shown("/lost+found/cycle/1/2a/one"));
  EXPECT_TRUE(is_path_shown("/lost+found/cycle/1/2a.runs/one"));
  EXPECT_FALSE(is_path_shown("/lost+found/cycle/1/2a.secret/one"));
  EXPECT_FALSE(is_path_shown("/lost+found/cycle/1/2a.runs/secret/one"));
  // Above 10 million entries, buckets are nested.
  EXPECT_TRUE(is_path_shown("/lost+found/cycle/1/10000000002/1000000002a"));
  EXPECT_TRUE(is_path_shown("/lost+found/cycle/1/10000000002/10000000003/1000000002a.runs/one"));
  EXPECT_FALSE(is_path_shown("/lost+found/cycle/1/10000000002/1000000002a.secret/one"));
  EXPECT_FALSE(is_path_shown("/lost+found/cycle/1/1000000002a/cafe/one"));
  EXPECT_FALSE(is_path_shown("/lost+found/cycle/1/1000000002a.secret/1000000002b.one"));
  EXPECT_FALSE(is_path_shown("/lost+found/cycle/1/2a/secret"));
  EXPECT_FALSE(is_path_shown("/lost+found/cycle/1/2a/secret.one"));
}

TEST(RowSelectorTest, PrivateIntactSubtreeIsNotNamed) {
  const SelectionContext context;
  AuditRecord record = make_subtree("/", {.is_public = true});
  record.lost_changes->intact_subtrees = {{"/home/bob/secret", {kBob}}, {"/seq", {.is_public = true}}};
  EXPECT_THAT(RowSelector(context, kAliceAudience).select_row(record).value().intact_paths,
              ElementsAre("/seq"));
}

TEST(RowSelectorTest, PrivateSubtreeIsNamedToThoseWithARowBelowIt) {
  SelectionContext context;
  const AuditRecord subtree = make_subtree("/project/runs", {.gid = 2001});
  context.uncertain_subtrees.add_record(subtree);
  RowSelector selector(context, kAliceAudience);
  EXPECT_FALSE(selector.select_row(subtree));
  EXPECT_EQ(selector.list_enclosing_rows().at(0).path, std::nullopt);
  EXPECT_TRUE(selector.select_row({.path = "/project/runs/alice/file", .readers = {kAlice}}));
  EXPECT_EQ(selector.list_enclosing_rows().at(0).path, "/project/runs");
}

TEST(RowSelectorTest, SubtreeReportHidesTheTargetOfAMoveOutOfIt) {
  const SelectionContext context{.roots = Subtrees{"/project"}};
  const AuditRecord record{
      .finding = Finding::kMoved, .path = "/other/secret", .previous_path = "/project/file"};
  const ReportRow row = RowSelector(context, {}).select_row(record).value();
  EXPECT_EQ(row.previous_path, "/project/file");
  EXPECT_EQ(row.path, std::nullopt);
}

TEST(RowSelectorTest, NamelessFileFitsTheSubtreesOfItsRankAndPool) {
  SelectionContext context;
  context.uncertain_subtrees.add_record(make_subtree("/home", {.is_public = true}));
  context.uncertain_subtrees.add_record(make_subtree("/seq", {kAlice}, 3));
  const auto list_subtrees = [&](cephfs::Rank rank, int64_t pool) {
    const AuditRecord file{.finding = Finding::kNoBacktrace,
                           .inode = cephfs::get_rank_inode_range(rank).start,
                           .data_location = rules::DataLocation{pool}};
    return RowSelector(context, {}).select_row(file).value().hints.value().subtree_paths;
  };
  EXPECT_THAT(list_subtrees(1, 3), ElementsAre("/seq"));
  EXPECT_THAT(list_subtrees(1, 4), ElementsAre("/home", "/seq"));
  EXPECT_THAT(list_subtrees(0, 3), ElementsAre());
}

}  // namespace
}  // namespace nsrebuild::report
