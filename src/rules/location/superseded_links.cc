#include "rules/location/superseded_links.h"

#include <absl/container/flat_hash_set.h>

#include "rules/attributes.h"
#include "rules/fragments.h"
#include "rules/location/committed_versions.h"
#include "rules/resolve.h"

namespace nsrebuild::rules {

Resolution resolve_if_directory(InodeEvidence evidence, const Settings& settings) {
  evidence.discard_earlier_deletion();
  const InodeSummary* summary = choose_attributes(evidence).summary;
  const bool is_directory = summary != nullptr ? summary->directory.has_value() : evidence.is_parent;
  return is_directory ? resolve_inode(evidence, settings) : Resolution{};
}

bool is_deleted_directory(const Resolution& resolution) {
  return resolution.is_directory() &&
         (resolution.is_unlinked_everywhere || resolution.lost_reason == Finding::kDeleted);
}

bool is_superseded_link(const evidence::OwnBacktrace& backtrace, DirectoryResolver resolve_directory) {
  Claim link{backtrace.parent, backtrace.name, backtrace.version};
  for (absl::flat_hash_set<InodeNumber> visited; visited.insert(link.parent).second;) {
    const Resolution& parent = resolve_directory(link.parent);
    if (!parent.is_directory()) return false;
    if (is_deleted_directory(parent)) return true;
    if (parent.summary || parent.has_objects || !parent.location) {
      const evidence::FragmentSummary* fragment =
          find_fragment(parent.directory, find_name_leaf(parent.directory, link.name));
      if (fragment != nullptr && fragment->fnode) return fragment->fnode->version >= link.version;
      // Otherwise a journal has the whole dirfrag, and so would have the dentry of a snapshot's inode.
      return parent.snapshots.has_lost_entries || (fragment != nullptr && fragment->key_count > 0);
    }
    // Only backtraces know the directory. Its own link shows whether it is purged, lost or rolled back.
    link = *parent.location;
  }
  return false;
}

bool is_absent_from_later_dirfrag(const Claim& link, const Resolution& parent) {
  if (link.source != Source::kJournal || !parent.is_directory() || parent.snapshots.has_lost_entries)
    return false;
  const evidence::FragmentSummary* leaf =
      find_fragment(parent.directory, find_name_leaf(parent.directory, link.name));
  return leaf != nullptr && get_committed_version(parent.directory, *leaf) >= link.version;
}

}  // namespace nsrebuild::rules
