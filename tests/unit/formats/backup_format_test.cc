// The golden bytes of backup formats 1 and 2.
#include <gmock/gmock.h>

#include <numeric>

#include "backup/inode_record.h"
#include "backup/segment.h"
#include "cephfs/snapshot.h"
#include "engine/envelope.h"
#include "evidence/inode_key.h"
#include "golden_bytes.h"
#include "lab/memory/memory_store.h"

namespace nsrebuild::backup {
namespace {

using ::testing::ElementsAre;
using ::testing::Pair;

TEST(BackupFormatTest, InodeRecord) {
  expect_golden_bytes(
      InodeRecord{.mode = 1,
                  .uid = 2,
                  .gid = 3,
                  .device = 4,
                  .size = 5,
                  .mtime = {6, 7},
                  .btime = {8, 9},
                  .names = {{10, "n"}},
                  .symlink_target = "t",
                  .xattrs = {{"x", "y"}},
                  .has_encoded_name = true,
                  .journal = JournalState{JournalPosition{11, 12}, JournalPosition{13, 14}, 15, {16, 17}}},
      join_bytes(1, 2, 3, 4, 5, 6, 7, 8, 9, 1, 10, 1, "n", 1, "t", 1, 1, "x", 1, "y", 1, 1, 1, 11, 12, 1, 13,
                 14, 15, 16, 17));
}

TEST(BackupFormatTest, Manifest) {
  expect_golden_bytes(
      Manifest{.version = 1,
               .filesystem_name = "f",
               .filesystem = {2, 3, cephfs::Time{4, 5}},
               .start_time_ns = 6,
               .end_time_ns = 7,
               .job_series = {8, 9},
               .job_number = 10,
               .inode_count = 11,
               .corrupt_dentry_count = 12,
               .segments = {{kInodeTable, {{13, 14, 15, "c"}}}, {kChildTable, {}}, {kJournaledTable, {}}}},
      join_bytes(1, 1, "f", 4, 6, 1, 4, 5, 12, 14, 16, 18, 10, 11, 12, 3, 0, 1, 13, 14, 15, 1, "c", 1, 0, 2,
                 0));
  EXPECT_EQ(Manifest{.start_time_ns = 86'401'002'000'000}.get_id(), "1970-01-02_00-00-01.002");
  EXPECT_THROW(decode_manifest(engine::encode_record(Manifest{.version = 3})), Error);
}

TEST(BackupFormatTest, ManifestOfVersion2) {
  expect_golden_bytes(Manifest{.filesystem = {2, 3},
                               .job_series = {4, 5},
                               .damaged_directory_count = 6,
                               .id_offset_ns = 7,
                               .job_start_times_ns = {8}},
                      join_bytes(2, 0, 4, 6, 0, 0, 0, 8, 10, 0, 0, 0, 0, 6, 14, 1, 16));
}

TEST(BackupFormatTest, IdFollowsThatOfAnEarlierBackupWithALaterTime) {
  Manifest manifest{.start_time_ns = 5'000'000'000};
  manifest.order_after({.start_time_ns = 4'000'000'000});
  EXPECT_EQ(manifest.get_id(), "1970-01-01_00-00-05.000");
  manifest.order_after({.start_time_ns = 6'000'000'000, .id_offset_ns = 1'000'000'000});
  EXPECT_EQ(manifest.get_id(), "1970-01-01_00-00-07.001");
}

TEST(BackupFormatTest, QuotasPinsAndLayoutsAreXattrs) {
  cephfs::InodeStore store{
      cephfs::make_inode(cephfs::kFirstRegularInode, S_IFDIR, {}, {4096, 2, 8192, 7, "n"})};
  store.inode.quota = {10, 20};
  store.inode.export_pin = 0;
  store.inode.export_random_pin = 0.25;
  store.inode.flags = 1;
  store.snap_blob = cephfs::encode_snap_realm({.flags = 2});
  EXPECT_THAT(make_inode_record({}, cephfs::make_primary_dentry(store)).xattrs,
              ElementsAre(Pair("ceph.dir.layout",
                               "stripe_unit=4096 stripe_count=2 object_size=8192 pool=7 pool_namespace=n"),
                          Pair("ceph.dir.pin", "0"), Pair("ceph.dir.pin.distributed", "1"),
                          Pair("ceph.dir.pin.random", "0.25"), Pair("ceph.dir.subvolume", "1"),
                          Pair("ceph.quota.max_bytes", "10"), Pair("ceph.quota.max_files", "20")));
}

class BackupSegmentTest : public ::testing::Test {
 protected:
  // Each segment has the inodes of one element, with their numbers as payloads.
  BackupReader write_backup(const std::vector<std::vector<InodeNumber>>& segments) {
    Manifest manifest;
    SegmentWriter writer(pool_, manifest.get_id());
    for (const std::vector<InodeNumber>& inodes : segments) {
      for (const InodeNumber inode : inodes)
        writer.append_record(evidence::get_inode_key(inode), std::to_string(inode));
      manifest.segments[kInodeTable].push_back(writer.finish_segment().value());
    }
    return {pool_, manifest};
  }

  std::vector<store::ObjectId> list_objects() {
    std::vector<store::ObjectId> objects;
    store_.list_objects(kPool, {}, [&](const store::ListPage& page) {
      objects.insert(objects.end(), page.objects.begin(), page.objects.end());
      return true;
    });
    std::ranges::sort(objects);
    return objects;
  }

  static constexpr store::PoolId kPool = 1;
  lab::MemoryStore store_;
  BackupPool pool_{store_, kPool};
};

TEST_F(BackupSegmentTest, GoldenBytes) {
  write_backup({{5, 7}});
  const store::ObjectId object = list_objects().at(0);
  EXPECT_THAT(object.name, ::testing::MatchesRegex("segment\\.0000000000000005\\.[0-9a-f]{16}"));
  EXPECT_EQ(store_.read_object({object, store::ByteRange{}}).data.substr(8),
            join_bytes("p", 0, 1, "5", 2, 1, "7"));
}

TEST_F(BackupSegmentTest, SubstitutedSegmentAffectsOnlyItsInodes) {
  std::vector<std::vector<InodeNumber>> segments;
  for (InodeNumber inode = 2; inode < 200; inode += 4) segments.push_back({inode, inode + 2});
  const BackupReader reader = write_backup(segments);
  const std::vector<store::ObjectId> objects = list_objects();
  store_.write_object({.object = objects.at(1),
                       .replace_data = store_.read_object({objects.at(0), store::ByteRange{}}).data});
  std::vector<InodeNumber> inodes(250);
  std::iota(inodes.rbegin(), inodes.rend(), 0);
  std::vector<InodeNumber> found;
  const auto unreadable =
      reader.lookup_inodes(kInodeTable, inodes, [&](InodeNumber inode, std::string_view payload) {
        EXPECT_EQ(payload, std::to_string(inode));
        found.push_back(inode);
      });
  EXPECT_THAT(unreadable, ElementsAre(6, 7, 8));
  EXPECT_EQ(found.size(), 98);
}

TEST_F(BackupSegmentTest, DeletedBackupCannotBeCompleted) {
  const Manifest manifest = write_backup({{5}}).get_manifest();
  const uint64_t version = pool_.begin_backup(manifest.get_id());
  pool_.delete_incomplete_backups();
  EXPECT_THROW(pool_.commit_backup(manifest, version), Error);
  EXPECT_TRUE(list_objects().empty());
}

}  // namespace
}  // namespace nsrebuild::backup
