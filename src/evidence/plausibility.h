// CephFS's formats have no checksums, so damaged bytes can decode. These checks reject the values that no MDS
// writes. Each check_x function throws cephfs::DecodeError.
#pragma once

#include "cephfs/backtrace.h"
#include "cephfs/dirfrag.h"

namespace nsrebuild::evidence {

// Whether `inode` is the root or an mdsdir.
constexpr bool is_tree_root(cephfs::InodeNumber inode) {
  return inode == cephfs::kRootInode || cephfs::is_mdsdir(inode);
}

// Whether a primary dentry can embed `inode`.
constexpr bool is_linkable_inode(cephfs::InodeNumber inode) {
  constexpr cephfs::InodeNumber kDotCephInode = 2;  // /.ceph, which early releases created.
  return cephfs::is_regular_inode(inode) || cephfs::is_stray_directory(inode) ||
         inode == cephfs::kLostAndFoundInode || inode == kDotCephInode;
}

constexpr bool is_tree_inode(cephfs::InodeNumber inode) {
  return is_linkable_inode(inode) || is_tree_root(inode);
}

void require_plausible(bool condition, const char* field_name);
void check_version(uint64_t version);
void check_snap_range(cephfs::SnapId first, cephfs::SnapId last);
void check_remote_link(cephfs::InodeNumber inode, uint8_t dentry_type);
void check_linked_inode(const cephfs::InodeStore& store);
void check_base_inode(const cephfs::InodeStore& store);
// `last` is the snapshot id in the dentry's key.
void check_dentry(const cephfs::Dentry& dentry, cephfs::SnapId last);
// `inode` is the inode in the object's name.
void check_backtrace(const cephfs::BacktraceView& backtrace, cephfs::InodeNumber inode);

// Returns false if `decode` throws cephfs::DecodeError.
template <class Function>
bool try_decode(const Function& decode) {
  try {
    decode();
    return true;
  } catch (const cephfs::DecodeError&) {
    return false;
  }
}

// Returns nothing if `header` is empty or corrupt, or if its version is 0.
std::optional<cephfs::Fnode> try_decode_fnode(std::string_view header);
// Returns nothing if `data` is corrupt or holds another inode.
std::optional<cephfs::InodeStore> try_decode_base_inode(cephfs::InodeNumber inode, std::string_view data);
// These overwrite their last parameter, and return false if the bytes are corrupt.
bool try_decode_dentry(std::string_view value, cephfs::SnapId last, cephfs::Dentry& dentry);
bool try_decode_backtrace(std::string_view bytes, cephfs::InodeNumber inode,
                          cephfs::BacktraceView& backtrace);

}  // namespace nsrebuild::evidence
