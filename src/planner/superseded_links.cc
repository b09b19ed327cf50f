#include "planner/superseded_links.h"

#include <absl/functional/function_ref.h>

#include "evidence/plain_file.h"
#include "rules/location/superseded_links.h"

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

}  // namespace

bool SupersededLinkFinder::is_deleted_directory(cephfs::InodeNumber inode) {
  return rules::is_deleted_directory(resolve_directory(inode));
}

bool SupersededLinkFinder::is_superseded(const evidence::OwnBacktrace& backtrace) {
  return rules::is_superseded_link(backtrace, [this](cephfs::InodeNumber inode) -> const rules::Resolution& {
    return resolve_directory(inode);
  });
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

// The source of a rename is journaled twice at one version, and the null dentry is the later one.
absl::flat_hash_map<std::string, bool> SupersededLinkFinder::list_journaled_names(
    cephfs::InodeNumber directory, uint64_t first_version, uint64_t last_version) {
  absl::flat_hash_map<std::string, std::pair<uint64_t, bool>> newest;  // The version, and whether it is null.
  read_evidence(reader_, directory, [&](evidence::Evidence&& record) {
    const auto* dentry = std::get_if<evidence::JournalNull>(&record);
    if (dentry != nullptr && dentry->version >= first_version && dentry->version <= last_version)
      newest[dentry->name] = std::max(newest[dentry->name], {dentry->version, !dentry->is_replacement});
  });
  absl::flat_hash_map<std::string, bool> names;
  for (const auto& [name, state] : newest) names[name] = !state.second;
  return names;
}

bool SupersededLinkFinder::is_vacated(const evidence::Claim& link) {
  return is_removed_by_journal(link) ||
         rules::is_absent_from_later_dirfrag(link, resolve_directory(link.parent));
}

const rules::Resolution& SupersededLinkFinder::resolve_directory(cephfs::InodeNumber inode) {
  if (const auto found = directories_.find(inode); found != directories_.end()) return found->second;
  if (directories_.size() == kMaxCachedDirectories) directories_.clear();
  evidence::InodeEvidence evidence{.inode = inode};
  read_evidence(reader_, inode, [&](evidence::Evidence&& record) {
    if (!std::holds_alternative<evidence::DataObject>(record)) evidence.add_record(std::move(record));
  });
  return directories_[inode] = rules::resolve_if_directory(std::move(evidence), settings_);
}

}  // namespace nsrebuild::planner
