#include "restore/live_inode.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <mutex>

#include "base/text.h"
#include "restore/acl.h"
#include "restore/inode_state.h"
#include "restore/symlink_replacement.h"

namespace nsrebuild::restore {
namespace {

using store::InodeStatus;
using store::MdsInode;
using store::StatusFields;

constexpr char kNamespaceXattr[] = "ceph.dir.layout.pool_namespace";

const char* get_unset_value(const std::string& name) { return name == "ceph.dir.pin" ? "-1" : "0"; }

// The MDS has no XATTR_CREATE for these.
bool is_virtual_xattr_set(const MdsInode& inode, const std::string& name) {
  if (name == "ceph.dir.subvolume") return false;
  const std::string value = inode.read_xattr(name.c_str());
  return !value.empty() && value != get_unset_value(name);
}

void add_xattr(const MdsInode& inode, const std::string& name, const std::string& value) {
  if (!name.starts_with("ceph.")) return inode.create_xattr(name.c_str(), value);
  if (is_virtual_xattr_set(inode, name)) return;
  inode.write_xattr(name.c_str(), value);
  // The fields that a new layout omits are inherited.
  if (name == kLayoutXattr && value.find("pool_namespace=") == std::string::npos &&
      !inode.read_xattr(kNamespaceXattr).empty())
    inode.remove_xattr(kNamespaceXattr);
}

void change_xattrs(const MdsInode& inode, const Attributes& prior, const Attributes& planned) {
  try {
    for (const auto& [name, value] : prior.xattrs) {
      if (inode.read_xattr(name.c_str()) != value) continue;
      if (name.starts_with("ceph.") && name != kLayoutXattr) {
        inode.write_xattr(name.c_str(), get_unset_value(name));
      } else {
        inode.remove_xattr(name.c_str());
      }
    }
    for (const auto& [name, value] : planned.xattrs) {
      try {
        add_xattr(inode, name, value);
      } catch (const store::StoreError& error) {
        // For example, the pool of a layout is deleted, or the limit on xattrs is lower.
        const int number = error.get_error_number();
        if (number != EINVAL && number != ENOSPC && number != EOPNOTSUPP) throw;
        spdlog::warn("xattr {} is not restored: {}", escape_name(name), error.what());
        if (const auto guess = prior.xattrs.find(name); guess != prior.xattrs.end())
          add_xattr(inode, name, guess->second);
      }
    }
  } catch (const store::StoreError& error) {
    // A key that may not set quotas, layouts and pins still restores the other inodes.
    if (error.is_permission_error()) throw store::StoreError(error.what(), EOPNOTSUPP);
    throw;
  }
}

void replace_acl(const MdsInode& inode, const char* name, const std::string& current,
                 const std::string& planned) {
  if (planned == current) return;
  if (planned.empty()) return inode.remove_xattr(name);
  inode.write_xattr(name, planned);
}

// libcephfs sets an ACL's mode before the ACL. So the ACLs change while only root has access, and the mode
// then opens them.
void set_access(const MdsInode& inode, const Attributes& current, const Attributes& planned) {
  if (have_different_acls(current, planned)) {
    const uint32_t owner_bits = current.permissions & S_IRWXU;
    if (!is_root_only(current)) inode.set_attributes(0, 0, owner_bits, std::nullopt);
    replace_acl(inode, kDefaultAclXattr, current.default_acl, planned.default_acl);
    replace_acl(inode, kAccessAclXattr, apply_permissions(current.access_acl, owner_bits),
                apply_permissions(planned.access_acl, owner_bits));
    spdlog::debug("replaced the ACLs of inode {:#x}", inode.get_number());
  }
  inode.set_attributes(planned.uid, planned.gid, planned.permissions, planned.mtime_ns);
}

}  // namespace

Attributes read_attributes(const MdsInode& inode, const InodeStatus& status) {
  return {status.uid, status.gid, status.mode & ALLPERMS, inode.read_xattr(kAccessAclXattr),
          S_ISDIR(status.mode) ? inode.read_xattr(kDefaultAclXattr) : ""};
}

void initialize_inode(const MdsInode& inode, const InodeStatus& status, const Attributes& planned) {
  change_xattrs(inode, {}, planned);
  set_access(inode, read_attributes(inode, status), planned);
}

void change_directory(const MdsInode& directory, int64_t min_mtime_ns,
                      const std::function<void()>& change_entries) {
  static std::array<std::mutex, 251> mutexes;
  const std::lock_guard lock(mutexes.at(directory.get_number() % mutexes.size()));
  const InodeStatus status = directory.read_status(StatusFields::kAll);
  change_entries();
  spdlog::debug("changed the entries of inode {:#x}", directory.get_number());
  if (status.link_count > 0) directory.set_mtime(std::max(status.mtime_ns, min_mtime_ns));
}

void inspect_inode(LostInode& lost, const store::MdsClient& client) {
  const std::optional<MdsInode> inode = client.open_inode(lost.inode);
  if (inode) lost.status = inode->read_status(StatusFields::kAll);
  const bool exists = inode && lost.status.link_count > 0 && (lost.status.mode & S_IFMT) == lost.file_type;
  if (exists) {
    lost.current = read_attributes(*inode, lost.status);
    if (lost.is_directory()) lost.layout = inode->read_xattr(kLayoutXattr);
    lost.file_count =
        lost.is_directory() ? std::strtoull(inode->read_xattr("ceph.dir.rfiles").c_str(), nullptr, 10) : 1;
  }
  if (lost.state == LostInode::kExcluded) return;
  if (const ChangeRecord* latest = lost.records.empty() ? nullptr : &lost.records.back();
      latest != nullptr && !latest->planned.symlink_target.empty() &&
      latest->outcome != ChangeRecord::kSkipped && (!exists || has_temporary_name(lost, client))) {
    lost.state = latest->outcome == ChangeRecord::kPending ? LostInode::kInterrupted : LostInode::kRestored;
    return;
  }
  if (!exists) return lost.exclude(Reason::kDeleted);
  const std::optional<LostInode::State> state = classify_attributes(lost);
  if (!state) return lost.exclude(Reason::kChanged);
  lost.state = *state;
}

std::optional<Reason> apply_change(const LostInode& lost, const store::MdsClient& client) {
  const ChangeRecord& change = lost.change.value();
  const bool is_symlink = !change.planned.symlink_target.empty();
  if (is_symlink && has_temporary_name(lost, client))
    return replace_with_symlink(lost, change.planned, client);
  const std::optional<MdsInode> inode = client.open_inode(lost.inode);
  const InodeStatus status =
      inode ? inode->read_status(is_symlink || change.planned.mtime_ns ? StatusFields::kAll
                                                                       : StatusFields::kOwnership)
            : InodeStatus{};
  if (!inode || status.link_count == 0) {
    // The file's removal is the last step of its replacement.
    if (is_symlink && lost.state == LostInode::kInterrupted && has_symlink_name(lost, client))
      return std::nullopt;
    return Reason::kDeleted;
  }
  const Attributes current = read_attributes(*inode, status);
  if (!current.has_same_access(lost.current)) return Reason::kChanged;
  if (is_symlink) {
    if (status.size != 0 || status.link_count != 1) return Reason::kChanged;
    return replace_with_symlink(lost, change.planned, client);
  }
  Attributes planned = change.planned;
  if (status.mtime_ns != change.prior.mtime_ns) planned.mtime_ns.reset();
  change_xattrs(*inode, change.prior, planned);
  spdlog::debug("changed the xattrs of inode {:#x}", lost.inode);
  // A change of only the xattrs must not overwrite a concurrent chmod.
  if (!planned.has_same_access(current)) {
    // Each xattr has taken a request, during which other clients could change the inode.
    if ((!change.prior.xattrs.empty() || !planned.xattrs.empty()) &&
        !read_attributes(*inode, inode->read_status(StatusFields::kOwnership)).has_same_access(current))
      return Reason::kChanged;
    spdlog::debug("inode {:#x} is unchanged", lost.inode);
    set_access(*inode, current, planned);
  } else if (planned.mtime_ns) {
    inode->set_mtime(*planned.mtime_ns);
  }
  return std::nullopt;
}

}  // namespace nsrebuild::restore
