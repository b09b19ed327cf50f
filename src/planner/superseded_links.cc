#include "planner/superseded_links.h"

#include <absl/container/flat_hash_set.h>

#include "merge/attributes.h"
#include "merge/fragments.h"
#include "merge/plain_file.h"
#include "merge/resolve.h"

namespace nsrebuild::planner {
namespace {

constexpr size_t kMaxCachedDirectories = 256;

}  // namespace

bool SupersededLinkFinder::is_superseded(const merge::OwnBacktrace& backtrace) {
  merge::Claim link{backtrace.parent, backtrace.name, backtrace.version};
  for (absl::flat_hash_set<cephfs::InodeNumber> visited; visited.insert(link.parent).second;) {
    const merge::Resolution& parent = resolve_directory(link.parent);
    if (!parent.is_directory()) return false;
    if (parent.is_unlinked_everywhere || parent.lost_reason == audit::Finding::kDeleted) return true;
    if (parent.summary || parent.has_objects || !parent.location) {
      const merge::FragmentSummary* fragment =
          merge::find_fragment(parent.directory, merge::find_name_leaf(parent.directory, link.name));
      return fragment != nullptr && fragment->fnode && fragment->fnode->version >= link.version &&
             !parent.snapshots.has_lost_entries;
    }
    // Only backtraces know the directory. Its own link shows whether it is purged, lost or rolled back.
    link = *parent.location;
  }
  return false;
}

const merge::Resolution& SupersededLinkFinder::resolve_directory(cephfs::InodeNumber inode) {
  if (const auto found = directories_.find(inode); found != directories_.end()) return found->second;
  if (directories_.size() == kMaxCachedDirectories) directories_.clear();
  merge::InodeEvidence evidence{.inode = inode};
  const uint64_t key = merge::get_inode_key(inode);
  for (const auto cursor = reader_.open_cursor(merge::kEvidenceDataset, {key, key}); cursor->is_valid();
       cursor->advance()) {
    merge::expand_payload(inode, cursor->get_payload(), [&](merge::Evidence&& record) {
      if (!std::holds_alternative<merge::DataObject>(record)) evidence.add_record(std::move(record));
    });
  }
  evidence.discard_earlier_deletion();
  const merge::InodeSummary* summary = merge::choose_attributes(evidence).summary;
  const bool is_directory = summary != nullptr ? summary->directory.has_value() : evidence.is_parent;
  return directories_[inode] = is_directory ? merge::resolve_inode(evidence, settings_) : merge::Resolution{};
}

}  // namespace nsrebuild::planner
