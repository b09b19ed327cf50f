// The model of the simulated sequences must reject each wrong tree, and accept each permitted one.
#include <gmock/gmock.h>

#include "lab/simulation/sequence/model.h"
#include "lab/simulation/sequence/violation.h"

namespace nsrebuild::lab {
namespace {

constexpr InodeNumber kRoot = cephfs::kRootInode;
constexpr InodeNumber kFile = 100;

ModelTree make_tree() {
  return {{{kRoot, {.type = S_IFDIR, .entries = {{"file", kFile}}}},
           {kFile,
            {.permissions = 0640,
             .uid = 1,
             .gid = 2,
             .mtime = cephfs::Time{3},
             .xattrs = {{"user.a", "b"}},
             .size = 16,
             .words = {{8, 5}}}}}};
}

ModelTree make_tree_after(const std::vector<Operation>& operations) {
  ModelTree tree = make_tree();
  for (const Operation& operation : operations) EXPECT_TRUE(tree.apply_operation(operation));
  return tree;
}

bool is_possible(Model model, const ModelTree& tree) {
  try {
    model.check_tree(tree);
    return true;
  } catch (const Violation&) {
    return false;
  }
}

const Operation kUnlink{.kind = OperationKind::kUnlink, .source = {kRoot, "file"}};

TEST(SequenceModelTest, RejectsEachKindOfDifference) {
  const std::vector<void (*)(ModelInode & root, ModelInode & file)> changes{
      [](ModelInode&, ModelInode& file) { file.type = S_IFLNK; },
      [](ModelInode&, ModelInode& file) { file.permissions = 0600; },
      [](ModelInode&, ModelInode& file) { file.uid = 0; },
      [](ModelInode&, ModelInode& file) { file.gid = 0; },
      [](ModelInode&, ModelInode& file) { file.mtime = cephfs::Time{4}; },
      [](ModelInode&, ModelInode& file) { file.xattrs.clear(); },
      [](ModelInode&, ModelInode& file) { file.size = 24; },
      [](ModelInode&, ModelInode& file) { file.words.clear(); },
      [](ModelInode&, ModelInode& file) { file.words[16] = 1; },
      [](ModelInode& root, ModelInode&) { root.entries.clear(); },
      [](ModelInode& root, ModelInode&) { root.entries["link"] = kFile; }};
  EXPECT_TRUE(is_possible(Model(make_tree()), make_tree()));
  for (size_t index = 0; index < changes.size(); ++index) {
    ModelTree tree = make_tree();
    changes[index](tree.inodes.at(kRoot), tree.inodes.at(kFile));
    EXPECT_FALSE(is_possible(Model(make_tree()), tree)) << index;
  }
}

TEST(SequenceModelTest, ReplyDeterminesWhetherAnOperationTookEffect) {
  for (const Reply reply : {Reply::kAcknowledged, Reply::kRefused, Reply::kUnknown}) {
    Model model(make_tree());
    model.end_operation(model.begin_operation(kUnlink), reply);
    EXPECT_EQ(is_possible(model, make_tree()), reply != Reply::kAcknowledged);
    EXPECT_EQ(is_possible(model, make_tree_after({kUnlink})), reply != Reply::kRefused);
  }
}

TEST(SequenceModelTest, InterruptedTruncationMayNotCutALaterWrite) {
  const Operation truncation{.kind = OperationKind::kTruncate, .inode = kFile};
  const Operation write{.kind = OperationKind::kWrite, .inode = kFile, .word = 7};
  Model model(make_tree());
  model.end_operation(model.begin_operation(truncation), Reply::kUnknown);
  model.end_operation(model.begin_operation(write), Reply::kAcknowledged);
  EXPECT_TRUE(is_possible(model, make_tree_after({truncation, write})));
  EXPECT_FALSE(is_possible(model, make_tree_after({write, truncation})));
}

TEST(SequenceModelTest, OnlyAnInterruptedOverwriteMayChangeTheMtimeAlone) {
  ModelTree touched_tree = make_tree();
  touched_tree.inodes.at(kFile).mtime = cephfs::Time{4};
  for (const Reply reply : {Reply::kAcknowledged, Reply::kRefused, Reply::kUnknown}) {
    for (const uint64_t offset : {8, 16}) {
      Model model(make_tree());
      const Operation write{.kind = OperationKind::kWrite, .inode = kFile, .offset = offset, .word = 7};
      model.end_operation(model.begin_operation(write), reply);
      EXPECT_EQ(is_possible(model, touched_tree), reply == Reply::kUnknown && offset == 8);
    }
  }
}

TEST(SequenceModelTest, MovedFileMayLoseExactlyItsGroupAndOtherBits) {
  ModelTree expected = make_tree();
  expected.inodes.at(kFile).may_lose_group_and_other_bits = true;
  for (const uint32_t permissions : {0640, 0600, 0400, 0644}) {
    ModelTree actual = make_tree();
    actual.inodes.at(kFile).permissions = permissions;
    EXPECT_EQ(is_possible(Model(expected), actual), permissions == 0640 || permissions == 0600);
  }
}

TEST(SequenceModelTest, TruncationIsNeverPartial) {
  ModelTree partial_tree = make_tree();
  partial_tree.inodes.at(kFile).words.clear();
  for (const Reply reply : {Reply::kAcknowledged, Reply::kRefused, Reply::kUnknown}) {
    Model model(make_tree());
    model.end_operation(model.begin_operation({.kind = OperationKind::kTruncate, .inode = kFile}), reply);
    EXPECT_FALSE(is_possible(model, partial_tree));
  }
}

TEST(SequenceModelTest, RejectsALateAcknowledgementOfAnOperationWithoutEffect) {
  Model model(make_tree());
  const uint64_t id = model.begin_operation(kUnlink);
  model.check_tree(make_tree());
  EXPECT_THROW(model.end_operation(id, Reply::kAcknowledged), Violation);
}

}  // namespace
}  // namespace nsrebuild::lab
