// Counts the lookups of walks, on tables in memory.
#include "planner/ancestry.h"

#include <gtest/gtest.h>

#include <map>

namespace nsrebuild::planner {
namespace {

constexpr InodeNumber kFirst = cephfs::kFirstRegularInode;
constexpr uint64_t kMemoryBytes = 64 << 20;

struct CountedDataset {
  std::map<uint64_t, std::string> payloads;
  uint64_t lookup_count = 0;
  uint64_t key_count = 0;
};

class CountedTable : public engine::Table {
 public:
  explicit CountedTable(CountedDataset& dataset) : dataset_(dataset) {}

  void lookup_keys(std::span<const uint64_t> keys,
                   const std::function<void(uint64_t key, std::string_view payload)>& consume) override {
    dataset_.lookup_count += keys.empty() ? 0 : 1;
    dataset_.key_count += keys.size();
    for (const uint64_t key : keys) {
      if (const auto found = dataset_.payloads.find(key); found != dataset_.payloads.end())
        consume(key, found->second);
    }
  }

 private:
  CountedDataset& dataset_;
};

class AncestryTest : public ::testing::Test, public engine::DatasetReader {
 protected:
  AncestryTest() { add_irregular_row(cephfs::kRootInode, 0); }

  std::unique_ptr<engine::Cursor> open_cursor(std::string_view, engine::KeyRange) override { return nullptr; }
  std::unique_ptr<engine::Table> open_table(std::string_view dataset) override {
    return std::make_unique<CountedTable>(dataset == kDirectoryRowsDataset ? regular : irregular);
  }

  // The row's hint has at most `hint_length` links.
  void add_regular_row(InodeNumber inode, InodeNumber parent, size_t hint_length = SIZE_MAX) {
    parents_[inode] = parent;
    DirectoryRow row{.state = DirectoryRow::kLive, .link = {parent, "d"}, .ownership = evidence::Ownership{}};
    {
      Serializer serializer(row.hint);
      for (InodeNumber ancestor = parent; ancestor != cephfs::kRootInode && hint_length-- > 0;
           ancestor = parents_.at(ancestor)) {
        evidence::append_link(serializer, ancestor, {parents_.at(ancestor), "d"});
      }
    }
    row.has_hint = !row.hint.empty();
    regular.payloads[evidence::get_inode_key(inode)] = serialize(row);
  }

  void add_irregular_row(InodeNumber inode, InodeNumber parent) {
    irregular.payloads[evidence::get_inode_key(inode)] =
        serialize(DirectoryRow{.state = DirectoryRow::kLive, .link = {parent, "moved"}});
  }

  // Directory kFirst + n has the parent kFirst + n / 2. Returns those at depth 10.
  std::vector<InodeNumber> add_binary_tree() {
    std::vector<InodeNumber> leaves;
    for (InodeNumber index = 1; index < 1024; ++index) {
      add_regular_row(kFirst + index, index == 1 ? cephfs::kRootInode : kFirst + index / 2);
      if (index >= 512) leaves.push_back(kFirst + index);
    }
    return leaves;
  }

  CountedDataset regular;
  CountedDataset irregular;

 private:
  std::map<InodeNumber, InodeNumber> parents_;
};

TEST_F(AncestryTest, ReadsNoRegularRowOfAHintedAncestor) {
  const std::vector<InodeNumber> leaves = add_binary_tree();
  Ancestry ancestry(*this, kMemoryBytes, Ancestry::Rows::kNearestOwner);
  ancestry.load_ancestors(list_inode_keys(leaves));
  EXPECT_EQ(regular.lookup_count, 1);
  EXPECT_EQ(regular.key_count, leaves.size());
  EXPECT_EQ(format_path(ancestry.list_chain(leaves.back()), ""), "/d/d/d/d/d/d/d/d/d/d");
}

TEST_F(AncestryTest, ReadsAllRowsInOneMoreLookup) {
  const std::vector<InodeNumber> leaves = add_binary_tree();
  Ancestry(*this, kMemoryBytes, Ancestry::Rows::kAll).load_ancestors(list_inode_keys(leaves));
  EXPECT_EQ(regular.lookup_count, 2);
  EXPECT_EQ(regular.key_count, 1023);
}

TEST_F(AncestryTest, MovedAncestorCostsTheRowOfItsNewParent) {
  const std::vector<InodeNumber> leaves = add_binary_tree();
  add_irregular_row(kFirst + 3, kFirst + 16);
  Ancestry ancestry(*this, kMemoryBytes);
  ancestry.load_ancestors(list_inode_keys(leaves));
  EXPECT_EQ(regular.key_count, leaves.size() + 1);
  EXPECT_EQ(format_path(ancestry.list_chain(leaves.back()), ""), "/d/d/d/d/d/moved/d/d/d/d/d/d/d/d");
}

TEST_F(AncestryTest, DeepDirectoryCostsOneLookupForEachHint) {
  for (InodeNumber index = 0; index < 3000; ++index)
    add_regular_row(kFirst + index, index == 0 ? cephfs::kRootInode : kFirst + index - 1, 99);
  for (const size_t depth : {300, 3000}) {
    regular.lookup_count = irregular.key_count = 0;
    Ancestry ancestry(*this, kMemoryBytes);
    ancestry.load_ancestors({{evidence::get_inode_key(kFirst + depth - 1)}});
    EXPECT_EQ(ancestry.list_chain(kFirst + depth - 1).size(), depth + 1);
    EXPECT_EQ(regular.lookup_count, depth / 100);
    EXPECT_EQ(irregular.key_count, depth + 1);
  }
}

TEST_F(AncestryTest, ReadsEachRowOfACycleOnce) {
  for (const size_t length : {1, 2, 900, 12000}) {
    irregular = {};
    std::vector<InodeNumber> members;
    for (size_t index = 0; index < length; ++index)
      add_irregular_row(members.emplace_back(kFirst + index), kFirst + (index + 1) % length);
    add_irregular_row(kFirst + length, kFirst);
    Ancestry ancestry(*this, kMemoryBytes);
    ancestry.load_ancestors({{evidence::get_inode_key(kFirst + length)}});
    ancestry.load_ancestors(list_inode_keys(members));
    EXPECT_EQ(irregular.key_count, length + 1);
    EXPECT_EQ(ancestry.list_chain(kFirst).size(), length);
    EXPECT_EQ(ancestry.list_chain(kFirst + length).size(), length + 1);
  }
  EXPECT_EQ(regular.key_count, 0);
}

}  // namespace
}  // namespace nsrebuild::planner
