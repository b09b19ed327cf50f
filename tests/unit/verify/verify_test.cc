#include <dirent.h>

#include "../scan/scan_fixture.h"
#include "lab/damage/injector.h"
#include "recovery/verification.h"

namespace nsrebuild::scan {
namespace {

using cephfs::kRootInode;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class VerifyTest : public testing::Test, protected FilesystemBuilder {
 protected:
  // The tree is /directory/file.
  VerifyTest() {
    write_metadata("1.00000000.inode", cephfs::encode_base_inode(cephfs::make_root_inode(kDataPool, {})));
    write_metadata("100.00000000.inode",
                   cephfs::encode_base_inode(cephfs::make_system_directory_inode(0x100, {})));
    write_dirfrag({0x100}, {});
    for (const char* name : {"mds0_inotable", "mds0_sessionmap", "mds_snaptable"})
      write_metadata(name, "table");
    link_directory(kRootInode, "directory", kDirectory);
    write_dirfrag({kDirectory}, {{"file_head", encode_primary(make_inode_store(kFile))}});
    write_backtrace(kFile, {{kDirectory, "file", 5}, {kRootInode, "directory", 5}});
  }

  // Adds `entries`, and updates the fnode's counts as an MDS would.
  void write_dirfrag(cephfs::DirfragId dirfrag, std::map<std::string, std::string> entries,
                     const std::optional<std::string>& header = {}) {
    std::map<std::string, std::string>& stored = entries_[{dirfrag.inode, dirfrag.frag.value}];
    for (const auto& [key, value] : entries) stored[key] = value;
    cephfs::Fnode fnode{.version = 77};
    for (const auto& [key, value] : stored) {
      if (!key.ends_with("_head") || value == "garbage") continue;
      const cephfs::Dentry dentry = cephfs::decode_dentry(value);
      ++(dentry.is_primary() && dentry.store.inode.is_directory() ? fnode.fragstat.subdirectory_count
                                                                  : fnode.fragstat.file_count);
    }
    FilesystemBuilder::write_dirfrag(dirfrag, std::move(entries),
                                     header.value_or(cephfs::encode_fnode(fnode)));
  }

  void link_directory(InodeNumber parent, const std::string& name, InodeNumber inode,
                      const cephfs::FragTree& frag_tree = {}) {
    cephfs::InodeStore directory = make_inode_store(inode, S_IFDIR);
    directory.frag_tree = frag_tree;
    write_dirfrag({parent}, {{name + "_head", encode_primary(directory)}});
  }

  verify::Report verify_store(const engine::WorkerOptions& worker = {.thread_count = 2}) {
    return recovery::verify_filesystem({store_, cluster_}, {"cephfs"}, worker);
  }

  std::map<std::string, uint64_t> count_violations() { return verify_store().violation_counts; }

  lab::MemoryCluster cluster_;
  std::map<std::pair<InodeNumber, uint32_t>, std::map<std::string, std::string>> entries_;
};

TEST_F(VerifyTest, HealthyTreePassesAndNothingIsLeftBehind) {
  const auto metadata = store_.dump_pool(kMetadataPool);
  const verify::Report report = verify_store();
  EXPECT_THAT(report.violation_counts, IsEmpty());
  EXPECT_EQ(report.directory_count, 2);
  EXPECT_EQ(report.file_count, 1);
  EXPECT_TRUE(store_.dump_pool(kMetadataPool) == metadata);
  EXPECT_THAT(store_.dump_pool(cluster_.list_pools().back().id), IsEmpty());
}

TEST_F(VerifyTest, ObjectsWithoutADentryAreUnreachable) {
  write_backtrace(kFile + 1, {{kDirectory, "dropped", 5}});
  write_data_object(kFile + 2, 3, {}, "project");
  write_data_object(kFile + 2, 4, {}, "project");
  write_dirfrag({kDirectory + 1}, {});
  EXPECT_THAT(count_violations(), ElementsAre(Pair("unreachable_inode", 3)));
}

TEST_F(VerifyTest, SnapshotDentryAccountsForARemovedDirectoryButIsNoSecondPrimary) {
  write_dirfrag({kDirectory + 1}, {});
  write_dirfrag({kDirectory}, {{"removed_4", encode_primary(make_inode_store(kDirectory + 1, S_IFDIR))},
                               {"purged_4", encode_primary(make_inode_store(kFile + 1))},
                               {"file_4", encode_primary(make_inode_store(kFile))}});
  EXPECT_THAT(count_violations(), IsEmpty());
}

TEST_F(VerifyTest, SnapshotDentryDoesNotAccountForTheHeadObjectsOfAFile) {
  write_backtrace(kFile + 1, {{kDirectory, "live", 5}});
  write_dirfrag({kDirectory}, {{"live_4", encode_primary(make_inode_store(kFile + 1))}});
  EXPECT_THAT(count_violations(), ElementsAre(Pair("unreachable_inode", 1)));
}

TEST_F(VerifyTest, AbsentSnapTableIsAViolation) {
  remove_metadata("mds_snaptable");
  EXPECT_THAT(count_violations(), ElementsAre(Pair("missing_table", 1)));
}

TEST_F(VerifyTest, HardLinksNeedAPrimaryDentryThatCountsThem) {
  const auto encode_link = [](InodeNumber inode) {
    return cephfs::encode_dentry(cephfs::make_remote_dentry(inode, DT_REG));
  };
  write_dirfrag({kDirectory}, {{"link_head", encode_link(kFile)}, {"dangling_head", encode_link(kFile + 1)}});
  EXPECT_THAT(count_violations(), ElementsAre(Pair("dangling_link", 1), Pair("link_count", 1)));

  cephfs::InodeStore file = make_inode_store(kFile);
  file.inode.nlink = 2;
  write_dirfrag({kDirectory}, {{"file_head", encode_primary(file)}});
  EXPECT_THAT(count_violations(), ElementsAre(Pair("dangling_link", 1)));
}

TEST_F(VerifyTest, FnodeMustCountTheFilesAndTheSubdirectories) {
  for (const cephfs::FragStat& counts : {cephfs::FragStat{}, {.file_count = 2}, {.subdirectory_count = 1}}) {
    write_dirfrag({kDirectory}, {}, cephfs::encode_fnode({.fragstat = counts}));
    EXPECT_THAT(count_violations(), ElementsAre(Pair("entry_count", 1)));
  }
  write_dirfrag({kDirectory}, {}, cephfs::encode_fnode({.fragstat = {.file_count = 1}}));
  EXPECT_THAT(count_violations(), IsEmpty());
}

TEST_F(VerifyTest, SecondPrimaryIsListedWithBothLinks) {
  write_dirfrag({kRootInode}, {{"copy\n_head", encode_primary(make_inode_store(kFile))}});
  const verify::Report report = verify_store();
  ASSERT_THAT(report.violation_counts, ElementsAre(Pair("duplicate_primary", 1)));
  EXPECT_EQ(report.violations.at(0).inode, kFile);
  EXPECT_EQ(report.violations.at(0).detail, "linked at 0x1/copy\\x0a and at 0x10000000000/file");
}

TEST_F(VerifyTest, CycleOfIntactDentriesIsFoundBesideADeepChain) {
  for (InodeNumber depth = 0; depth < 300; ++depth)
    link_directory(kDirectory + depth, "child", kDirectory + depth + 1);
  write_dirfrag({kDirectory + 300}, {});
  EXPECT_THAT(count_violations(), IsEmpty());
  for (InodeNumber index = 0; index < 5; ++index) {
    link_directory(kDirectory + 400 + index, "next", kDirectory + 400 + (index + 1) % 5);
  }
  link_directory(kDirectory + 500, "self", kDirectory + 500);
  EXPECT_THAT(count_violations(), ElementsAre(Pair("cycle", 6)));
}

TEST_F(VerifyTest, FragmentsMustMatchTheFragtree) {
  const cephfs::FragTree frag_tree{{{cephfs::Frag{}, 1}}};
  link_directory(kRootInode, "directory", kDirectory, frag_tree);
  EXPECT_THAT(count_violations(), ElementsAre(Pair("hidden_fragment", 1), Pair("missing_fragment", 2)));

  remove_metadata(cephfs::format_object_name(kDirectory, 0));
  const cephfs::Frag leaf = frag_tree.find_leaf(cephfs::hash_dentry_name(cephfs::kJenkinsDirHash, "file"));
  write_dirfrag({kDirectory, leaf}, {}, "garbage");
  write_dirfrag({kDirectory, {leaf.value ^ 0x800000}},
                {{"file_head", encode_primary(make_inode_store(kFile))}});
  EXPECT_THAT(count_violations(), ElementsAre(Pair("corrupt_fnode", 1), Pair("misplaced_dentry", 1)));
}

TEST_F(VerifyTest, NewerBacktraceCorruptDentryAndMissingBaseInodeAreViolations) {
  write_backtrace(kFile, {{kDirectory, "renamed", 6}});
  write_dirfrag({kDirectory}, {{"corrupt_head", "garbage"}});
  remove_metadata("100.00000000.inode");
  EXPECT_THAT(count_violations(), ElementsAre(Pair("corrupt_dentry", 1), Pair("missing_base_inode", 1),
                                              Pair("stale_location", 1), Pair("unreachable_inode", 1)));
}

TEST_F(VerifyTest, DigestChangesWithEachCoveredItemOnly) {
  std::set<std::string> digests{verify_store().digest};
  const auto is_new_digest = [&] { return digests.insert(verify_store().digest).second; };
  write_metadata("mds0_inotable", "table");
  write_data_object(kFile, 1);
  EXPECT_FALSE(is_new_digest());
  write_dirfrag({kDirectory}, {}, cephfs::encode_fnode({.version = 78}));
  EXPECT_TRUE(is_new_digest());
  link_directory(kRootInode, "directory", kDirectory + 1);
  EXPECT_TRUE(is_new_digest());
  write_backtrace(kFile, {{kDirectory, "file", 5}, {kRootInode, "directory", 4}});
  EXPECT_TRUE(is_new_digest());
  write_metadata("1.00000000.inode", cephfs::encode_base_inode(cephfs::make_root_inode(kDataPool, {1, 0})));
  EXPECT_TRUE(is_new_digest());
}

TEST_F(VerifyTest, ReportOfAGeneratedTreeIsIndependentOfTheWorkers) {
  const lab::NamespaceParameters parameters{
      .file_count = 20000, .largest_directory = 3000, .fragment_size = 500};
  lab::write_filesystem(store_, parameters);
  EXPECT_THAT(count_violations(), IsEmpty());
  lab::inject_damage(store_, parameters, {.lost_dirfrag_count = 5, .rename_count = 200, .cycle_count = 1});
  const verify::Report report = verify_store({.thread_count = 8});
  EXPECT_FALSE(report.is_consistent());
  EXPECT_EQ(serialize(report), serialize(verify_store({.thread_count = 1, .memory_limit_bytes = 1 << 20})));
}

TEST_F(VerifyTest, RunningMdsIsRefused) {
  cluster_.set_joinable("cephfs", true);
  EXPECT_THAT([&] { verify_store(); }, testing::ThrowsMessage<Error>(testing::HasSubstr("ceph fs fail")));
}

}  // namespace
}  // namespace nsrebuild::scan
