#include "planner/subtree_reader.h"

#include <set>

#include "evidence/plausibility.h"
#include "planner/dirfrag_reader.h"

namespace nsrebuild::planner {
namespace {

evidence::Ownership get_owner(const cephfs::Dentry& dentry) {
  return {dentry.store.inode.uid, dentry.store.inode.gid};
}

std::optional<cephfs::Time> get_unmoved_birth_time(const cephfs::Inode& inode) {
  return inode.ctime <= inode.mtime ? std::optional(inode.btime) : std::nullopt;
}

// Returns the inode, and whether the dentry is primary.
std::optional<std::pair<InodeNumber, bool>> find_added_entry(const EntryChange& change) {
  if (const auto* put = std::get_if<rules::PutPrimary>(&change)) return std::pair(put->inode, true);
  if (const auto* put = std::get_if<rules::PutRemote>(&change)) return std::pair(put->inode, false);
  return std::nullopt;
}

}  // namespace

SubtreeReader::SubtreeReader(engine::TaskContext& context, int64_t metadata_pool)
    : reader_(context.get_store()),
      metadata_pool_(metadata_pool),
      resolutions_(context.open_table(kResolutionsDataset)),
      changes_(context.open_table(kEntryChangesDataset)) {}

bool SubtreeReader::visit_subtree(InodeNumber directory, Limits limits, Visitor visit) {
  Traversal traversal{visit, limits.entry_count, {directory}};
  for (; !traversal.directories.empty(); traversal.directories.pop_front()) {
    if (limits.directory_count-- == 0 || !visit_directory(traversal.directories.front(), traversal))
      return false;
  }
  return true;
}

bool SubtreeReader::visit_directory(InodeNumber directory, Traversal& traversal) {
  const rules::Resolution resolution = find_resolution(directory).value();
  traversal.has_parent_attributes = resolution.summary.has_value();
  std::set<std::pair<cephfs::Frag, std::string>> removed_keys;
  bool has_added_entries = false;
  const uint64_t key = get_inode_key(directory);
  changes_->lookup_records({&key, 1}, [&](uint64_t, const EntryChange& change) {
    if (const auto* removal = std::get_if<rules::RemoveEntry>(&change))
      removed_keys.emplace(removal->frag, removal->omap_key);
    has_added_entries |= find_added_entry(change).has_value();
  });
  for (const evidence::FragmentSummary& fragment : resolution.directory.fragments) {
    const auto is_removed = [&](const std::string& omap_key) {
      return removed_keys.contains({fragment.frag, omap_key});
    };
    const store::ObjectId object = get_dirfrag_object(metadata_pool_, {directory, fragment.frag});
    if (fragment.key_count > 0 && !visit_fragment(object, is_removed, traversal)) return false;
  }
  if (!has_added_entries) return true;
  // A rebuilt directory may have millions, so they are read again instead of being kept.
  bool continues = true;
  changes_->lookup_keys({&key, 1}, [&](uint64_t, std::string_view payload) {
    if (!continues) return;
    if (const auto added = find_added_entry(deserialize<EntryChange>(payload)))
      continues = visit_entry(added->first, describe_inode(added->first, added->second), traversal);
  });
  return continues;
}

bool SubtreeReader::visit_fragment(const store::ObjectId& object,
                                   absl::FunctionRef<bool(const std::string&)> is_removed,
                                   Traversal& traversal) {
  store::OmapRange range;
  range.max_entries = std::min(range.max_entries, traversal.remaining_entry_count + 1);
  cephfs::Dentry dentry;
  while (true) {
    const store::ReadResult page = reader_.read_object({.object = object, .omap_range = range});
    for (const auto& [omap_key, value] : page.omap) {
      const std::optional<cephfs::DentryKey> key = cephfs::parse_dentry_key(omap_key);
      if (!key || !key->is_head() || is_removed(omap_key) ||
          !evidence::try_decode_dentry(value, key->last, dentry))
        continue;
      const cephfs::Inode& inode = dentry.store.inode;
      const RepairedEntry entry = dentry.is_primary()
                                      ? RepairedEntry{.file_type = cephfs::get_dentry_type(inode.mode),
                                                      .owner = get_owner(dentry),
                                                      .layout = inode.layout,
                                                      .unmoved_birth_time = get_unmoved_birth_time(inode)}
                                      : describe_inode(dentry.get_inode_number(), false);
      if (!visit_entry(dentry.get_inode_number(), entry, traversal)) return false;
    }
    if (!page.has_more_omap || page.omap.empty()) return true;
    range.start_after = page.omap.back().first;
  }
}

bool SubtreeReader::visit_entry(InodeNumber inode, RepairedEntry entry, Traversal& traversal) {
  if (traversal.remaining_entry_count == 0) return false;
  --traversal.remaining_entry_count;
  entry.has_parent_attributes = traversal.has_parent_attributes;
  const Action action = traversal.visit(entry);
  if (action == Action::kContinue && entry.is_primary && entry.file_type == DT_DIR)
    traversal.directories.push_back(inode);
  return action != Action::kStop;
}

std::optional<rules::Resolution> SubtreeReader::find_resolution(InodeNumber inode) {
  std::optional<rules::Resolution> resolution;
  const uint64_t key = get_inode_key(inode);
  resolutions_->lookup_records({&key, 1},
                               [&](uint64_t, rules::Resolution&& record) { resolution = std::move(record); });
  return resolution;
}

RepairedEntry SubtreeReader::describe_inode(InodeNumber inode, bool is_primary) {
  const rules::Resolution resolution = find_resolution(inode).value_or(rules::Resolution{});
  RepairedEntry entry{.file_type = resolution.file_type, .is_primary = is_primary};
  const evidence::CompactLayout recorded_layout =
      resolution.summary ? resolution.summary->layout : evidence::CompactLayout{};
  entry.layout = evidence::expand_layout(resolution.is_directory()
                                             ? resolution.directory.layout.value_or(recorded_layout)
                                             : resolution.file.layout);
  if (const std::optional<evidence::DentryAddress>& address = resolution.source.address) {
    const store::ReadResult stored =
        reader_.read_object({.object = get_dirfrag_object(metadata_pool_, {address->parent, address->frag}),
                             .omap_keys = {cephfs::format_dentry_key(address->name)}});
    if (stored.omap.empty()) return entry;
    const cephfs::Dentry dentry = cephfs::decode_dentry(stored.omap.front().second);
    entry.owner = get_owner(dentry);
    entry.unmoved_birth_time = get_unmoved_birth_time(dentry.store.inode);
  } else if (!resolution.source.encoded_dentry.empty()) {
    entry.owner = get_owner(cephfs::decode_dentry(resolution.source.encoded_dentry));
  }
  return entry;
}

}  // namespace nsrebuild::planner
