#include "check/dentry_values.h"

#include <absl/algorithm/container.h>

#include "evidence/plausibility.h"

namespace nsrebuild::check {
namespace {

using cephfs::Dentry;

// The mode of a symlink has no effect.
bool is_root_only(const cephfs::Inode& inode) {
  return inode.uid == 0 && (inode.is_symlink() || (inode.mode & (S_IRWXG | S_IRWXO)) == 0);
}

void restrict_to_root(cephfs::Inode& inode, cephfs::XattrMap& xattrs) {
  inode.uid = inode.gid = 0;
  if (!inode.is_symlink()) inode.mode &= S_IFMT | S_IRWXU;
  xattrs.clear();  // They include the ACLs.
}

// A snapshot reads the old_inode that contains its id, and otherwise the head.
std::vector<SnapRange> list_root_only_ranges(const cephfs::InodeStore& store) {
  std::vector<SnapRange> ranges;
  const auto add_range = [&](SnapRange range, const cephfs::Inode& inode) {
    if (range.first > range.last || !is_root_only(inode)) return;
    if (!ranges.empty() && ranges.back().last + 1 == range.first) {
      ranges.back().last = range.last;
    } else {
      ranges.push_back(range);
    }
  };
  SnapId next_id = 1;
  for (const auto& [last, old_inode] : store.old_inodes) {
    if (old_inode.first > next_id) add_range({next_id, std::min(old_inode.first - 1, last)}, store.inode);
    add_range({std::max(next_id, old_inode.first), last}, old_inode.inode);
    next_id = last + 1;
  }
  add_range({next_id}, store.inode);
  return ranges;
}

std::optional<Dentry> decode_value(const std::optional<std::string>& value, SnapId last) {
  Dentry dentry;
  if (!value || !evidence::try_decode_dentry(*value, last, dentry) || dentry.get_inode_number() == 0)
    return std::nullopt;
  return dentry;
}

DentryFact make_fact(const cephfs::DentryKey& key, const Dentry& dentry, DentryFact::Origin origin,
                     cephfs::Frag frag) {
  const cephfs::Inode& inode = dentry.store.inode;
  return {.name = std::string(key.name),
          .origin = origin,
          .inode = dentry.get_inode_number(),
          .range = {dentry.first, key.last},
          .version = dentry.is_primary() ? std::optional(inode.version) : std::nullopt,
          .file_type = dentry.is_primary() ? cephfs::get_dentry_type(inode.mode) : dentry.remote_type,
          .is_primary = dentry.is_primary(),
          .frag = frag};
}

void restrict_old_inodes(const SnapIds& ids, Dentry& dentry) {
  cephfs::InodeStore& store = dentry.store;
  for (const SnapId id : ids) {
    auto entry = store.old_inodes.lower_bound(id);
    if (entry == store.old_inodes.end() || entry->second.first > id) {
      const SnapId first = entry == store.old_inodes.begin() ? dentry.first : std::prev(entry)->first + 1;
      entry = store.old_inodes.emplace_hint(entry, id, cephfs::OldInode{first, store.inode, {}});
      store.oldest_snap = std::min(store.oldest_snap, first);
      store.omitted_field_count = 0;
    }
    restrict_to_root(entry->second.inode, entry->second.xattrs);
  }
}

}  // namespace

bool record_value_change(engine::TaskContext& context, cephfs::DirfragId dirfrag, std::string_view omap_key,
                         const std::optional<std::string>& prior, const std::optional<std::string>& planned,
                         SnapId last_snap_id) {
  const std::optional<cephfs::DentryKey> key = cephfs::parse_dentry_key(omap_key);
  if (!key) return false;
  std::optional<DentryFact> removed;
  std::optional<DentryFact> added;
  if (const std::optional<Dentry> dentry = decode_value(prior, key->last))
    removed = make_fact(*key, *dentry, DentryFact::kPrior, dirfrag.frag);
  if (const std::optional<Dentry> dentry = decode_value(planned, key->last)) {
    added = make_fact(*key, *dentry, DentryFact::kPlanned, dirfrag.frag);
    if (dentry->is_primary()) added->root_only_ranges = list_root_only_ranges(dentry->store);
    if (dentry->is_primary() && key->is_head() &&
        (dentry->store.inode.uid == 0 || !added->root_only_ranges.empty())) {
      context.get_output(kRootOnlyRangesDataset)
          .append_record(evidence::get_inode_key(added->inode), added->root_only_ranges);
    }
  }
  if (removed && added && removed->inode == added->inode && removed->range == added->range) return false;
  const auto output = context.get_output(kDentryFactsDataset);
  const uint64_t parent_key = evidence::get_inode_key(dirfrag.inode);
  if (removed) output.append_record(parent_key, *removed);
  if (!added || added->range.first > last_snap_id) return false;
  output.append_record(parent_key, *added);
  return absl::c_none_of(added->root_only_ranges, [&](SnapRange range) {
    return range.contains(added->range.first) && range.contains(std::min(key->last, last_snap_id));
  });
}

std::optional<std::string> apply_correction(const Correction& correction, std::string_view planned) {
  Dentry dentry = cephfs::decode_dentry(planned);
  const cephfs::DentryKey key = cephfs::parse_dentry_key(correction.omap_key).value();
  if (!dentry.is_primary()) {
    dentry.first = correction.snap_ids.back() + 1;
    if (dentry.first > key.last) return std::nullopt;
  } else if (key.is_head()) {
    restrict_old_inodes(correction.snap_ids, dentry);
  } else {
    restrict_to_root(dentry.store.inode, dentry.store.xattrs);
    for (auto& [last, old_inode] : dentry.store.old_inodes)
      restrict_to_root(old_inode.inode, old_inode.xattrs);
  }
  return cephfs::encode_dentry(dentry);
}

}  // namespace nsrebuild::check
