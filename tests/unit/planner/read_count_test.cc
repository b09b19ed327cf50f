// The reads that the planner batches or avoids.
#include <mutex>

#include "../publish/hooked_store.h"
#include "base/shortcuts.h"
#include "finding_fixture.h"
#include "planner/ancestry.h"

namespace nsrebuild::testing {
namespace {

using planner::DirectoryRow;
using ::testing::ElementsAre;

using NameReadTest = FindingTest;

TEST_F(NameReadTest, NamesThatNeedNoReadDoNotSplitTheReadsOfADirfrag) {
  if (!are_shortcuts_enabled()) GTEST_SKIP() << "without the name filter, every name needs a read";
  constexpr int kRestoredNameCount = 9000;  // More than one batch of names.
  // Names sort by their length first.
  fs.add_file(directory_c, "a");
  fs.add_file(directory_c, "zzzzzzzz");
  fs.write_backtrace(kDataPool, file, {{directory_c, "a", 120}, {kRoot, "c", 100}});
  fs.write_backtrace(kDataPool, nested, {{directory_c, "zzzzzzzz", 120}, {kRoot, "c", 100}});
  for (int index = 0; index < kRestoredNameCount; ++index) {
    const std::string name = fmt::format("m{}", index);
    fs.add_file(directory_c, name);
    fs.remove_dentry(directory_c, name);
  }
  std::mutex mutex;
  std::vector<std::vector<std::string>> key_lists;
  HookedStore store(fs.get_store());
  store.before_read = [&](const store::ReadRequest& request) {
    const std::lock_guard lock(mutex);
    if (request.object == get_dirfrag(directory_c) && !request.omap_keys.empty())
      key_lists.push_back(request.omap_keys);
  };
  const job::RecoveryJob job = recovery::start_job({store, fs.get_cluster()}, {"cephfs"}, {.restart = true});
  recovery::run_request(job, {recovery::RequestKind::kPlan}, {});
  EXPECT_EQ(job.read_plan_summary()->finding_counts.at(Finding::kNameCollision), 2);
  EXPECT_THAT(key_lists.at(0), ::testing::IsSupersetOf({"a_head", "zzzzzzzz_head"}));
}

// Has one row for each inode in each dataset, and records the inodes of each lookup.
class RowDatasets : public engine::DatasetReader {
 public:
  struct Rows {
    std::map<InodeNumber, DirectoryRow> rows;
    std::vector<std::set<InodeNumber>> lookups;
  };

  Rows& get_rows(std::string_view dataset) { return datasets_[std::string(dataset)]; }
  std::unique_ptr<engine::Cursor> open_cursor(std::string_view, engine::KeyRange) override { return nullptr; }
  std::unique_ptr<engine::Table> open_table(std::string_view dataset) override {
    return std::make_unique<RowTable>(get_rows(dataset));
  }

 private:
  class RowTable : public engine::Table {
   public:
    explicit RowTable(Rows& rows) : rows_(rows) {}
    void lookup_keys(std::span<const uint64_t> keys,
                     const std::function<void(uint64_t, std::string_view)>& consume) override {
      if (!keys.empty()) rows_.lookups.emplace_back();
      for (const uint64_t key : keys) {
        const InodeNumber inode = evidence::get_key_inode(key);
        rows_.lookups.back().insert(inode);
        if (rows_.rows.contains(inode)) consume(key, serialize(rows_.rows.at(inode)));
      }
    }

   private:
    Rows& rows_;
  };

  std::map<std::string, Rows> datasets_;
};

// The tree /top/middle/leaf, in which only the root and `top` are upper rows.
class UpperRowTest : public ::testing::Test {
 protected:
  static constexpr InodeNumber kTop = 0x10000000001;
  static constexpr InodeNumber kMiddle = 0x10000001001;
  static constexpr InodeNumber kLeaf = 0x10000002001;

  UpperRowTest() {
    upper.rows = {{cephfs::kRootInode, {}}, {kTop, {.link = {cephfs::kRootInode, "top"}}}};
    all.rows = upper.rows;
    all.rows[kMiddle] = {.link = {kTop, "middle"}};
    all.rows[kLeaf] = {.link = {kMiddle, "leaf"}};
  }

  std::string trace_leaf() {
    planner::Ancestry ancestry(datasets, 1 << 20, planner::RowSource::kUpperRows);
    ancestry.load_ancestors(std::array{evidence::get_inode_key(kLeaf)});
    return planner::format_path(ancestry.list_chain(kLeaf), "");
  }

  RowDatasets datasets;
  RowDatasets::Rows& all = datasets.get_rows(planner::kDirectoryRowsDataset);
  RowDatasets::Rows& upper = datasets.get_rows(planner::kUpperRowsDataset);
  RowDatasets::Rows& revised = datasets.get_rows(planner::kRevisedRowsDataset);
};

TEST_F(UpperRowTest, OnlyLowerRowsAreReadFromTheWholeTable) {
  EXPECT_EQ(trace_leaf(), "/top/middle/leaf");
  EXPECT_THAT(all.lookups, ElementsAre(std::set{kLeaf}, std::set{kMiddle}));
}

TEST_F(UpperRowTest, RevisedRowReplacesAnUpperRow) {
  all.rows[kTop] =
      revised.rows[kTop] = {.revision = DirectoryRow::kPlaced, .link = {cephfs::kRootInode, "revised"}};
  EXPECT_EQ(trace_leaf(), "/revised/middle/leaf");
}

}  // namespace
}  // namespace nsrebuild::testing
