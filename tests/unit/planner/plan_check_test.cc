#include "finding_fixture.h"
#include "planner/records.h"

namespace nsrebuild::testing {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

// The journal has `mkdir /c/new`, `ln /a/file /c/new/link` and `rm /a/file`. Its lost tail moved the new
// directory away, and /c was stored without it.
TEST_F(FindingTest, JournaledHardLinkKeepsItsSupersededDirectory) {
  const InodeNumber directory = fs.allocate_inode();
  cephfs::MetaBlob metablob;
  metablob.add_lump({directory_c})
      .full_bits.emplace_back(make_full_bit(kRoot, "c", "new", 200))
      .store.inode.number = directory;
  metablob.add_lump({directory})
      .remote_bits.push_back({.name = "link", .version = 201, .inode = file, .dentry_type = DT_REG});
  metablob.add_lump({directory_a}).null_bits.push_back({.name = "file", .version = 202});
  metablob.add_lump({kStray}).full_bits.push_back(
      make_full_bit(directory_a, "file", cephfs::format_stray_dentry_name(file), 202));
  fs.write_journal(metablob);
  fs.write_object({.object = get_dirfrag(directory_c), .omap_header = cephfs::encode_fnode({300})});
  recover_and_verify();
  const std::string path = format_lost_path("unlinked", directory, "new") + "/link";
  ASSERT_EQ(find_inode(path), file);
  EXPECT_EQ(get_inode(path).uid, 1001);
}

// A defect of the planner is an extra record, which a task of one stage emits.
class PlanCheckTest : public FindingTest {
 protected:
  void expect_rejection(const std::string& stage,
                        const std::function<void(engine::TaskContext&)>& emit_defect,
                        const std::string& problem) {
    fs.write_backtrace(kDataPool, file, {{directory_c, "renamed", 101}, {kRoot, "c", 100}});
    const auto damaged_pool = fs.get_store().dump_pool(kMetadataPool);
    const job::RecoveryJob job = fs.start_job();
    engine::Program program = recovery::make_program(job);
    engine::TaskFunction& function = program.functions.at(stage);
    function = [&, original = function](engine::TaskContext& context) {
      if (context.get_range().first == 0) emit_defect(context);
      original(context);
    };
    EXPECT_THAT([&] { job.get_engine_job().run_request(program, "repair", {}); },
                ThrowsMessage<Error>(AllOf(HasSubstr(fmt::format("inode {:#x}", file)), HasSubstr(problem))));
    EXPECT_FALSE(job.read_plan_summary());
    EXPECT_TRUE(fs.get_store().dump_pool(kMetadataPool) == damaged_pool);
  }

  static auto make_extra_change(InodeNumber directory, const planner::EntryChange& change) {
    return [=](engine::TaskContext& context) {
      context.get_output(planner::kEntryChangesDataset)
          .append_record(evidence::get_inode_key(directory), change);
    };
  }

  const rules::PutPrimary second_primary{.name = "second",
                                         .inode = file,
                                         .file_type = DT_REG,
                                         .source = {evidence::DentryAddress{directory_a, {}, "file"}},
                                         .version = 200};
};

TEST_F(PlanCheckTest, RejectsASecondPrimaryDentry) {
  expect_rejection("place-inodes", make_extra_change(directory_b, second_primary), "+1 primary");
}

TEST_F(PlanCheckTest, RejectsAnInsertionIntoAnUnreachableDirectory) {
  expect_rejection("place-inodes", make_extra_change(fs.allocate_inode(), second_primary), "not reachable");
}

TEST_F(PlanCheckTest, RejectsAnInsertionThatAnotherOverwrites) {
  const rules::PutRemote link{
      .name = "renamed",
      .inode = file,
      .file_type = DT_REG,
      .source = {.encoded_dentry = cephfs::encode_dentry(cephfs::make_remote_dentry(file, DT_REG))}};
  expect_rejection("place-inodes", make_extra_change(directory_c, link), "-1 primary and +1 remote");
}

}  // namespace
}  // namespace nsrebuild::testing
