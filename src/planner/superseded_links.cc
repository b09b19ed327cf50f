#include "planner/superseded_links.h"

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include "evidence/plain_file.h"
#include "rules/attributes.h"
#include "rules/fragments.h"
#include "rules/resolve.h"

namespace nsrebuild::planner {
namespace {

constexpr size_t kMaxCachedDirectories = 256;

void read_evidence(engine::DatasetReader& reader, cephfs::InodeNumber inode,
                   absl::FunctionRef<void(evidence::Evidence&&)> add_record) {
  const uint64_t key = evidence::get_inode_key(inode);
  for (const auto cursor = reader.open_cursor(evidence::kEvidenceDataset, {key, key}); cursor->is_valid();
       cursor->advance()) {
    evidence::expand_payload(inode, cursor->get_payload(), add_record);
  }
}

bool is_deleted(const rules::Resolution& directory) {
  return directory.is_unlinked_everywhere || directory.lost_reason == audit::Finding::kDeleted;
}

}  // namespace

bool SupersededLinkFinder::is_deleted_directory(cephfs::InodeNumber inode) {
  const rules::Resolution& directory = resolve_directory(inode);
  return directory.is_directory() && is_deleted(directory);
}

bool SupersededLinkFinder::is_superseded(const evidence::OwnBacktrace& backtrace) {
  evidence::Claim link{backtrace.parent, backtrace.name, backtrace.version};
  for (absl::flat_hash_set<cephfs::InodeNumber> visited; visited.insert(link.parent).second;) {
    const rules::Resolution& parent = resolve_directory(link.parent);
    if (!parent.is_directory()) return false;
    if (is_deleted(parent)) return true;
    if (parent.summary || parent.has_objects || !parent.location) {
      const evidence::FragmentSummary* fragment =
          rules::find_fragment(parent.directory, rules::find_name_leaf(parent.directory, link.name));
      if (fragment != nullptr && fragment->fnode) return fragment->fnode->version >= link.version;
      // Otherwise a journal has the whole dirfrag, and so would have the dentry of a snapshot's inode.
      return parent.snapshots.has_lost_entries || (fragment != nullptr && fragment->key_count > 0);
    }
    // Only backtraces know the directory. Its own link shows whether it is purged, lost or rolled back.
    link = *parent.location;
  }
  return false;
}

bool SupersededLinkFinder::is_removed_by_journal(const evidence::Claim& link) {
  if (null_versions_.size() > kMaxCachedDirectories) null_versions_.clear();
  const auto [entry, is_new] = null_versions_.try_emplace(link.parent);
  auto& versions = entry->second;
  if (is_new) {
    read_evidence(reader_, link.parent, [&](evidence::Evidence&& record) {
      if (const auto* null_dentry = std::get_if<evidence::JournalNull>(&record))
        versions[null_dentry->name] = std::max(versions[null_dentry->name], null_dentry->version);
    });
  }
  const auto found = versions.find(link.name);
  return found != versions.end() && found->second > link.version;
}

const rules::Resolution& SupersededLinkFinder::resolve_directory(cephfs::InodeNumber inode) {
  if (const auto found = directories_.find(inode); found != directories_.end()) return found->second;
  if (directories_.size() == kMaxCachedDirectories) directories_.clear();
  evidence::InodeEvidence evidence{.inode = inode};
  read_evidence(reader_, inode, [&](evidence::Evidence&& record) {
    if (!std::holds_alternative<evidence::DataObject>(record)) evidence.add_record(std::move(record));
  });
  evidence.discard_earlier_deletion();
  const evidence::InodeSummary* summary = rules::choose_attributes(evidence).summary;
  const bool is_directory = summary != nullptr ? summary->directory.has_value() : evidence.is_parent;
  return directories_[inode] = is_directory ? rules::resolve_inode(evidence, settings_) : rules::Resolution{};
}

}  // namespace nsrebuild::planner
