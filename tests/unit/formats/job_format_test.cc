// The golden bytes of the records of job and plan format 3, which 4 extends, and of write log format 2.
#include "admin/former_clients.h"
#include "golden_bytes.h"
#include "job/job_parameters.h"
#include "job/recovery_job.h"
#include "job/state_pointer.h"
#include "lab/memory/memory_store.h"
#include "mount/transaction.h"
#include "plan/plan.h"
#include "publish/move_log.h"
#include "publish/selection.h"
#include "scan/diverged_journal.h"
#include "scan/manifest.h"
#include "scan/pool_state.h"

namespace nsrebuild {
namespace {

const store::ObjectId kObject{.pool = 3, .rados_namespace = "n", .name = "o"};
const std::string kObjectBytes = join_bytes(6, 1, "n", 1, "o");

TEST(JobFormatTest, Parameters) {
  const evidence::Settings settings{.metadata_pool = 4,
                                    .data_pools = {5},
                                    .ranks = {0, 1},
                                    .pool_snap_sequence = 11,
                                    .prefer_dentries = true,
                                    .infer_owners = false,
                                    .pool_snapshots = {.may_have_clones = true,
                                                       .removed = {{12, 13}},
                                                       .forgotten_removal_id = 14,
                                                       .removal_seconds = {15}},
                                    .filesystem_name = "g",
                                    .inactive_ranks = {2},
                                    .detached_pools = {{8, "d"}},
                                    .incomplete_journal_ranks = {3},
                                    .has_inline_data = false,
                                    .may_have_emptied_files = true,
                                    .max_file_size = 17};
  const std::string settings_bytes = join_bytes(8, 1, 10, 2, 0, 1, 11, 1, 0, 1, 1, 12, 13, 14, 1, 15, 1, "g",
                                                1, 2, 1, 16, 1, "d", 1, 3, 0, 1, 17);
  expect_golden_bytes(job::JobParameters{.filesystem_name = "f",
                                         .filesystem_id = 10,
                                         .last_failure_id = 21,
                                         .settings = settings,
                                         .scan_options = {.path = scan::ScanPath::kAgent},
                                         .format_version = 3,
                                         .mds_map_epoch = 22,
                                         .planner_revision = 2},
                      join_bytes(3, 1, "f", 20, 21, settings_bytes, 1, 22, 2));
}

TEST(JobFormatTest, ControlObject) {
  job::Control expected{
      .phase = job::Phase::kPublishing,
      .commit_bands = {{.min_depth = 2, .max_depth = 4, .shard_count = 3}},
      .mount = job::MountHolder{.lease_id = 9, .host = "h", .client_addresses = {"a"}, .renewal_count = 5},
      .has_client_writes = true,
      .is_audit_exported = true,
      .holds_evidence = true,
      .blocked_failure_id = 7,
      .has_reopened = true,
      .outside_write = "w",
      .is_recreated = true};
  const std::string fields =
      join_bytes(1, 1, 2, 4, 3, 1, 9, 1, "h", 1, 1, "a", 5, 1, 0, 1, 0, 1, 0, 7, 1, 0, 1, "w", 1);
  expect_golden_bytes(expected, fields);

  const std::string checksum = join_bytes(0xf5, 0xbe, 0x9d, 0xbe, 0xc0, 0xc5, 0xcf, 0xe1, 0x64);
  lab::MemoryStore store;
  store.write_object(
      {.object = {9, "job", "recovery_control"}, .set_omap = {{"control", fields + checksum}}});
  expected.checksum = deserialize<uint64_t>(checksum);
  EXPECT_EQ(serialize(job::ControlObject(store, {9, "job"}).read_control()), serialize(expected));
}

TEST(JobFormatTest, StatePointer) {
  expect_golden_bytes(job::JobSeries{.state_pool = 2, .filesystem_id = 3}, join_bytes(4, 6));
}

TEST(JobFormatTest, FormerClients) {
  const store::ClientInstance client{.global_id = 7, .address = "a", .entity_name = "e", .host = "h"};
  const std::string client_bytes = join_bytes(7, 1, "a", 1, "e", 1, "h");
  expect_golden_bytes(
      admin::FormerClients{
          .is_enforced = true, .blocklisted = {client}, .ambiguous = {client, client}, .manager_id = 8},
      join_bytes(1, 0, 1, client_bytes, 2, client_bytes, client_bytes, 8, 0));
}

TEST(JobFormatTest, ScanTotals) {
  expect_golden_bytes(scan::ScanTotals{.listed_object_count = 2,
                                       .object_counts = {{"c", 3}},
                                       .dentry_count = 4,
                                       .journal_entry_count = 5,
                                       .osd_decoded_object_count = 6},
                      join_bytes(2, 1, 1, "c", 3, 4, 5, 6));
}

TEST(JobFormatTest, PoolBaseline) {
  const scan::PoolState pool{.osd_map_epoch = 5,
                             .pgs = {{.version = 6, .primary_osd = 4, .primary_peering_epoch = 7}}};
  expect_golden_bytes(scan::PoolBaseline{.states = {{2, pool}}, .manifest_dataset = "m"},
                      join_bytes(1, 4, 5, 1, 6, 8, 7, 1, "m"));
}

TEST(JobFormatTest, Manifest) {
  const std::string bytes = join_bytes(0xac, 0x02, 2, 7, 0, 1, "n", 1, "o", 8);
  std::string manifest;
  scan::append_to_manifest(manifest, "", cephfs::ObjectId{300, 2}, 7);
  scan::append_to_manifest(manifest, "n", "o", 8);
  EXPECT_EQ(manifest, bytes);

  const std::vector<scan::ManifestEntry> entries = scan::decode_manifest(3, bytes);
  ASSERT_EQ(entries.size(), 2U);
  EXPECT_EQ(entries[0].object, (store::ObjectId{3, "", "12c.00000002"}));
  EXPECT_EQ(entries[0].version, 7U);
  EXPECT_EQ(entries[1].object, kObject);
  EXPECT_EQ(entries[1].version, 8U);
  EXPECT_EQ(scan::get_manifest_key(3, 4), 0x3'0000'0004U);
}

TEST(JobFormatTest, DivergedEntries) {
  expect_golden_bytes(scan::ContiguousEntries{.end_position = 2, .last_stamp = {3, 4}}, join_bytes(2, 3, 4));
}

TEST(JobFormatTest, WriteIntent) {
  expect_golden_bytes(publish::Subtree{.path = "/a/b", .top_ancestor_path = "/a"},
                      join_bytes(4, "/a/b", 2, "/a"));
}

TEST(JobFormatTest, Move) {
  expect_golden_bytes(
      publish::Move{.source = publish::DentryPosition{.directory = 2, .frag = {3}, .omap_key = "s"},
                    .source_version = 4,
                    .target = {5, {6}, "t"},
                    .planned_dentry = "d",
                    .lacks_backtrace = true,
                    .prior_target_header = "h",
                    .tied_sources = {{7, {8}, "u"}}},
      join_bytes(1, 2, 3, 1, "s", 4, 5, 6, 1, "t", 1, "d", 1, 1, 1, "h", 1, 7, 8, 1, "u"));
}

TEST(PlanFormatTest, Summary) {
  const plan::ProjectSummary project{.name = "p",
                                     .finding_counts = {{audit::Finding::kMoved, 14}},
                                     .possible_symlink_count = 15,
                                     .missing_entry_count = 16};
  const evidence::JournalReport journal{
      .rank = 17, .is_purge_queue = true, .entry_count = 18, .lost_ranges = {{19, 20}}};
  const plan::LossSummary loss{.total = {.count = 4, .bytes = 5},
                               .directories = {{.path = "d", .amount = {6, 7}}}};
  expect_golden_bytes(plan::PlanSummary{.format_version = 3,
                                        .object_change_count = 8,
                                        .planned_directory_count = 9,
                                        .file_count = 10,
                                        .directory_count = 11,
                                        .finding_counts = {{audit::Finding::kTruncateScheduled, 13}},
                                        .projects = {project},
                                        .journals = {journal},
                                        .free_inodes = {{21, {{.start = 22, .length = 23}}}},
                                        .mount_inodes = {24, 25},
                                        .last_snap_id = 26,
                                        .released_snap_ids = {27},
                                        .losses = {{plan::LossKind::kUncertainEntries, loss}},
                                        .mount_first_snap_id = 28},
                      join_bytes(3, 1, 5, 4, 5, 1, 1, "d", 6, 7, 8, 9, 10, 11, 1, 66, 13,  //
                                 1, 1, "p", 1, 1, 14, 15, 16,                              //
                                 1, 17, 1, 0, 18, 1, 19, 20,                               //
                                 1, 21, 1, 22, 23, 24, 25, 26, 1, 27, 28));
}

// Release 0.4.0 reads versions 1 to 3, and takes the fields that were appended since for corruption.
TEST(PlanFormatTest, ReleaseOfFormat3RefusesCurrentJobsAndPlans) {
  EXPECT_THROW(job::read_format_version(serialize(job::JobParameters{}), 3, "job"), Error);
  EXPECT_THROW(job::read_format_version(serialize(plan::PlanSummary{}), 3, "plan"), Error);
}

TEST(PlanFormatTest, ObjectChangeWithUndoImages) {
  expect_golden_bytes(plan::ObjectChange{.inode = 2,
                                         .index = 3,
                                         .object = kObject,
                                         .part_index = 4,
                                         .directory = 5,
                                         .prior_version = 6,
                                         .prior_mtime_ns = 7,
                                         .removes_object = true,
                                         .data = plan::ValueChange{.prior = "a", .planned = "b"},
                                         .omap = {{"k", {.planned = "v"}}},
                                         .xattrs = {{"x", {.prior = "y"}}}},
                      join_bytes(2, 3, kObjectBytes, 4, 5, 1, 6, 7, 1, 1, 1, 1, "a", 1, 1, "b", 0,  //
                                 1, 1, "k", 0, 1, 1, "v", 1, 1, "x", 1, 1, "y", 0));
}

TEST(PlanFormatTest, PlannedDirectory) {
  expect_golden_bytes(plan::PlannedDirectory{.inode = 4,
                                             .path = "/a/b",
                                             .ancestors = {5, 1},
                                             .is_rebuilt_or_moved = true,
                                             .frag_tree = {.splits = {{cephfs::Frag{0}, 3}}}},
                      join_bytes(4, 4, "/a/b", 2, 5, 1, 1, 1, 0, 6));
}

TEST(PlanFormatTest, Snapshot) {
  expect_golden_bytes(cephfs::SnapInfo{.id = 4,
                                       .inode = 5,
                                       .stamp = {.seconds = 6, .nanoseconds = 7},
                                       .name = "s",
                                       .metadata = {{"k", "v"}},
                                       .alternate_name = "a",
                                       .envelope = {3, 2}},
                      join_bytes(4, 5, 6, 7, 1, "s", 1, 1, "k", 1, "v", 1, "a", 3, 2, 0));
}

TEST(PlanFormatTest, AuditRecord) {
  const evidence::Claim claim{
      .parent = 5, .name = "c", .version = 6, .source = evidence::Source::kOwnBacktrace, .source_object = 9};
  const std::string claim_bytes = join_bytes(5, 1, "c", 6, 2, 9);
  expect_golden_bytes(
      rules::AuditRecord{.finding = audit::Finding::kNameCollision,
                         .inode = 3,
                         .file_type = 8,
                         .size = 4,
                         .path = "/p",
                         .previous_path = "/q",
                         .claims = {claim},
                         .winner = claim,
                         .rule = evidence::Rule::kLatestChange,
                         .other_inode = 11,
                         .detail = "d",
                         .likely_ownership = evidence::Ownership{.uid = 12, .gid = 13, .permissions = 14},
                         .lost_bytes = 15},
      join_bytes(7, 3, 8, 4, 2, "/p", 2, "/q", 1, claim_bytes, 1, claim_bytes, 10, 11, 1, "d", 1, 12, 13, 14,
                 15));
}

TEST(WriteLogFormatTest, Transaction) {
  const mount::WriteStep step{.object = kObject,
                              .require_absent = true,
                              .require_version = 2,
                              .replace_data = "d",
                              .set_xattrs = {{"x", "y"}},
                              .omap_header = "h",
                              .remove_omap_keys = {"r"},
                              .set_omap = {{"k", "v"}}};
  const std::string step_bytes = join_bytes(kObjectBytes, 1, 1, 2, 1, 1, "d", 1, 1, "x", 1, "y", 1, 1, "h", 1,
                                            1, "r", 1, 1, "k", 1, "v");
  const mount::Truncation truncation{
      .inode = 3,
      .layout = {.stripe_unit = 4, .stripe_count = 5, .object_size = 6, .pool = 7, .pool_namespace = "n"},
      .old_size = 9,
      .new_size = 8};
  expect_golden_bytes(
      mount::TransactionRecord{.steps = {step},
                               .truncation = truncation,
                               .modified_directories = {10},
                               .prior_entries = {{kObject, {{"k", "p"}}}}},
      join_bytes(1, step_bytes, 1, 3, 4, 5, 6, 14, 1, "n", 9, 8, 1, 10, 1, kObjectBytes, 1, 1, "k", 1, "p"));
}

}  // namespace
}  // namespace nsrebuild
