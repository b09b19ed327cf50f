#include "planner/subtree_reader.h"

#include <absl/algorithm/container.h>

#include "evidence/plausibility.h"
#include "rules/resolve.h"

namespace nsrebuild::planner {
namespace {

constexpr size_t kMaxDirectoryBatchSize = 32;
constexpr size_t kMaxEntryBatchSize = 256;
constexpr uint64_t kFirstPageEntryCount = 128;

evidence::Ownership get_owner(const cephfs::Dentry& dentry) {
  return {dentry.store.inode.uid, dentry.store.inode.gid};
}

const evidence::FragmentSummary* find_first_fragment_with_keys(const rules::Resolution& resolution) {
  const std::vector<evidence::FragmentSummary>& fragments = resolution.directory.fragments;
  const auto found = absl::c_find_if(fragments, [](const auto& fragment) { return fragment.key_count > 0; });
  return found == fragments.end() ? nullptr : &*found;
}

}  // namespace

SubtreeReader::SubtreeReader(engine::TaskContext& context, int64_t metadata_pool)
    : reader_(context.get_store()),
      metadata_pool_(metadata_pool),
      resolutions_(context.open_table(kResolutionsDataset)),
      changes_(context.open_table(kEntryChangesDataset)) {}

bool SubtreeReader::visit_subtree(InodeNumber directory, Scope scope, Visitor visit) {
  Traversal traversal{visit, scope, {directory}};
  for (size_t batch_size = 1; !traversal.directories.empty();
       batch_size = std::min(2 * batch_size, kMaxDirectoryBatchSize)) {
    std::vector<InodeNumber> batch;
    for (; batch.size() < batch_size && !traversal.directories.empty() &&
           traversal.remaining.directory_count > 0;
         traversal.directories.pop_front(), --traversal.remaining.directory_count) {
      batch.push_back(traversal.directories.front());
    }
    if (batch.empty() || !visit_directories(batch, traversal)) return false;
  }
  return true;
}

bool SubtreeReader::visit_directories(std::span<const InodeNumber> directories, Traversal& traversal) {
  const std::map<InodeNumber, rules::Resolution> resolutions = read_resolutions(directories);
  // This fills the table's cache in one round.
  if (directories.size() > 1)
    changes_->lookup_keys(list_inode_keys(directories), [](uint64_t, std::string_view) {});
  tree::ReadBatch first_pages;
  for (const auto& [inode, resolution] : resolutions) {
    if (const evidence::FragmentSummary* fragment = find_first_fragment_with_keys(resolution)) {
      first_pages.get_request(get_object(inode, fragment->frag)).omap_range = {
          .max_entries = std::min(kFirstPageEntryCount, traversal.remaining.entry_count + 1)};
    }
  }
  first_pages.execute(reader_);
  return absl::c_all_of(directories,
                        [&](InodeNumber inode) {
                          return visit_directory(resolutions.at(inode), first_pages, traversal);
                        }) &&
         visit_pending_entries(traversal);
}

// The removals sort before the insertions, so the stored entries are visited between them.
bool SubtreeReader::visit_directory(const rules::Resolution& resolution, const tree::ReadBatch& first_pages,
                                    Traversal& traversal) {
  traversal.has_parent_attributes = resolution.summary.has_value();
  RemovedKeys removed_keys;
  std::optional<bool> continues;  // Set once the stored entries are visited.
  const auto add_inserted_entry = [&](PendingEntry entry) {
    if (!continues) continues = visit_stored_entries(resolution, removed_keys, first_pages, traversal);
    continues = *continues && add_entry(std::move(entry), traversal);
  };
  const uint64_t key = get_inode_key(resolution.inode);
  changes_->lookup_keys({&key, 1}, [&](uint64_t, std::string_view payload) {
    if (!continues.value_or(true)) return;
    auto change = deserialize<EntryChange>(payload);
    if (const auto* removal = std::get_if<rules::RemoveEntry>(&change)) {
      removed_keys.emplace(removal->frag, removal->omap_key);
    } else if (auto* put = std::get_if<rules::PutPrimary>(&change)) {
      RepairedEntry entry{.file_type = put->file_type};
      if (put->file) entry.layout = evidence::expand_layout(put->file->layout);
      add_inserted_entry({put->inode, entry, !put->file, std::move(put->source)});
    } else if (const auto* remote = std::get_if<rules::PutRemote>(&change)) {
      add_inserted_entry({remote->inode, {.is_primary = false}, traversal.remaining.reads_owners});
    }
  });
  return continues ? *continues : visit_stored_entries(resolution, removed_keys, first_pages, traversal);
}

bool SubtreeReader::visit_stored_entries(const rules::Resolution& resolution, const RemovedKeys& removed_keys,
                                         const tree::ReadBatch& first_pages, Traversal& traversal) {
  cephfs::Dentry dentry;
  const auto add_stored_entry = [&](cephfs::Frag frag, const std::string& omap_key,
                                    const std::string& value) {
    const std::optional<cephfs::DentryKey> key = cephfs::parse_dentry_key(omap_key);
    if (!key || !key->is_head() || removed_keys.contains({frag, omap_key}) ||
        !evidence::try_decode_dentry(value, key->last, dentry)) {
      return true;
    }
    if (!dentry.is_primary())
      return add_entry({dentry.get_inode_number(), {.is_primary = false}, traversal.remaining.reads_owners},
                       traversal);
    const cephfs::Inode& inode = dentry.store.inode;
    return add_entry({inode.number,
                      {.file_type = cephfs::get_dentry_type(inode.mode),
                       .owner = get_owner(dentry),
                       .layout = inode.layout}},
                     traversal);
  };
  const evidence::FragmentSummary* first_fragment = find_first_fragment_with_keys(resolution);
  for (const evidence::FragmentSummary& fragment : resolution.directory.fragments) {
    const store::ObjectId object = get_object(resolution.inode, fragment.frag);
    store::OmapRange range;
    for (bool has_more = fragment.key_count > 0; has_more;) {
      range.max_entries = std::min(range.max_entries, traversal.remaining.entry_count + 1);
      const store::ReadResult page = &fragment == first_fragment && range.start_after.empty()
                                         ? first_pages.get_result(object)
                                         : reader_.read_object({.object = object, .omap_range = range});
      for (const auto& [omap_key, value] : page.omap) {
        if (!add_stored_entry(fragment.frag, omap_key, value)) return false;
      }
      has_more = page.has_more_omap && !page.omap.empty();
      if (has_more) range.start_after = page.omap.back().first;
    }
  }
  return true;
}

bool SubtreeReader::add_entry(PendingEntry entry, Traversal& traversal) {
  entry.entry.has_parent_attributes = traversal.has_parent_attributes;
  traversal.pending_entries.push_back(std::move(entry));
  if (traversal.pending_entries.size() < traversal.entry_batch_size) return true;
  traversal.entry_batch_size = std::min(2 * traversal.entry_batch_size, kMaxEntryBatchSize);
  return visit_pending_entries(traversal);
}

bool SubtreeReader::visit_pending_entries(Traversal& traversal) {
  std::vector<PendingEntry> entries = std::exchange(traversal.pending_entries, {});
  read_attributes(entries, traversal.remaining.reads_owners);
  for (const auto& [inode, entry, needs_resolution, source] : entries) {
    if (traversal.remaining.entry_count == 0) return false;
    --traversal.remaining.entry_count;
    const Action action = traversal.visit(entry);
    if (action == Action::kStop) return false;
    if (action == Action::kContinue && entry.is_primary && entry.file_type == DT_DIR)
      traversal.directories.push_back(inode);
  }
  return true;
}

std::map<InodeNumber, rules::Resolution> SubtreeReader::read_resolutions(
    std::span<const InodeNumber> inodes) {
  std::map<InodeNumber, rules::Resolution> resolutions;
  resolutions_->lookup_keys(list_inode_keys(inodes), [&](uint64_t key, std::string_view payload) {
    resolutions[get_key_inode(key)] = deserialize<rules::Resolution>(payload);
  });
  return resolutions;
}

void SubtreeReader::read_attributes(std::span<PendingEntry> entries, bool reads_owners) {
  std::vector<InodeNumber> inodes;
  for (const PendingEntry& pending : entries) {
    if (pending.needs_resolution) inodes.push_back(pending.inode);
  }
  const std::map<InodeNumber, rules::Resolution> resolutions = read_resolutions(inodes);
  tree::ReadBatch reads;
  for (auto& [inode, entry, needs_resolution, source] : entries) {
    if (const auto found = resolutions.find(inode); needs_resolution && found != resolutions.end()) {
      entry.file_type = found->second.file_type;
      if (entry.is_primary)
        entry.layout = evidence::expand_layout(rules::get_directory_layout(found->second));
      source = found->second.source;
    }
    if (const std::optional<evidence::DentryAddress>& address = source.address; address && reads_owners) {
      reads.get_request(get_object(address->parent, address->frag))
          .omap_keys.push_back(cephfs::format_dentry_key(address->name));
    }
  }
  if (!reads_owners) return;
  reads.execute(reader_);
  for (auto& [inode, entry, needs_resolution, source] : entries) {
    const std::string* value = &source.encoded_dentry;
    if (const std::optional<evidence::DentryAddress>& address = source.address) {
      value = tree::find_omap_value(reads.get_result(get_object(address->parent, address->frag)),
                                    cephfs::format_dentry_key(address->name));
    }
    if (value != nullptr && !value->empty()) entry.owner = get_owner(cephfs::decode_dentry(*value));
  }
}

store::ObjectId SubtreeReader::get_object(InodeNumber directory, cephfs::Frag frag) const {
  return tree::get_dirfrag_object(metadata_pool_, {directory, frag});
}

}  // namespace nsrebuild::planner
