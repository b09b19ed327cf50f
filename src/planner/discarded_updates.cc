#include "planner/discarded_updates.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "planner/dirfrag_reader.h"
#include "rules/attributes.h"
#include "scan/journal_diagnosis.h"

namespace nsrebuild::planner {
namespace {

std::string format_ownership(const cephfs::Inode& inode) {
  return fmt::format("{}:{} {:04o}", inode.uid, inode.gid, inode.mode & ALLPERMS);
}

cephfs::XattrMap get_acls(cephfs::XattrMap xattrs) {
  std::erase_if(xattrs, [](const auto& xattr) { return !xattr.first.starts_with("system.posix_acl_"); });
  return xattrs;
}

}  // namespace

void DiscardedUpdateReporter::report_changed_access(const evidence::InodeEvidence& evidence,
                                                    rules::Resolution& resolution) {
  if (!evidence.journal_primary || evidence.stored_primaries.empty() || evidence.reuse ||
      resolution.is_unlinked_everywhere || rules::choose_attributes(evidence).stored != nullptr ||
      !may_have_discarded_entries(evidence.journal_primary->rank))
    return;
  const auto newest = absl::c_max_element(evidence.stored_primaries, [](const auto& left, const auto& right) {
    return left.summary.version < right.summary.version;
  });
  const cephfs::InodeStore stored =
      read_stored_primary(context_.get_store(), settings_.metadata_pool, evidence.inode, newest->address)
          .store;
  const cephfs::InodeStore journaled = cephfs::decode_dentry(evidence.journal_primary->encoded_dentry).store;
  const std::string stored_ownership = format_ownership(stored.inode);
  const std::string journaled_ownership = format_ownership(journaled.inode);
  const bool changes_acl = get_acls(stored.xattrs) != get_acls(journaled.xattrs);
  if (stored_ownership == journaled_ownership && !changes_acl) return;
  resolution.findings.push_back(
      {audit::Finding::kAttributesUncertain, fmt::format("{} -> {}{}", stored_ownership, journaled_ownership,
                                                         changes_acl ? " and another ACL" : "")});
}

bool DiscardedUpdateReporter::may_have_discarded_entries(cephfs::Rank rank) {
  if (!headerless_ranks_) {
    headerless_ranks_.emplace();
    for (const auto cursor = context_.open_cursor(scan::kJournalDiagnosesDataset, {}); cursor->is_valid();
         cursor->advance()) {
      if (deserialize<scan::JournalDiagnosis>(cursor->get_payload()).may_have_discarded_entries)
        headerless_ranks_->insert(cursor->get_key());
    }
  }
  return headerless_ranks_->contains(rank);
}

}  // namespace nsrebuild::planner
