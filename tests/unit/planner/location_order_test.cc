// Histories in which the versions of an inode's claims do not give their order.
#include "finding_fixture.h"

namespace nsrebuild::testing {
namespace {

class LocationOrderTest : public FindingTest {
 protected:
  // Journals the rename of /a/file to /c/renamed, at a version between the dentry's and the backtrace's.
  void journal_rename_below_backtrace(cephfs::Time btime) {
    fs.edit_dentry(directory_a, "file", [&](cephfs::Dentry& dentry) { dentry.store.inode.btime = btime; });
    fs.write_backtrace(kDataPool, file, {{directory_a, "file", 5000}, {kRoot, "a", 1}});
    cephfs::MetaBlob metablob;
    metablob.add_lump({directory_c}).full_bits = {make_full_bit(directory_a, "file", "renamed", 500)};
    metablob.add_lump({directory_a}).null_bits = {{.name = "file", .version = 500}};
    fs.write_journal(metablob);
  }

  // Returns an inode whose only record claims /a/file at a high version. The stored dentry has ctime 2000.
  InodeNumber write_rival_backtrace(uint64_t mtime_seconds) {
    fs.edit_dentry(directory_a, "file", [](cephfs::Dentry& dentry) { dentry.store.inode.ctime = {2000, 0}; });
    const InodeNumber inode = fs.allocate_inode();
    fs.write_backtrace(kDataPool, inode, {{directory_a, "file", 5000}, {kRoot, "a", 1}});
    fs.write_object({.object = get_data_object(inode),
                     .replace_data = "rival",
                     .mtime_ns = mtime_seconds * 1'000'000'000});
    return inode;
  }
};

TEST_F(LocationOrderTest, DentryBeatsABacktraceFromBeforeItsDirfragWasLost) {
  const InodeNumber rival = write_rival_backtrace(1900);
  recover_and_verify();
  EXPECT_EQ(find_inode("/a/file"), file);
  EXPECT_EQ(find_inode(format_lost_path("name-collision", rival, "file")), rival);
}

TEST_F(LocationOrderTest, LaterBacktraceBeatsADentryThatWasRolledBack) {
  const InodeNumber rival = write_rival_backtrace(2100);
  recover_and_verify();
  EXPECT_EQ(find_inode("/a/file"), rival);
}

TEST_F(LocationOrderTest, DentryBeatsAnEarlierBacktraceOfAnMdsAfterALostJournal) {
  fs.write_journal({});
  const InodeNumber rival = write_rival_backtrace(1900);
  fs.get_store().mark_written_by_mds(get_data_object(rival));
  recover_and_verify();
  EXPECT_EQ(find_inode("/a/file"), file);
  EXPECT_EQ(find_inode(format_lost_path("name-collision", rival, "file")), rival);
}

TEST_F(LocationOrderTest, DentryBeatsAnEarlierScrubbedBacktraceAfterALostJournal) {
  fs.write_journal({});
  fs.get_store().mark_deep_scrubbed(get_data_object(write_rival_backtrace(1900)));
  recover_and_verify();
  EXPECT_EQ(find_inode("/a/file"), file);
}

TEST_F(LocationOrderTest, BacktraceOfALostRenameBeatsAnEarlierDentry) {
  fs.write_journal({});
  const InodeNumber rival = write_rival_backtrace(2100);
  fs.get_store().mark_written_by_mds(get_data_object(rival));
  recover_and_verify();
  EXPECT_EQ(find_inode("/a/file"), rival);
}

TEST_F(LocationOrderTest, MtimeThatAClientSetDoesNotDateABacktraceAfterALostJournal) {
  fs.write_journal({});
  const InodeNumber rival = write_rival_backtrace(1900);
  recover_and_verify();
  EXPECT_EQ(find_inode("/a/file"), rival);
}

TEST_F(LocationOrderTest, LongCycleIsCutIntoPieces) {
  constexpr size_t kLength = 2100;
  const InodeNumber first = fs.allocate_inode() + 1000;
  fs.write_object({.object = get_dirfrag(first), .omap_header = cephfs::encode_fnode({})});
  std::vector<cephfs::Backpointer> ancestors;
  for (size_t index = 1; index <= kLength; ++index) ancestors.push_back({first + index % kLength, "d", 5000});
  fs.write_backtrace(kMetadataPool, first, ancestors);
  EXPECT_EQ(fs.recover().summary.finding_counts[Finding::kCycle], 2);
}

TEST_F(LocationOrderTest, JournalRenamesAnInodeThatDataScanHasInjected) {
  journal_rename_below_backtrace({});
  recover_and_verify();
  EXPECT_EQ(find_inode("/c/renamed"), file);
}

TEST_F(LocationOrderTest, JournalRenamesAnInodeIfDentriesArePreferred) {
  journal_rename_below_backtrace({1000, 0});
  recover_and_verify({.prefer_dentries = true});
  EXPECT_EQ(find_inode("/c/renamed"), file);
}

// The metadata pool was rolled back to before a second rename.
TEST_F(LocationOrderTest, NewerBacktraceRevertsAJournaledRename) {
  journal_rename_below_backtrace({1000, 0});
  recover_and_verify();
  EXPECT_EQ(find_inode("/a/file"), file);
}

TEST_F(LocationOrderTest, OwnBacktraceDecidesBetweenDentriesOfOneVersion) {
  fs.write_dentry(directory_a, "copy", fs.read_dentry(directory_a, "file"));
  fs.write_dentry(kRoot, "copy", fs.read_dentry(directory_a, "b"));
  recover_and_verify();
  EXPECT_EQ(find_inode("/a/file"), file);
  EXPECT_EQ(find_inode("/a/b"), directory_b);
  EXPECT_EQ(find_inode("/a/copy"), 0);
  EXPECT_EQ(find_inode("/copy"), 0);
}

class LaterBacktraceTest : public LocationOrderTest {
 protected:
  // Returns whether /a/file keeps its name against a client-written rival with mtime 1900 and version 1 of
  // /a.
  bool recover_with_backtrace(const std::string& name, uint64_t parent_version, uint64_t mtime_seconds) {
    fs.write_journal({});
    write_rival_backtrace(1900);
    fs.write_backtrace(kDataPool, file, {{directory_a, name, 1}, {kRoot, "a", parent_version}});
    fs.write_object({.object = get_data_object(file),
                     .replace_data = "content",
                     .mtime_ns = mtime_seconds * 1'000'000'000});
    fs.get_store().mark_written_by_mds(get_data_object(file));
    recover_and_verify();
    return find_inode("/a/file") == file;
  }
};

TEST_F(LaterBacktraceTest, LaterMtimeAndParentVersionKeepTheName) {
  EXPECT_TRUE(recover_with_backtrace("file", 2, 2000));
}
TEST_F(LaterBacktraceTest, EqualParentVersionProvesNothing) {
  EXPECT_FALSE(recover_with_backtrace("file", 1, 2000));
}
TEST_F(LaterBacktraceTest, EarlierMtimeProvesNothing) {
  EXPECT_FALSE(recover_with_backtrace("file", 2, 1800));
}
TEST_F(LaterBacktraceTest, BacktraceOfAnotherNameProvesNothing) {
  EXPECT_FALSE(recover_with_backtrace("other", 2, 2000));
}

class TwoBacktracesTest : public LocationOrderTest {
 protected:
  // Returns an inode whose only record is a backtrace for /a/reused, which an MDS has written.
  InodeNumber write_mds_backtrace(uint64_t version, uint64_t parent_version, uint64_t mtime_seconds) {
    const InodeNumber inode = fs.allocate_inode();
    fs.write_backtrace(kDataPool, inode, {{directory_a, "reused", version}, {kRoot, "a", parent_version}});
    fs.write_object({.object = get_data_object(inode),
                     .replace_data = "data",
                     .mtime_ns = mtime_seconds * 1'000'000'000});
    fs.get_store().mark_written_by_mds(get_data_object(inode));
    return inode;
  }

  // Returns whether a backtrace keeps its name against a higher version with mtime 1900 and version 5 of /a.
  bool recover_lower_version(uint64_t parent_version, uint64_t mtime_seconds, bool has_client_write = false) {
    fs.write_journal({});
    write_mds_backtrace(5000, 5, 1900);
    const InodeNumber inode = write_mds_backtrace(4000, parent_version, mtime_seconds);
    if (has_client_write) {
      fs.write_object({.object = get_data_object(inode),
                       .replace_data = "data",
                       .mtime_ns = mtime_seconds * 1'000'000'000});
    }
    recover_and_verify();
    return find_inode("/a/reused") == inode;
  }
};

TEST_F(TwoBacktracesTest, LaterMtimeAndParentVersionKeepTheName) {
  EXPECT_TRUE(recover_lower_version(6, 2000));
}
// The clock of the earlier MDS was ahead.
TEST_F(TwoBacktracesTest, LaterMtimeAloneProvesNothing) { EXPECT_FALSE(recover_lower_version(5, 2000)); }
// The later MDS had a stale replica of the parent.
TEST_F(TwoBacktracesTest, HigherParentVersionAloneProvesNothing) {
  EXPECT_FALSE(recover_lower_version(6, 1800));
}
TEST_F(TwoBacktracesTest, MtimeOfAClientProvesNothing) { EXPECT_FALSE(recover_lower_version(6, 2000, true)); }

class LinkAgainstBacktraceTest : public LocationOrderTest {
 protected:
  enum class Writer { kMds, kClient, kDeepScrub };

  // Returns whether the hard link /c/link keeps its name against a backtrace with version 5000 and mtime
  // 1900. The client that created the link had a clock that was ahead.
  bool recover_link(Writer dirfrag_writer, uint64_t dirfrag_mtime_seconds) {
    fs.add_link(directory_c, "link", file);
    const InodeNumber rival = fs.allocate_inode();
    fs.write_backtrace(kDataPool, rival, {{directory_c, "link", 5000}, {kRoot, "c", 1}});
    fs.write_object(
        {.object = get_data_object(rival), .replace_data = "rival", .mtime_ns = 1'900'000'000'000});
    fs.get_store().mark_written_by_mds(get_data_object(rival));
    const store::ObjectId dirfrag = get_dirfrag(directory_c);
    cephfs::Fnode fnode = cephfs::decode_fnode(fs.read_object(dirfrag).omap_header);
    fnode.fragstat.mtime = {9000, 0};
    fs.write_object({.object = dirfrag,
                     .omap_header = cephfs::encode_fnode(fnode),
                     .mtime_ns = dirfrag_mtime_seconds * 1'000'000'000});
    if (dirfrag_writer == Writer::kMds) fs.get_store().mark_written_by_mds(dirfrag);
    if (dirfrag_writer == Writer::kDeepScrub) fs.get_store().mark_deep_scrubbed(dirfrag);
    recover_and_verify();
    return find_inode("/c/link") == file;
  }
};

TEST_F(LinkAgainstBacktraceTest, LinkThatAnMdsStoredLaterKeepsTheName) {
  EXPECT_TRUE(recover_link(Writer::kMds, 2000));
}
TEST_F(LinkAgainstBacktraceTest, LinkOfARevertedDirfragLoses) {
  EXPECT_FALSE(recover_link(Writer::kMds, 1800));
}
TEST_F(LinkAgainstBacktraceTest, LinkThatAToolRestoredLoses) {
  EXPECT_FALSE(recover_link(Writer::kClient, 2000));
}
TEST_F(LinkAgainstBacktraceTest, LinkThatAToolRestoredLosesAfterADeepScrub) {
  EXPECT_FALSE(recover_link(Writer::kDeepScrub, 2000));
}

}  // namespace
}  // namespace nsrebuild::testing
