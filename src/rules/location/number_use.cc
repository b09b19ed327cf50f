#include "rules/location/number_use.h"

#include <absl/algorithm/container.h>

namespace nsrebuild::rules {

bool is_allocated(const InodeEvidence& evidence, const Resolution& resolution, const Settings& settings) {
  return resolution.presence != Presence::kAbsent &&
         (absl::c_binary_search(settings.ranks, cephfs::get_inode_rank(evidence.inode)) ||
          resolution.summary || !evidence.fragments.empty() ||
          absl::c_any_of(evidence.backtraces, [&](const evidence::OwnBacktrace& backtrace) {
            return backtrace.object_pool == settings.data_pools.front();
          }));
}

bool has_unconfirmed_backtrace(const InodeEvidence& evidence, const Resolution& resolution) {
  const BacktraceState& backtrace = resolution.backtrace;
  if (resolution.file_type != DT_REG || !resolution.summary || resolution.file.size == 0 ||
      resolution.lost_reason ||
      (!cephfs::is_regular_inode(backtrace.parent) && backtrace.parent != cephfs::kRootInode) ||
      evidence.reuse || evidence.has_pending_backtrace || !evidence.peer_renames.empty()) {
    return false;
  }
  const auto is_in_parent = [&](const auto& record) { return record.parent == backtrace.parent; };
  return absl::c_none_of(resolution.claims,
                         [&](const Claim& claim) {
                           return claim.source <= evidence::Source::kDentry && is_in_parent(claim);
                         }) &&
         absl::c_none_of(resolution.stored_links,
                         [&](const StoredLink& link) { return is_in_parent(link.address); }) &&
         absl::c_none_of(evidence.snapshot_references, is_in_parent);
}

}  // namespace nsrebuild::rules
