#include "mount/directory_reader.h"

#include <dirent.h>

#include "evidence/plausibility.h"
#include "mount/errno_error.h"
#include "mount/orphan_copy.h"

namespace nsrebuild::mount {
namespace {

constexpr size_t kConcurrentFragmentCount = 16;
constexpr size_t kPrefetchBatchSize = 64;
constexpr size_t kPrefetchQueueSize = 1 << 16;
constexpr uint64_t kLookupReadAheadCount = 256;
// Listings at most this far apart are taken for a tree traversal.
constexpr std::chrono::milliseconds kTraversalInterval{100};

bool decode_valid_dentry(std::string_view value, cephfs::Dentry& dentry) {
  try {
    cephfs::decode_dentry(value, dentry);
  } catch (const cephfs::DecodeError&) {
    return false;
  }
  const InodeNumber inode = dentry.get_inode_number();
  if (inode <= cephfs::kRootInode || is_orphan_directory(inode)) return false;
  if (dentry.is_remote()) return dentry.remote_type != DT_DIR;
  return cephfs::is_known_file_type(dentry.store.inode.mode);
}

bool has_valid_fnode(const store::ReadResult& page) {
  try {
    cephfs::decode_fnode(page.omap_header);
    return page.exists;
  } catch (const cephfs::DecodeError&) {
    return false;
  }
}

// Replaces the keys of `page` that the plan changes with the prior values in [first, last).
template <class Iterator>
void overlay_prior_values(const PriorValues& prior, Iterator first, Iterator last, store::ReadResult& page) {
  page.exists = prior.exists;
  if (prior.omap_header) page.omap_header = *prior.omap_header;
  std::erase_if(page.omap, [&](const auto& entry) { return prior.omap.contains(entry.first); });
  for (; first != last; ++first) {
    if (first->second) page.omap.emplace_back(first->first, *first->second);
  }
}

store::ReadRequest make_page_request(store::ObjectId object) {
  return {.object = std::move(object), .omap_header = true, .omap_range = store::OmapRange{}};
}

}  // namespace

struct DirectoryReader::FragmentScan {
  cephfs::Frag frag;
  std::string start_after;
  bool is_finished = false;
};

std::optional<cephfs::Dentry> DirectoryReader::find_dentry(const Node& directory, std::string_view name,
                                                           ViewKind* view_kind) {
  for (;;) {
    const uint64_t interruption_count = dentry_barrier_(directory.inode, name);
    ViewKind kind = views_.get_view_kind(directory.inode);
    std::optional<std::string> value = cache_->find_dentry(kind, directory.inode, name);
    if (!value) {
      const View view = views_.get_view(directory);
      kind = view.kind;
      value = read_dentry(view, name);
    } else if (kind == ViewKind::kPrior && !views_.confirm_view(kind, directory.inode)) {
      value.reset();
    }
    if (!value || dentry_barrier_(directory.inode, name) != interruption_count) continue;
    if (view_kind != nullptr) *view_kind = kind;
    if (value->empty()) return std::nullopt;
    cephfs::Dentry dentry;
    if (!decode_valid_dentry(*value, dentry)) throw ErrnoError(EIO);
    if (is_orphan_directory(directory.inode) && !try_decode_orphan(*value)) throw ErrnoError(EIO);
    return dentry;
  }
}

std::optional<std::string> DirectoryReader::read_dentry(const View& view, std::string_view name) {
  const cephfs::Frag frag = view.find_frag(name);
  const std::string key = cephfs::format_dentry_key(name);
  store::ReadRequest request{.object = views_.get_object(view.directory, frag), .omap_header = true};
  const auto prior = views_.find_prior_values(view.kind, request.object, view.directory, frag.value);
  // Lookups in key order, as from `ls -l`, also read the following dentries.
  if (const auto last_key = last_read_keys_.find_value(request.object.name);
      !prior && last_key && !last_key->empty() && *last_key < key) {
    request.omap_range = {std::string(name) + "_heac\xff", kLookupReadAheadCount};
  } else {
    request.omap_keys = {key};
  }
  const DentryCache::Stamp stamp = cache_->make_stamp(view.kind, view.directory);
  store::ReadResult page = store_.read_object(request);
  if (!views_.confirm_view(view.kind, view.directory)) return std::nullopt;
  views_.overlay_logged_writes(request, page);
  if (prior) overlay_prior_values(*prior, prior->omap.lower_bound(key), prior->omap.upper_bound(key), page);

  const auto found =
      std::find_if(page.omap.begin(), page.omap.end(), [&](const auto& entry) { return entry.first == key; });
  const bool is_found = found != page.omap.end();
  last_read_keys_.insert_value(request.object.name, is_found ? key : "", key.size());
  if (is_found) {
    if (found->second.empty()) throw ErrnoError(EIO);
    std::string value = found->second;
    consume_page(view, frag, stamp, page, [](const ListedEntry&) {});
    return value;
  }
  if (!has_valid_fnode(page) && !is_orphan_directory(view.directory)) throw ErrnoError(EIO);
  cache_->insert_dentry(stamp, view.directory, name, "");
  return "";
}

Listing DirectoryReader::list_directory(const Node& directory) {
  dentry_barrier_(directory.inode, "");
  for (;;) {
    const View view = views_.get_view(directory);
    Listing listing;
    listing.append_entry({directory.inode, DT_DIR, "."});
    listing.append_entry({directory.parent ? directory.parent->inode : directory.inode, DT_DIR, ".."});
    const bool may_prefetch = views_.is_stored_view(view.kind) && view.frag_tree.splits.empty();
    DentryCache::ListingPtr cached = may_prefetch ? cache_->find_listing(view.kind, view.directory) : nullptr;
    if (may_prefetch && !cached) {
      prefetch_listings(view);
      cached = cache_->find_listing(view.kind, view.directory);
    }
    std::vector<InodeNumber> subdirectories;
    if (cached) {
      ListedEntry entry;
      for (std::string_view input = *cached; !input.empty(); listing.append_entry(entry)) {
        consume_serialized(input, entry);
      }
    } else if (!scan_directory(view, [&](const ListedEntry& entry) {
                 listing.append_entry(entry);
                 if (entry.dentry_type == DT_DIR && subdirectories.size() < kPrefetchQueueSize) {
                   subdirectories.push_back(entry.inode);
                 }
               })) {
      continue;
    }
    queue_for_prefetch(subdirectories);
    return listing;
  }
}

// The counts in an fnode may be wrong.
void DirectoryReader::require_empty(const Node& directory) {
  while (
      !scan_directory(views_.get_view(directory), [](const ListedEntry&) { throw ErrnoError(ENOTEMPTY); })) {
  }
}

// It is cached as a dentry whose name no entry can have.
cephfs::Time DirectoryReader::read_unaccounted_mtime(const Node& directory) {
  constexpr std::string_view kCacheName = "/";
  View view = views_.get_view(directory);
  while (view.kind != ViewKind::kCurrent) {
    if (view.kind == ViewKind::kBeforePlan || views_.confirm_view(view.kind, view.directory)) return {};
    view = views_.get_view(directory);
  }
  if (const auto cached = cache_->find_dentry(view.kind, view.directory, kCacheName))
    return deserialize<cephfs::Time>(*cached);
  std::vector<store::ReadRequest> requests;
  for (const cephfs::Frag frag : view.frag_tree.get_leaves())
    requests.push_back({.object = views_.get_object(view.directory, frag), .omap_header = true});
  const DentryCache::Stamp stamp = cache_->make_stamp(view.kind, view.directory);
  cephfs::Time mtime;
  for (const store::ReadResult& result : store_.read_batch(requests)) {
    const std::optional<cephfs::Fnode> fnode = evidence::try_decode_fnode(result.omap_header);
    if (fnode && fnode->fragstat.mtime > fnode->accounted_fragstat.mtime)
      mtime = std::max(mtime, fnode->fragstat.mtime);
  }
  cache_->insert_dentry(stamp, view.directory, kCacheName, serialize(mtime));
  return mtime;
}

std::optional<cephfs::Inode> DirectoryReader::find_planned_inode(const Node& node) {
  if (!node.parent) {
    const auto planned = views_.find_prior_values(
        ViewKind::kPlanned, get_base_inode_object(metadata_pool_, node.inode), node.inode, 0);
    if (!planned || !planned->data) return std::nullopt;
    return cephfs::decode_base_inode(*planned->data).inode;
  }
  const InodeNumber parent = node.parent->inode;
  if (is_orphan_directory(parent)) return std::nullopt;
  const cephfs::Frag frag = views_.get_view(*node.parent).find_frag(node.name);
  const auto planned =
      views_.find_prior_values(ViewKind::kPlanned, views_.get_object(parent, frag), parent, frag.value);
  if (!planned) return std::nullopt;
  const auto found = planned->omap.find(cephfs::format_dentry_key(node.name));
  cephfs::Dentry dentry;
  if (found == planned->omap.end() || !found->second || !decode_valid_dentry(*found->second, dentry) ||
      !dentry.is_primary() || dentry.store.inode.number != node.inode) {
    return std::nullopt;
  }
  return std::move(dentry.store.inode);
}

bool DirectoryReader::scan_directory(const View& view, const EntryConsumer& consume) {
  const std::vector<cephfs::Frag> leaves = view.frag_tree.get_leaves();
  auto next_leaf = leaves.begin();
  std::vector<FragmentScan> scans;
  bool is_damaged = false;
  uint64_t entry_count = 0;
  while (next_leaf != leaves.end() || !scans.empty()) {
    while (next_leaf != leaves.end() && scans.size() < kConcurrentFragmentCount)
      scans.push_back({*next_leaf++});
    std::vector<store::ReadRequest> requests;
    for (const FragmentScan& scan : scans) {
      requests.push_back(make_page_request(views_.get_object(view.directory, scan.frag)));
      requests.back().omap_range->start_after = scan.start_after;
    }
    const DentryCache::Stamp stamp = cache_->make_stamp(view.kind, view.directory);
    std::vector<store::ReadResult> pages = store_.read_batch(requests);
    if (!views_.confirm_view(view.kind, view.directory)) return false;
    for (size_t index = 0; index < scans.size(); ++index) {
      FragmentScan& scan = scans[index];
      store::ReadResult& page = pages[index];
      scan.is_finished = !page.has_more_omap || page.omap.empty();
      if (!scan.is_finished) scan.start_after = page.omap.back().first;
      views_.overlay_logged_writes(requests[index], page);
      if (const auto prior =
              views_.find_prior_values(view.kind, requests[index].object, view.directory, scan.frag.value)) {
        overlay_prior_values(*prior, scan.is_finished ? prior->omap.begin() : prior->omap.end(),
                             prior->omap.end(), page);
      }
      is_damaged |= !consume_page(view, scan.frag, stamp, page, [&](const ListedEntry& entry) {
        ++entry_count;
        consume(entry);
      });
    }
    std::erase_if(scans, [](const FragmentScan& scan) { return scan.is_finished; });
  }
  if (is_damaged && entry_count == 0) throw ErrnoError(EIO);
  return true;
}

bool DirectoryReader::consume_page(const View& view, cephfs::Frag frag, const DentryCache::Stamp& stamp,
                                   store::ReadResult& page, const EntryConsumer& consume) {
  bool is_intact = has_valid_fnode(page);
  cephfs::Dentry dentry;
  for (auto& [key, value] : page.omap) {
    const std::optional<cephfs::DentryKey> parsed_key = cephfs::parse_dentry_key(key);
    if (parsed_key && !parsed_key->is_head()) continue;
    if (!parsed_key || !cephfs::is_valid_dentry_name(parsed_key->name) ||
        (!frag.is_root() && !frag.contains(cephfs::hash_dentry_name(view.dir_hash, parsed_key->name))) ||
        !decode_valid_dentry(value, dentry)) {
      is_intact = false;
      continue;
    }
    const uint8_t type =
        dentry.is_primary() ? cephfs::get_dentry_type(dentry.store.inode.mode) : dentry.remote_type;
    consume({dentry.get_inode_number(), type, parsed_key->name});
    cache_->insert_dentry(stamp, view.directory, parsed_key->name, std::move(value));
  }
  return is_intact;
}

// During a traversal, reads the unsplit directory of `view` in one batch with those that are likely to
// follow.
void DirectoryReader::prefetch_listings(const View& view) {
  std::vector<InodeNumber> directories{view.directory};
  {
    const std::lock_guard lock(prefetch_mutex_);
    if (views_.get_runtime().get_monotonic_time() - listed_at_ > kTraversalInterval) return;
    for (; !prefetch_queue_.empty() && directories.size() < kPrefetchBatchSize; prefetch_queue_.pop_front()) {
      if (prefetch_queue_.front() != view.directory) directories.push_back(prefetch_queue_.front());
    }
  }
  std::erase_if(directories, [&](InodeNumber directory) {
    return views_.get_view_kind(directory) != view.kind || cache_->find_listing(view.kind, directory);
  });
  std::vector<store::ReadRequest> requests;
  std::vector<DentryCache::Stamp> stamps;
  for (const InodeNumber directory : directories) {
    requests.push_back(make_page_request(views_.get_object(directory, {})));
    stamps.push_back(cache_->make_stamp(view.kind, directory));
  }
  std::vector<store::ReadResult> pages = store_.read_batch(requests);
  if (!views_.confirm_view(view.kind, view.directory)) return;

  std::vector<InodeNumber> subdirectories;
  for (size_t index = 0; index < pages.size(); ++index) {
    if (pages[index].has_more_omap) continue;
    views_.overlay_logged_writes(requests[index], pages[index]);
    std::string entries;
    const bool is_intact = consume_page({view.kind, directories[index]}, {}, stamps[index], pages[index],
                                        [&](const ListedEntry& entry) {
                                          append_serialized(entries, entry);
                                          if (entry.dentry_type == DT_DIR)
                                            subdirectories.push_back(entry.inode);
                                        });
    if (is_intact) {
      cache_->insert_listing(stamps[index], directories[index],
                             std::make_shared<std::string>(std::move(entries)));
    }
  }
  queue_for_prefetch(subdirectories);
}

void DirectoryReader::queue_for_prefetch(const std::vector<InodeNumber>& directories) {
  const std::lock_guard lock(prefetch_mutex_);
  listed_at_ = views_.get_runtime().get_monotonic_time();
  prefetch_queue_.insert(prefetch_queue_.begin(), directories.begin(), directories.end());
  prefetch_queue_.resize(std::min(prefetch_queue_.size(), kPrefetchQueueSize));
}

cephfs::InodeStore DirectoryReader::read_base_inode(InodeNumber inode) {
  std::optional<std::string> data;
  while (!data) {
    const uint64_t interruption_count = dentry_barrier_(inode, kBaseInodeName);
    data = read_base_inode_data(views_.get_view_kind(inode), inode);
    if (dentry_barrier_(inode, kBaseInodeName) != interruption_count) data.reset();
  }
  try {
    cephfs::InodeStore store = cephfs::decode_base_inode(*data);
    if (store.inode.number == inode && store.inode.is_directory()) return store;
  } catch (const cephfs::DecodeError&) {
    // Replaced below.
  }
  return {.inode = cephfs::make_inode(inode, S_IFDIR | S_IRWXU, {})};
}

// A base inode is cached as its own dentry with an empty name.
std::optional<std::string> DirectoryReader::read_base_inode_data(ViewKind kind, InodeNumber inode) {
  if (auto cached = cache_->find_dentry(kind, inode, "")) {
    if (kind == ViewKind::kPrior && !views_.confirm_view(kind, inode)) return std::nullopt;
    return cached;
  }
  const store::ObjectId object = get_base_inode_object(metadata_pool_, inode);
  const DentryCache::Stamp stamp = cache_->make_stamp(kind, inode);
  std::string data = store_.read_object({.object = object, .data = store::ByteRange{}}).data;
  if (!views_.confirm_view(kind, inode)) return std::nullopt;
  if (const auto prior = views_.find_prior_values(kind, object, inode, 0); prior && prior->data)
    data = *prior->data;
  cache_->insert_dentry(stamp, inode, "", data);
  return data;
}

}  // namespace nsrebuild::mount
