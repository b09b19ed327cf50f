// The golden bytes of the evidence records, which a later job reads from the job that it replaces. The first
// byte of each is its index in Evidence.
#include "evidence/records.h"
#include "golden_bytes.h"

namespace nsrebuild::evidence {
namespace {

const cephfs::FragStat kFragStat{
    .version = 1, .mtime = {2, 3}, .file_count = 2, .subdirectory_count = 3, .change_attr = 7};
const std::string kFragStatBytes = join_bytes(1, 2, 3, 4, 6, 7);
const cephfs::NestStat kNestStat{.version = 1,
                                 .byte_count = 1,
                                 .file_count = 2,
                                 .subdirectory_count = 3,
                                 .snapshot_count = 4,
                                 .ctime = {9, 10}};
const std::string kNestStatBytes = join_bytes(1, 2, 4, 6, 8, 9, 10);
const FragmentSummary::Fnode kFnode{.version = 5, .fragstat = kFragStat, .rstat = kNestStat};
const std::string kFnodeBytes =
    join_bytes(5, kFragStatBytes, std::string(6, '\0'), kNestStatBytes, std::string(7, '\0'));
const DentryAddress kAddress{.parent = 2, .frag = {3}, .name = "n"};
const std::string kAddressBytes = join_bytes(2, 3, 1, "n");
const CompactLayout kLayout{.pool = 4};
const std::string kLayoutBytes = join_bytes(8, 0);

const InodeSummary kSummary{
    .version = 2,
    .file_type = 4,
    .flags = InodeSummary::kNeededBySnapshots,
    .link_count = 3,
    .size = 7,
    .truncate_sequence = 9,
    .layout = kLayout,
    .ctime_ceiling = 10,
    .accounted_rstat = kNestStat,
    .newest_snap_id = 11,
    .realm_sequence = 12,
    .first = 13,
    .versions = RealmSummary{.oldest_snap_id = 14,
                             .last_old_inode_id = 15,
                             .parent_since = 16,
                             .past_parent_snap_ids = {17},
                             .is_global = true,
                             .old_inodes = {{.range = {18, 19}, .data_size = 20}}},
    .directory = DirectorySummary{.dir_hash = 2,
                                  .dirstat = kFragStat,
                                  .rstat = kNestStat,
                                  .ownership = {21, 22, 23},
                                  .xattr_version = 24},
    .symlink_target = "t",
    .birth_seconds = 25,
    .open_file =
        OpenFileSummary{.mtime_ns = 26, .ctime_ns = 27, .has_explicit_mtime = true, .writer_ids = {28}},
    .birth_nanoseconds = 29,
    .uid = 30};
const std::string kSummaryBytes =
    join_bytes(2, 4, 64, 6, 7, 9, kLayoutBytes, 10, 1, kNestStatBytes, 11, 12, 13,  //
               1, 14, 15, 16, 1, 17, 1, 1, 18, 19, 20,                              //
               1, 2, 0, kFragStatBytes, kNestStatBytes, 21, 22, 23, 0, 24,          //
               1, "t", 25, 1, 26, 27, 1, 1, 28, 29, 30);

void expect_evidence(const Evidence& record, const std::string& bytes) {
  SCOPED_TRACE(record.index());
  expect_golden_bytes(record, bytes);
}

TEST(EvidenceFormatTest, StoredMetadata) {
  expect_evidence(StoredPrimary{.address = kAddress, .summary = kSummary},
                  join_bytes(0, kAddressBytes, kSummaryBytes));
  expect_evidence(StoredRemote{.address = kAddress, .fnode_version = 4, .file_type = 8, .first = 5},
                  join_bytes(2, kAddressBytes, 4, 8, 5));
  expect_evidence(ParentReference{.fnode_version = 2, .is_complete = true}, join_bytes(6, 2, 1));
  const Usage usage{.entry_files = 1,
                    .entry_directories = 2,
                    .bytes = 3,
                    .files = 4,
                    .directories = 5,
                    .snapshots = 6,
                    .ctime_ceiling = 7};
  expect_evidence(FragmentSummary{.frag = {2},
                                  .fnode = kFnode,
                                  .key_count = 3,
                                  .usage = usage,
                                  .max_entry_version = 4,
                                  .newest_snap_id = 5,
                                  .misplaced_hashes = 6,
                                  .common_owner = Ownership{7, 8, 9},
                                  .has_encrypted_files = true},
                  join_bytes(8, 2, 1, kFnodeBytes, 3, 2, 4, 6, 8, 10, 12, 7, 4, 5, 6, 1, 7, 8, 9, 0, 1));
  expect_evidence(CorruptEntry{.frag = {2}, .omap_key = "k"}, join_bytes(9, 2, 1, "k"));
  expect_evidence(
      SnapshotReference{
          .parent = 2, .name = "n", .range = {3, 4}, .remote_type = 8, .data_size = 5, .layout = kLayout},
      join_bytes(12, 2, 1, "n", 3, 4, 8, 5, kLayoutBytes));
  expect_evidence(Deletion{.purge_context = SnapIds{2}, .queued_seconds = 3, .is_abandoned = true},
                  join_bytes(13, 1, 1, 2, 3, 1));
  expect_evidence(TableSnapshot{.snapshot = {.id = 4, .inode = 5, .name = "s", .envelope = {3, 2}}},
                  join_bytes(14, 4, 5, 0, 0, 1, "s", 0, 0, 3, 2, 0));
}

TEST(EvidenceFormatTest, DataObjects) {
  expect_evidence(OwnBacktrace{.object_pool = 1,
                               .is_corrupt = true,
                               .parent = 3,
                               .name = "n",
                               .version = 4,
                               .depth = 5,
                               .inode_pool = 3,
                               .layout = kLayout,
                               .symlink_target = "t",
                               .has_high_ancestor_version = true},
                  join_bytes(4, 2, 1, 3, 1, "n", 4, 5, 1, 6, 1, kLayoutBytes, 1, 1, "t", 0, 1));
  expect_evidence(AncestorClaim{.parent = 2, .name = "n", .version = 3, .descendant = 4},
                  join_bytes(5, 2, 1, "n", 3, 4));
  expect_evidence(DataObject{.pool = 1,
                             .rados_namespace = "n",
                             .index = 3,
                             .stat = ObjectStat{.size = 4, .mtime_ns = 5, .truncate_sequence = 6},
                             .has_layout_xattr = true},
                  join_bytes(7, 2, 1, "n", 3, 1, 4, 5, 6, 1));
  expect_evidence(DataObject{.pool = 1, .index = 3, .scanned_stat = ScannedStat{4, 5, 6, 7, true}},
                  join_bytes(7, 2, 0, 3, 0, 0, 1, 4, 5, 6, 7, 1));
  expect_evidence(CloneBacktrace{.parent = 2,
                                 .name = "n",
                                 .range = {3, 4},
                                 .version = 5,
                                 .is_ancestor = true,
                                 .layout = kLayout,
                                 .symlink_target = "t"},
                  join_bytes(15, 2, 1, "n", 3, 4, 5, 1, 1, kLayoutBytes, 1, 1, "t"));
  expect_evidence(Whiteout{.pool = 1, .rados_namespace = "n"}, join_bytes(16, 2, 1, "n"));
}

TEST(EvidenceFormatTest, Journals) {
  expect_evidence(JournalPrimary{.parent = 2,
                                 .name = "n",
                                 .summary = kSummary,
                                 .is_dirty = true,
                                 .rank = 3,
                                 .journal_offset = 4,
                                 .encoded_dentry = "d",
                                 .is_creation = true},
                  join_bytes(1, 2, 1, "n", kSummaryBytes, 1, 3, 4, 1, "d", 0, 1));
  expect_evidence(JournalRemote{.parent = 2,
                                .name = "n",
                                .version = 3,
                                .file_type = 8,
                                .rank = 4,
                                .encoded_dentry = "d",
                                .first = 5},
                  join_bytes(3, 2, 1, "n", 3, 8, 4, 1, "d", 5));
  expect_evidence(JournalNull{.name = "n",
                              .version = 2,
                              .rank = 3,
                              .is_replacement = true,
                              .remote_inode = 4,
                              .dirfrag_mtime = {5, 6},
                              .first = 7},
                  join_bytes(10, 1, "n", 2, 3, 1, 4, 5, 6, 7));
  expect_evidence(JournalSnapshotDentry{.name = "n", .last = 2, .version = 3, .encoded_dentry = "d"},
                  join_bytes(11, 1, "n", 2, 3, 1, "d"));
  expect_evidence(JournalFnode{.frag = {2}, .fnode = kFnode, .is_authority_retained = true},
                  join_bytes(17, 2, kFnodeBytes, 1));
  expect_evidence(PeerRename{.rank = 2,
                             .journal_offset = 3,
                             .leader_rank = 4,
                             .source_parent = 5,
                             .source_name = "s",
                             .parent = 6,
                             .name = "n",
                             .version = 7,
                             .stamp = {9, 10},
                             .is_source_authority = true,
                             .remote_type = 8,
                             .destination_mtime = {11, 12}},
                  join_bytes(19, 2, 3, 4, 5, 1, "s", 6, 1, "n", 7, 9, 10, 1, 8, 0, 11, 12));
  expect_evidence(JournalVersions{.frag = {2}, .rank = 3, .epoch = 4, .first = 5, .last = 6},
                  join_bytes(20, 2, 3, 4, 5, 6));
  expect_evidence(JournalSnapshot{.id = 2}, join_bytes(21, 2));
}

TEST(EvidenceFormatTest, InheritedDentry) {
  expect_evidence(InheritedDentry{.kind = InheritedDentry::kCancelledPurge,
                                  .parent = 2,
                                  .name = "n",
                                  .version = 4,
                                  .source_version = 5,
                                  .encoded_dentry = "d",
                                  .job_number = 6,
                                  .has_lost_ownership = true},
                  join_bytes(18, 3, 2, 1, "n", 4, 5, 0, 1, "d", 6, 1));
}

}  // namespace
}  // namespace nsrebuild::evidence
