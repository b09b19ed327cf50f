// Plants defects in the planner's stages, and expects the checks in src/check to correct their results.
#include <cstdlib>

#include "planner/correction_policy.h"
#include "planner/records.h"
#include "snapshot_fixture.h"

namespace nsrebuild::testing {
namespace {

using planner::kRejectCorrectionsVariable;
using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::ThrowsMessage;

// Every other recovery of this program fails if it needs a correction.
[[maybe_unused]] const int kSetenvResult = setenv(kRejectCorrectionsVariable, "1", 1);

class PlanCorrectionTest : public SnapshotFixture {
 protected:
  // Receives the stage's own function.
  using Defect = std::function<void(engine::TaskContext&, const engine::TaskFunction&)>;

  void TearDown() override { setenv(kRejectCorrectionsVariable, "1", 1); }

  static Defect add_changes(InodeNumber directory, const std::vector<planner::EntryChange>& changes) {
    return [=](engine::TaskContext& context, const engine::TaskFunction& original) {
      for (const planner::EntryChange& change : changes) {
        if (context.get_range().first == 0)
          context.get_output(planner::kEntryChangesDataset)
              .append_record(evidence::get_inode_key(directory), change);
      }
      original(context);
    };
  }

  void run_defective_job(const std::string& stage, const Defect& defect) {
    const job::RecoveryJob job = fs.start_job();
    engine::Program program = recovery::make_program(job);
    engine::TaskFunction& function = program.functions.at(stage);
    function = [&, original = function](engine::TaskContext& context) { defect(context, original); };
    job.get_engine_job().run_request(program, "repair", {});
    job.get_control_object().advance_phase(job::Phase::kRepaired, job::Phase::kFinished);
    outcome = {job.read_plan_summary().value()};
    const auto datasets = job.get_engine_job().open_datasets();
    for (auto cursor = datasets->open_cursor(rules::kAuditDataset, {}); cursor->is_valid(); cursor->advance())
      outcome.audit_log.push_back(cursor->get_record());
  }

  // Expects a rejection as in the other tests. Then recovers as an operator does, and expects a usable tree.
  void recover_with_defect(const std::string& stage, const Defect& defect) {
    EXPECT_THAT([&] { run_defective_job(stage, defect); }, ThrowsMessage<Error>(HasSubstr("plan-corrected")));
    unsetenv(kRejectCorrectionsVariable);
    run_defective_job(stage, defect);
    setenv(kRejectCorrectionsVariable, "1", 1);
    tree = fs.read_tree();
    for (const verify::Violation& violation : fs.verify_tree().violations)
      ADD_FAILURE() << violation.code << ": " << violation.detail;
    EXPECT_EQ(fs.recover().summary.object_change_count, 0);
  }

  std::string get_corrected_path(InodeNumber inode) const {
    return outcome.get_record(inode, Finding::kPlanCorrected).path;
  }
};

// /a has snapshot 2, and /c/private is in none.
class SnapshotCorrectionTest : public PlanCorrectionTest {
 protected:
  void SetUp() override {
    PlanCorrectionTest::SetUp();
    create_snapshot("a");
  }

  static rules::PutSnapshotDentry make_snapshot_entry(const std::string& name, const cephfs::Dentry& dentry) {
    return {.name = name, .last = 2, .encoded_dentry = cephfs::encode_dentry(dentry)};
  }

  std::optional<cephfs::Dentry> find_snapshot_dentry(InodeNumber parent, const std::string& name) {
    for (const auto& [key, value] : fs.read_object(get_dirfrag(parent)).omap) {
      if (key == cephfs::format_dentry_key(name, 2)) return cephfs::decode_dentry(value);
    }
    return std::nullopt;
  }

  // Rewrites the head dentry with another `first`, and makes no copy.
  Defect change_first(InodeNumber parent, const std::string& name, cephfs::SnapId first) {
    const cephfs::Dentry dentry = fs.read_dentry(parent, name);
    const evidence::Usage usage = evidence::get_dentry_usage(dentry);
    const cephfs::Inode& inode = dentry.store.inode;
    return add_changes(parent, {rules::RemoveEntry{{}, cephfs::format_dentry_key(name), usage},
                                rules::PutPrimary{.name = name,
                                                  .inode = inode.number,
                                                  .file_type = DT_REG,
                                                  .usage = usage,
                                                  .source = {evidence::DentryAddress{parent, {}, name}},
                                                  .version = inode.version + 1,
                                                  .file = rules::FileState{{kDataPool}, inode.size},
                                                  .snapshots = rules::SnapshotEdit{.first = first}}});
  }

  void expect_incomplete_snapshot() {
    EXPECT_EQ(outcome.get_record(directory_a, Finding::kSnapshotIncomplete).path, "/a/.snap/backup");
  }

  static void expect_root_only(const cephfs::Inode& inode) {
    EXPECT_EQ(inode.uid, 0);
    EXPECT_EQ(inode.gid, 0);
    EXPECT_EQ(inode.mode, S_IFREG | 0600);
  }

  const InodeNumber private_file = fs.add_file(directory_c, "private");
};

TEST_F(SnapshotCorrectionTest, InferredSnapshotDentryBecomesRootOnly) {
  cephfs::Dentry dentry = fs.read_dentry(directory_c, "private");
  dentry.store.xattrs["system.posix_acl_access"] = "acl";
  recover_with_defect("place-inodes", add_changes(directory_b, {make_snapshot_entry("guess", dentry)}));
  const cephfs::InodeStore store = find_snapshot_dentry(directory_b, "guess").value().store;
  expect_root_only(store.inode);
  EXPECT_TRUE(store.xattrs.empty());
  EXPECT_EQ(get_inode("/c/private").uid, 1001);
  EXPECT_EQ(get_corrected_path(private_file), "/a/b/guess");
  expect_incomplete_snapshot();
}

TEST_F(SnapshotCorrectionTest, InferredRemoteDentryIsOmitted) {
  const cephfs::Dentry link = cephfs::make_remote_dentry(private_file, DT_REG);
  recover_with_defect("place-inodes", add_changes(directory_b, {make_snapshot_entry("guess", link)}));
  EXPECT_FALSE(find_snapshot_dentry(directory_b, "guess"));
  EXPECT_EQ(get_corrected_path(private_file), "/a/b/guess");
  expect_incomplete_snapshot();
}

TEST_F(SnapshotCorrectionTest, HeadDentryThatEntersASnapshotIsRootOnlyThere) {
  fs.edit_dentry(directory_b, "nested", [](cephfs::Dentry& dentry) { dentry.first = 3; });
  recover_with_defect("place-inodes", change_first(directory_b, "nested", 2));
  expect_root_only(tree.at("/a/b/nested").store.old_inodes.at(2).inode);
  EXPECT_EQ(get_inode("/a/b/nested").uid, 1001);
  EXPECT_EQ(get_corrected_path(nested), "/a/b/nested");
}

// The journal shows that the file had left the name before the snapshot.
TEST_F(SnapshotCorrectionTest, UnlinkedJournaledDentryRecordsNoLaterSnapshot) {
  cephfs::MetaBlob metablob;
  cephfs::Dirlump& lump = metablob.add_lump({directory_b});
  lump.full_bits.push_back(make_full_bit(directory_c, "private", "former", 50));
  lump.null_bits.push_back({.name = "former", .first = 2, .version = 51});
  write_complete_journal(metablob);
  const cephfs::Dentry dentry = fs.read_dentry(directory_c, "private");
  recover_with_defect("place-inodes", add_changes(directory_b, {make_snapshot_entry("former", dentry)}));
  expect_root_only(find_snapshot_dentry(directory_b, "former").value().store.inode);
}

TEST_F(SnapshotCorrectionTest, DentryThatNoSnapshotShowsNeedsNoCorrection) {
  const cephfs::Dentry dentry = fs.read_dentry(directory_b, "nested");
  run_defective_job("place-inodes", add_changes(directory_c, {make_snapshot_entry("guess", dentry)}));
  EXPECT_EQ(find_snapshot_dentry(directory_c, "guess").value().store.inode.uid, 1001);
}

TEST_F(SnapshotCorrectionTest, HeadDentryThatLeavesASnapshotIsReported) {
  recover_with_defect("place-inodes", change_first(directory_b, "nested", 3));
  EXPECT_EQ(get_corrected_path(nested), "/a/b/nested");
  expect_incomplete_snapshot();
}

TEST_F(SnapshotCorrectionTest, RemovedSnapshotDentryIsReported) {
  const cephfs::Dentry dentry = fs.read_dentry(directory_c, "private");
  const std::string omap_key = cephfs::format_dentry_key("former", 2);
  fs.edit_dentry(directory_c, "private", [](cephfs::Dentry& head) { head.first = 3; });
  fs.write_object(
      {.object = get_dirfrag(directory_b), .set_omap = {{omap_key, cephfs::encode_dentry(dentry)}}});
  recover_with_defect("place-inodes", add_changes(directory_b, {rules::RemoveEntry{{}, omap_key}}));
  EXPECT_EQ(get_corrected_path(private_file), "/a/b/former");
  expect_incomplete_snapshot();
}

// The journal is lost, and /a/file has no object. The defect is that the stage which finds that does nothing.
class PurgeCorrectionTest : public PlanCorrectionTest {
 protected:
  void SetUp() override {
    PlanCorrectionTest::SetUp();
    // Otherwise the absent object could be that of a lost PG.
    for (int index = 0; index < 300; ++index) fs.add_file(directory_b, std::to_string(index));
    fs.recover();
    fs.write_object({.object = get_data_object(file), .remove = true});
    fs.write_log(cephfs::get_journal_inode(0), {"not an event"});
  }

  void recover_without_rule() {
    recover_with_defect("check-objects", [](engine::TaskContext&, const engine::TaskFunction&) {});
  }
};

TEST_F(PurgeCorrectionTest, PurgedFileGoesToLostFound) {
  recover_without_rule();
  EXPECT_EQ(find_inode("/a/file"), 0);
  const cephfs::Inode& inode = get_inode(format_lost_path("deleted", file, "file"));
  EXPECT_EQ(inode.uid, 1001);
  EXPECT_EQ(inode.size, 7);
  EXPECT_EQ(outcome.get_record(file, Finding::kPlanCorrected).previous_path, "/a/file");
}

TEST_F(PurgeCorrectionTest, PurgedFileLosesItsHardLinks) {
  fs.add_link(directory_c, "link", file);
  recover_without_rule();
  EXPECT_EQ(find_inode("/a/file"), 0);
  EXPECT_EQ(find_inode("/c/link"), 0);
  EXPECT_THAT(outcome.list_codes(file), Contains("link-removed"));
}

TEST_F(PurgeCorrectionTest, DisplacedFileKeepsItsName) {
  cephfs::MetaBlob metablob;
  metablob.add_lump({directory_b}).full_bits.push_back(make_full_bit(directory_a, "file", "nested", 900));
  fs.write_journal(metablob);
  recover_without_rule();
  EXPECT_EQ(find_inode("/a/b/nested"), nested);
  EXPECT_EQ(find_inode(format_lost_path("deleted", file, "nested")), file);
  EXPECT_EQ(get_corrected_path(nested), "/a/b/nested");
  EXPECT_THAT(outcome.list_codes(nested), Not(Contains("name-collision")));
}

}  // namespace
}  // namespace nsrebuild::testing
