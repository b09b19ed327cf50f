#include "planner/deleted_directories.h"

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_set.h>

namespace nsrebuild::planner {
namespace {

constexpr size_t kDirectoriesPerLookup = 1024;
constexpr uint64_t kAncestryBytes = 16 << 20;

// Whether `directory` or an ancestor is deleted. Their rows must be loaded, and may form a cycle.
bool is_in_deleted_subtree(const Ancestry& ancestry, InodeNumber directory) {
  return absl::c_any_of(ancestry.list_chain(directory), [](const Ancestor& ancestor) {
    return ancestor.row != nullptr && ancestor.row->is_deleted;
  });
}

}  // namespace

bool has_incomplete_directory(engine::DatasetReader& reader) {
  Ancestry ancestry(reader, kAncestryBytes);
  for (const auto cursor = reader.open_cursor(kIncompleteDirectoriesDataset, {}); cursor->is_valid();) {
    std::vector<uint64_t> keys;
    for (; cursor->is_valid() && keys.size() < kDirectoriesPerLookup; cursor->advance())
      keys.push_back(cursor->get_key());
    ancestry.load_ancestors(keys);
    const auto is_deleted = [&](uint64_t key) { return is_in_deleted_subtree(ancestry, get_key_inode(key)); };
    if (!absl::c_all_of(keys, is_deleted)) return true;
  }
  return false;
}

void StaleLinkFinder::cancel_stale_links(const rules::Resolution& resolution,
                                         std::vector<rules::LinkDecision>& decisions) {
  if (!settings_.incomplete_journal_ranks.empty()) return;
  std::vector<const evidence::Claim*> claims;
  std::vector<uint64_t> parent_keys;
  for (const rules::RemoteLink& link : resolution.remote_links) {
    if (rules::count_stored_links(resolution, link.claim, false) > 0) continue;
    claims.push_back(&link.claim);
    parent_keys.push_back(get_inode_key(link.claim.parent));
  }
  if (claims.empty()) return;
  if (!ancestry_) ancestry_.emplace(context_, context_.get_memory_budget() / 8);
  ancestry_->load_ancestors(parent_keys);
  absl::flat_hash_set<std::pair<InodeNumber, std::string>> decided_links;
  for (const rules::LinkDecision& decision : decisions) {
    if (decision.is_remote) decided_links.emplace(decision.parent, decision.name);
  }
  for (const evidence::Claim* claim : claims) {
    if (!decided_links.contains({claim->parent, claim->name}) &&
        is_in_deleted_subtree(*ancestry_, claim->parent)) {
      decisions.push_back(
          {rules::LinkDecision::kSuperseded, Finding::kUnlinked, true, claim->parent, claim->name});
    }
  }
}

}  // namespace nsrebuild::planner
