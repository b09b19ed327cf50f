#include "publish/former_primaries.h"

#include <set>

#include "cephfs/backtrace.h"
#include "evidence/plausibility.h"

namespace nsrebuild::publish {
namespace {

using plan::ValueChange;

Side get_other_side(Side side) {
  return side == &ValueChange::prior ? &ValueChange::planned : &ValueChange::prior;
}

// Returns 0 unless `value` is a head dentry of `kind`.
cephfs::InodeNumber decode_linked_inode(std::string_view omap_key, const std::optional<std::string>& value,
                                        cephfs::DentryKind kind) {
  if (!value) return 0;
  const std::optional<cephfs::DentryKey> key = cephfs::parse_dentry_key(omap_key);
  cephfs::Dentry dentry;
  if (!key || !key->is_head() || !evidence::try_decode_dentry(*value, key->last, dentry)) return 0;
  return dentry.kind == kind ? dentry.get_inode_number() : 0;
}

cephfs::InodeNumber decode_primary_inode(std::string_view omap_key, const std::optional<std::string>& value) {
  return decode_linked_inode(omap_key, value, cephfs::DentryKind::kPrimary);
}

std::set<cephfs::InodeNumber> list_primary_inodes(const plan::ObjectChange& part, Side side) {
  std::set<cephfs::InodeNumber> inodes;
  for (const auto& [key, value] : part.omap) inodes.insert(decode_primary_inode(key, value.*side));
  inodes.erase(0);
  return inodes;
}

}  // namespace

bool is_former_primary(std::string_view omap_key, const ValueChange& value, Side side) {
  const cephfs::InodeNumber inode = decode_primary_inode(omap_key, value.*side);
  return inode != 0 && inode != decode_primary_inode(omap_key, value.*get_other_side(side));
}

std::optional<std::string> get_value_between_passes(std::string_view omap_key, const ValueChange& value,
                                                    Side side) {
  const std::optional<std::string>& other_value = value.*get_other_side(side);
  const bool is_link_to_same_inode =
      decode_linked_inode(omap_key, other_value, cephfs::DentryKind::kRemote) ==
      decode_primary_inode(omap_key, value.*side);
  return is_link_to_same_inode ? other_value : std::nullopt;
}

RemovalKind classify_removal(const plan::ObjectChange& part, Side side) {
  const bool is_publication = side == &ValueChange::prior;
  if (part.omap.empty()) return RemovalKind::kNone;
  if (is_publication ? part.removes_object : !part.prior_version) return RemovalKind::kWhole;
  const bool has_former_primary = std::ranges::any_of(
      part.omap, [&](const auto& entry) { return is_former_primary(entry.first, entry.second, side); });
  // The stored commits of an interrupted undo assume that its first pass writes nothing else.
  if (!has_former_primary && !is_publication) return RemovalKind::kNone;
  // Only the last part has the header. A rename within one write is atomic.
  const bool is_only_part = part.part_index == 0 && part.omap_header;
  // A successor without this job's state would misread a backtrace that precedes its dentry.
  const bool writes_backtrace = is_publication && part.xattrs.contains(cephfs::kBacktraceXattr);
  if (is_only_part && !writes_backtrace &&
      std::ranges::includes(list_primary_inodes(part, side), list_primary_inodes(part, get_other_side(side))))
    return RemovalKind::kWhole;
  return has_former_primary ? RemovalKind::kSeparate : RemovalKind::kNone;
}

void subtract_entry(std::string& header, std::string_view value) {
  std::optional<cephfs::Fnode> fnode = evidence::try_decode_fnode(header);
  if (!fnode) return;
  int64_t& count = cephfs::decode_dentry(value).store.inode.is_directory()
                       ? fnode->fragstat.subdirectory_count
                       : fnode->fragstat.file_count;
  if (count > 0) --count;
  header = cephfs::encode_fnode(*fnode);
}

void restore_fnode_version(std::string& header, std::string_view prior_header) {
  std::optional<cephfs::Fnode> fnode = evidence::try_decode_fnode(header);
  if (!fnode) return;
  fnode->version = evidence::try_decode_fnode(prior_header).value_or(cephfs::Fnode{}).version;
  header = cephfs::encode_fnode(*fnode);
}

bool are_equal_except_removals(std::string_view header, std::string_view other_header) {
  std::optional<cephfs::Fnode> fnode = evidence::try_decode_fnode(header);
  const std::optional<cephfs::Fnode> other = evidence::try_decode_fnode(other_header);
  if (!fnode || !other) return false;
  fnode->version = other->version;
  fnode->fragstat.file_count = other->fragstat.file_count;
  fnode->fragstat.subdirectory_count = other->fragstat.subdirectory_count;
  return cephfs::encode_fnode(*fnode) == cephfs::encode_fnode(*other);
}

}  // namespace nsrebuild::publish
