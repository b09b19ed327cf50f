#include "planner/superseded_links.h"

#include <absl/container/flat_hash_set.h>

#include "evidence/plain_file.h"
#include "rules/attributes.h"
#include "rules/fragments.h"
#include "rules/resolve.h"

namespace nsrebuild::planner {
namespace {

constexpr size_t kMaxCachedDirectories = 256;

}  // namespace

bool SupersededLinkFinder::is_superseded(const evidence::OwnBacktrace& backtrace) {
  evidence::Claim link{backtrace.parent, backtrace.name, backtrace.version};
  for (absl::flat_hash_set<cephfs::InodeNumber> visited; visited.insert(link.parent).second;) {
    const rules::Resolution& parent = resolve_directory(link.parent);
    if (!parent.is_directory()) return false;
    if (parent.is_unlinked_everywhere || parent.lost_reason == audit::Finding::kDeleted) return true;
    if (parent.summary || parent.has_objects || !parent.location) {
      const evidence::FragmentSummary* fragment =
          rules::find_fragment(parent.directory, rules::find_name_leaf(parent.directory, link.name));
      return fragment != nullptr && fragment->fnode && fragment->fnode->version >= link.version &&
             !parent.snapshots.has_lost_entries;
    }
    // Only backtraces know the directory. Its own link shows whether it is purged, lost or rolled back.
    link = *parent.location;
  }
  return false;
}

const rules::Resolution& SupersededLinkFinder::resolve_directory(cephfs::InodeNumber inode) {
  if (const auto found = directories_.find(inode); found != directories_.end()) return found->second;
  if (directories_.size() == kMaxCachedDirectories) directories_.clear();
  evidence::InodeEvidence evidence{.inode = inode};
  const uint64_t key = evidence::get_inode_key(inode);
  for (const auto cursor = reader_.open_cursor(evidence::kEvidenceDataset, {key, key}); cursor->is_valid();
       cursor->advance()) {
    evidence::expand_payload(inode, cursor->get_payload(), [&](evidence::Evidence&& record) {
      if (!std::holds_alternative<evidence::DataObject>(record)) evidence.add_record(std::move(record));
    });
  }
  evidence.discard_earlier_deletion();
  const evidence::InodeSummary* summary = rules::choose_attributes(evidence).summary;
  const bool is_directory = summary != nullptr ? summary->directory.has_value() : evidence.is_parent;
  return directories_[inode] = is_directory ? rules::resolve_inode(evidence, settings_) : rules::Resolution{};
}

}  // namespace nsrebuild::planner
