// The fixture of the tests that damage a small filesystem in one way each.
#pragma once

#include <dirent.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "small_filesystem.h"

namespace nsrebuild::testing {

using audit::Finding;
using Codes = std::set<std::string>;

// Starts with the healthy tree /a/b/nested, /a/file and /c.
class FindingTest : public ::testing::Test {
 protected:
  void SetUp() override { fs.recover(); }

  // Recovers, and checks what must hold after every recovery: P1, P2, and that a second one changes nothing.
  void recover_and_verify(const recovery::JobOptions& options = {}) {
    outcome = fs.recover(options);
    tree = fs.read_tree();
    const verify::Report report = fs.verify_tree();
    for (const verify::Violation& violation : report.violations) {
      ADD_FAILURE() << violation.code << ": " << violation.detail;
    }
    const RecoveryOutcome second = fs.recover(options);
    EXPECT_EQ(second.summary.object_change_count, 0);
    for (const rules::AuditRecord& record : second.audit_log) {
      // These findings leave a loss marker.
      const Codes codes = outcome.list_codes(record.inode);
      if (record.finding == Finding::kDataUncertain &&
          (codes.contains("data-uncertain") || codes.contains("deleted")))
        continue;
      // No MDS has run, so a truncation is still unfinished.
      EXPECT_THAT(record.finding, ::testing::AnyOf(Finding::kDataUnreferenced, Finding::kTruncateInterrupted))
          << audit::get_finding_info(record.finding).code << " " << record.path;
    }
    EXPECT_EQ(fs.verify_tree().digest, report.digest);
  }

  // The journal of write_journal starts with a reset, which may have discarded entries. This one does not.
  void write_complete_journal(const cephfs::MetaBlob& metablob = {}) {
    fs.write_log(cephfs::get_journal_inode(0),
                 {cephfs::encode_journal_event({cephfs::UpdateEvent{.metablob = metablob}})});
  }

  InodeNumber find_inode(const std::string& path) const {
    return tree.contains(path) ? tree.at(path).get_inode_number() : 0;
  }
  const cephfs::Inode& get_inode(const std::string& path) const { return tree.at(path).store.inode; }

  static std::string format_lost_path(std::string_view reason, InodeNumber inode, std::string_view name) {
    return fmt::format("/lost+found/{}/*/{:x}{}{}", reason, inode, name.empty() ? "" : ".", name);
  }

  // Returns the stored dentry as a dirty journal entry with `new_name` and `version`.
  cephfs::FullBit make_full_bit(InodeNumber parent, const std::string& name, const std::string& new_name,
                                uint64_t version) {
    cephfs::FullBit bit{.name = new_name, .version = version, .store = fs.read_dentry(parent, name).store};
    bit.store.inode.version = version;
    return bit;
  }

  static constexpr InodeNumber kRoot = cephfs::kRootInode;
  static constexpr InodeNumber kStray = cephfs::get_stray_inode(0, 3);

  SmallFilesystem fs;
  const InodeNumber directory_a = fs.add_directory(kRoot, "a");
  const InodeNumber directory_b = fs.add_directory(directory_a, "b");
  const InodeNumber directory_c = fs.add_directory(kRoot, "c");
  const InodeNumber file = fs.add_file(directory_a, "file");
  const InodeNumber nested = fs.add_file(directory_b, "nested");
  RecoveryOutcome outcome;
  std::map<std::string, cephfs::Dentry> tree;
};

}  // namespace nsrebuild::testing
