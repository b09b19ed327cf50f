#include "evidence/plausibility.h"

#include "cephfs/snapshot.h"
#include "evidence/records.h"

namespace nsrebuild::evidence {
namespace {

constexpr uint64_t kVersionLimit = uint64_t{1} << 62;
constexpr uint64_t kFileSizeLimit = uint64_t{1} << 63;

void check_inode_store(const cephfs::InodeStore& store) {
  const cephfs::Inode& inode = store.inode;
  require_plausible(cephfs::is_known_file_type(inode.mode), "file type");
  require_plausible(inode.size < kFileSizeLimit, "size");
  check_version(inode.version);
  // An MDS loads a file without a layout too. The planner gives it one.
  require_plausible(inode.layout.object_size == 0 || cephfs::is_valid_layout(inode.layout), "layout");
  if (inode.is_directory()) {
    require_plausible(cephfs::is_valid_dir_hash(inode.dir_hash), "dir_hash");
    require_plausible(store.frag_tree.is_valid(), "fragtree");
  } else {
    require_plausible(cephfs::is_regular_inode(inode.number), "file type");
  }
  if (!store.snap_blob.empty()) cephfs::decode_snap_realm(store.snap_blob);
}

}  // namespace

void require_plausible(bool condition, const char* field_name) {
  if (!condition) throw cephfs::DecodeError(std::string("implausible ") + field_name);
}

void check_version(uint64_t version) { require_plausible(version < kVersionLimit, "version"); }

void check_snap_range(cephfs::SnapId first, cephfs::SnapId last) {
  require_plausible(first < kSnapIdLimit && first <= last, "first snapshot id");
  require_plausible(last == cephfs::kHeadSnapId || last < kSnapIdLimit, "last snapshot id");
}

void check_remote_link(cephfs::InodeNumber inode, uint8_t dentry_type) {
  require_plausible(cephfs::is_regular_inode(inode), "inode number");
  require_plausible(dentry_type < 16 && cephfs::is_known_file_type(cephfs::get_file_type(dentry_type)),
                    "file type");
}

void check_linked_inode(const cephfs::InodeStore& store) {
  require_plausible(is_linkable_inode(store.inode.number), "inode number");
  check_inode_store(store);
}

void check_base_inode(const cephfs::InodeStore& store) {
  require_plausible(is_tree_root(store.inode.number), "inode number");
  check_inode_store(store);
}

void check_dentry(const cephfs::Dentry& dentry, cephfs::SnapId last) {
  // cephfs-data-scan and faulty MDS releases write head dentries with an invalid `first`. The planner repairs
  // it.
  if (last != cephfs::kHeadSnapId) check_snap_range(dentry.first, last);
  if (dentry.is_primary()) check_linked_inode(dentry.store);
  if (dentry.is_remote()) check_remote_link(dentry.remote_inode, dentry.remote_type);
}

void check_backtrace(const cephfs::BacktraceView& backtrace, cephfs::InodeNumber inode) {
  require_plausible(backtrace.inode == inode, "inode number");
  cephfs::InodeNumber child = inode;
  for (const cephfs::BackpointerView& entry : backtrace.ancestors) {
    require_plausible(is_linkable_inode(child) && is_tree_inode(entry.parent), "ancestor");
    check_version(entry.version);
    child = entry.parent;
  }
}

std::optional<cephfs::Fnode> try_decode_fnode(std::string_view header) {
  cephfs::Fnode fnode;
  if (header.empty() || !try_decode([&] { fnode = cephfs::decode_fnode(header); })) return std::nullopt;
  if (fnode.version == 0 || fnode.version >= kVersionLimit) return std::nullopt;
  return fnode;
}

std::optional<cephfs::InodeStore> try_decode_base_inode(cephfs::InodeNumber inode, std::string_view data) {
  cephfs::InodeStore store;
  const bool is_valid = try_decode([&] {
    store = cephfs::decode_base_inode(data);
    check_base_inode(store);
  });
  if (!is_valid || store.inode.number != inode) return std::nullopt;
  return store;
}

bool try_decode_dentry(std::string_view value, cephfs::SnapId last, cephfs::Dentry& dentry) {
  return try_decode([&] {
    cephfs::decode_dentry(value, dentry);
    check_dentry(dentry, last);
  });
}

bool try_decode_backtrace(std::string_view bytes, cephfs::InodeNumber inode,
                          cephfs::BacktraceView& backtrace) {
  return try_decode([&] {
    cephfs::decode_backtrace(bytes, backtrace);
    check_backtrace(backtrace, inode);
  });
}

}  // namespace nsrebuild::evidence
