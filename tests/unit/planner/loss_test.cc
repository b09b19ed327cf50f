// What a plan reports as lost or inaccessible, and what it infers for lost attributes.
#include "finding_fixture.h"

namespace nsrebuild::testing {
namespace {

using plan::LossKind;

class LossTest : public FindingTest {
 protected:
  using Losses = std::map<std::string, std::pair<uint64_t, uint64_t>>;  // Count and bytes by directory.
  using OwnerAndMode = std::pair<uint32_t, uint32_t>;

  Losses list_losses(LossKind kind) {
    Losses losses;
    for (const auto& [path, amount] : outcome.summary.losses[kind].directories)
      losses[path] = {amount.count, amount.bytes};
    return losses;
  }
  OwnerAndMode get_owner_and_mode(const std::string& path) const {
    return {get_inode(path).uid, get_inode(path).mode & ALLPERMS};
  }
  void remove_dirfrag(InodeNumber directory) {
    fs.write_object({.object = get_dirfrag(directory), .remove = true});
  }
  void edit_inode(InodeNumber parent, const std::string& name,
                  const std::function<void(cephfs::Inode&)>& edit) {
    fs.edit_dentry(parent, name, [&](cephfs::Dentry& dentry) { edit(dentry.store.inode); });
  }
  void make_private(const std::string& name) {
    edit_inode(kRoot, name, [](cephfs::Inode& inode) { inode.mode = S_IFDIR | 0700; });
  }
  InodeNumber add_foreign_file(InodeNumber parent) {
    const InodeNumber foreign = fs.add_file(parent, "foreign");
    edit_inode(parent, "foreign", [](cephfs::Inode& inode) { inode.uid = 1002; });
    return foreign;
  }
  void encrypt_inode(InodeNumber parent, const std::string& name) {
    edit_inode(parent, name, [](cephfs::Inode& inode) {
      inode.envelope.version = 18;
      inode.fscrypt_auth = "context";
    });
  }
  void add_isolated_file(InodeNumber parent) {
    fs.add_file(parent, "isolated", "");
    edit_inode(parent, "isolated", [](cephfs::Inode& inode) { inode.layout.pool_namespace = "tenant"; });
  }
};

TEST_F(LossTest, CountsEachFileBelowARootOnlyDirectoryOnce) {
  fs.add_file(directory_c, "other", "123");
  remove_dirfrag(kRoot);
  remove_dirfrag(directory_a);
  recover_and_verify();
  EXPECT_EQ(list_losses(LossKind::kInaccessible), (Losses{{"/a", {2, 14}}, {"/c", {1, 3}}}));
  EXPECT_EQ(list_losses(LossKind::kUncounted), (Losses{{"/a", {1, 0}}}));
  EXPECT_EQ(list_losses(LossKind::kMissing), Losses{});
}

TEST_F(LossTest, CountsAFileInLostAndFoundAtItsFormerPath) {
  const InodeNumber loser = fs.allocate_inode();
  fs.write_object({.object = get_data_object(loser), .replace_data = "12345"});
  fs.write_backtrace(kDataPool, loser, {{directory_a, "file", 101}, {kRoot, "a", 100}});
  recover_and_verify();
  EXPECT_EQ(list_losses(LossKind::kInaccessible), (Losses{{"/a", {2, 12}}}));
}

TEST_F(LossTest, CountsEntriesThatLeftNoTrace) {
  fs.add_link(directory_b, "link", file);
  fs.recover();
  remove_dirfrag(directory_b);
  fs.write_object({.object = get_data_object(nested), .remove = true});
  recover_and_verify();
  EXPECT_EQ(outcome.get_record(directory_b, Finding::kEntriesMissing).detail,
            "2 entries missing, 0 of them directories");
  EXPECT_EQ(list_losses(LossKind::kMissing), (Losses{{"/a/b", {2, 7}}}));
}

TEST_F(LossTest, UnwrittenDirectoryOfLostAndFoundLacksNoEntries) {
  fs.write_object({.object = get_data_object(fs.allocate_inode()), .replace_data = "orphan"});
  recover_and_verify();
  const InodeNumber bucket = find_inode("/lost+found/no-backtrace/*");
  edit_inode(find_inode("/lost+found/no-backtrace"), fmt::format("{:x}", bucket),
             [](cephfs::Inode& inode) { ++inode.dirstat.file_count; });
  remove_dirfrag(bucket);
  recover_and_verify();
  EXPECT_EQ(list_losses(LossKind::kMissing), Losses{});
}

// Above 10 million lost inodes, a job puts buckets into a bucket. A lost directory without a known name is
// also named by its number, but that is not among those that follow its bucket's.
TEST_F(LossTest, NestedBucketLacksNoEntriesButALostDirectoryInABucketDoes) {
  const auto add_root_directory = [&](InodeNumber parent, std::string name = "") {
    if (name.empty()) name = fmt::format("{:x}", fs.allocate_inode() + 1);
    const InodeNumber directory = fs.add_directory(parent, name);
    edit_inode(parent, name, [](cephfs::Inode& inode) { inode.uid = 0; });
    return directory;
  };
  const InodeNumber outer_bucket =
      add_root_directory(add_root_directory(add_root_directory(kRoot, "lost+found"), "no-backtrace"));
  const InodeNumber inner_bucket = add_root_directory(outer_bucket);
  for (int index = 0; index < 2000; ++index) fs.allocate_inode();
  const InodeNumber lost = add_root_directory(outer_bucket);
  fs.recover();
  for (const InodeNumber directory : {inner_bucket, lost}) {
    edit_inode(outer_bucket, fmt::format("{:x}", directory),
               [](cephfs::Inode& inode) { ++inode.dirstat.file_count; });
    remove_dirfrag(directory);
  }
  recover_and_verify();
  EXPECT_FALSE(outcome.list_codes(inner_bucket).contains("entries-missing"));
  EXPECT_TRUE(outcome.list_codes(lost).contains("entries-missing"));
}

TEST_F(LossTest, FnodeRevealsARemovedKey) {
  fs.add_link(directory_b, "link", file);
  fs.recover();
  fs.remove_dentry(directory_b, "link");
  recover_and_verify();
  EXPECT_EQ(list_losses(LossKind::kMissing), (Losses{{"/a/b", {1, 0}}}));
}

TEST_F(LossTest, JournaledFnodeOverridesAnOlderCount) {
  cephfs::MetaBlob metablob;
  cephfs::Fnode& fnode = metablob.add_lump({directory_b}).fnode;
  fnode.version = 300;
  fnode.fragstat.mtime = {2000, 0};
  fs.write_journal(metablob);
  remove_dirfrag(directory_b);
  fs.write_object({.object = get_data_object(nested), .remove = true});
  recover_and_verify();
  EXPECT_EQ(list_losses(LossKind::kMissing), Losses{});
}

TEST_F(LossTest, NewerDirstatRevealsTheEntriesOfALostJournal) {
  edit_inode(directory_a, "b", [](cephfs::Inode& inode) {
    inode.dirstat.file_count += 2;
    ++inode.dirstat.mtime.seconds;
  });
  fs.write_log(cephfs::get_journal_inode(0), {"not an event"});
  recover_and_verify();
  EXPECT_EQ(list_losses(LossKind::kMissing), (Losses{{"/a/b", {2, 0}}}));
}

TEST_F(LossTest, EncryptedFileWithoutAttributesHasLostItsData) {
  encrypt_inode(kRoot, "a");
  remove_dirfrag(directory_b);
  recover_and_verify();
  EXPECT_EQ(outcome.get_record(nested, Finding::kEncryptionContextLost).path, "/a/b/nested");
  EXPECT_EQ(list_losses(LossKind::kLostData), (Losses{{"/a/b", {1, 7}}}));
}

TEST_F(LossTest, EncryptedFilesRevealTheLostContextOfTheirDirectory) {
  encrypt_inode(directory_b, "nested");
  fs.remove_dentry(directory_a, "b");
  recover_and_verify();
  EXPECT_EQ(outcome.get_record(directory_b, Finding::kNameEncodingLost).path, "/a/b");
}

TEST_F(LossTest, DirectoryLayoutFollowsItsFilesIfTheyAgree) {
  add_isolated_file(fs.add_directory(directory_c, "deep"));
  add_isolated_file(directory_a);
  remove_dirfrag(kRoot);
  recover_and_verify();
  EXPECT_EQ(get_inode("/c").layout.pool_namespace, "tenant");
  EXPECT_EQ(outcome.get_record(directory_c, Finding::kLayoutInferred).path, "/c");
  EXPECT_EQ(get_inode("/a").layout.pool, -1);
}

TEST_F(LossTest, InfersTheOwnerOfASingleUserSubtree) {
  remove_dirfrag(directory_a);
  recover_and_verify({.infer_owners = true});
  EXPECT_EQ(get_owner_and_mode("/a/b"), OwnerAndMode(1001, 0700));
  EXPECT_EQ(outcome.get_record(directory_b, Finding::kOwnerInferred).likely_ownership,
            (evidence::Ownership{1001, 2002, 0700}));
  // The group could enter /a, so the file may be any member's.
  EXPECT_EQ(get_owner_and_mode("/a/file"), OwnerAndMode(0, 0600));
  EXPECT_EQ(list_losses(LossKind::kInaccessible), (Losses{{"/a", {1, 7}}}));
}

TEST_F(LossTest, InfersOwnersBelowAPrivateDirectory) {
  make_private("a");
  remove_dirfrag(directory_a);
  remove_dirfrag(directory_b);
  recover_and_verify({.infer_owners = true});
  EXPECT_EQ(get_owner_and_mode("/a/b"), OwnerAndMode(1001, 0700));
  EXPECT_EQ(get_owner_and_mode("/a/b/nested"), OwnerAndMode(1001, 0600));
  EXPECT_EQ(list_losses(LossKind::kInaccessible), Losses{});
}

TEST_F(LossTest, InfersNoOwnerForAFileWithALinkElsewhere) {
  make_private("a");
  fs.add_link(directory_c, "link", file);
  remove_dirfrag(directory_a);
  recover_and_verify({.infer_owners = true});
  EXPECT_EQ(get_owner_and_mode("/a/file"), OwnerAndMode(0, 0600));
}

TEST_F(LossTest, InfersNoOwnerAboveAnotherUsersFileOrLink) {
  fs.add_file(directory_c, "own");
  fs.add_link(directory_c, "link", add_foreign_file(directory_b));
  remove_dirfrag(kRoot);
  recover_and_verify({.infer_owners = true});
  EXPECT_EQ(get_owner_and_mode("/a"), OwnerAndMode(0, 0700));
  EXPECT_EQ(get_owner_and_mode("/c"), OwnerAndMode(0, 0700));
}

TEST_F(LossTest, InferenceFollowsAMovedFile) {
  fs.add_file(directory_c, "own");
  fs.write_backtrace(kDataPool, add_foreign_file(directory_b),
                     {{directory_c, "moved", 101}, {kRoot, "c", 100}});
  remove_dirfrag(kRoot);
  recover_and_verify({.infer_owners = true});
  EXPECT_EQ(get_owner_and_mode("/a"), OwnerAndMode(1001, 0700));
  EXPECT_EQ(get_owner_and_mode("/c"), OwnerAndMode(0, 0700));
}

}  // namespace
}  // namespace nsrebuild::testing
