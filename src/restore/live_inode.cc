#include "restore/live_inode.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <boost/range/adaptor/reversed.hpp>
#include <mutex>

#include "base/text.h"
#include "restore/acl.h"

namespace nsrebuild::restore {
namespace {

using store::InodeStatus;
using store::MdsInode;
using store::StatusFields;

constexpr uint32_t kNonOwnerBits = S_IRWXG | S_IRWXO;

Attributes read_attributes(const MdsInode& inode, const InodeStatus& status) {
  return {status.uid, status.gid, status.mode & ALLPERMS, inode.read_xattr(kAccessAclXattr),
          S_ISDIR(status.mode) ? inode.read_xattr(kDefaultAclXattr) : ""};
}

bool has_repair_defaults(const LostInode& lost) {
  const bool is_directory = lost.is_directory();
  const uint32_t permissions = is_directory              ? S_IRWXU
                               : S_ISLNK(lost.file_type) ? ACCESSPERMS
                                                         : S_IRUSR | S_IWUSR;
  // cephfs-data-scan sets no btime, and the repair keeps its modes.
  const uint32_t injected_permissions = is_directory ? 0755 : 0500;
  return lost.current.has_same_access({0, 0, permissions}) ||
         (lost.status.btime_ns == 0 && lost.current.has_same_access({0, 0, injected_permissions}));
}

// Whether `current` is one of the states that set_attributes passes through, the last included.
bool is_step_of_change(const Attributes& current, const ChangeRecord& change) {
  const Attributes& planned = change.planned;
  if (current.has_same_access(planned)) return true;
  Attributes closed = change.prior;
  // An owner other than root gets the same state with a chmod.
  if (closed.uid == 0) closed.permissions &= ~kNonOwnerBits;
  return planned.has_acl() &&
         (current.has_same_ownership(change.prior) || current.has_same_ownership(closed) ||
          current.has_same_ownership(planned)) &&
         (current.default_acl.empty() || current.default_acl == planned.default_acl) &&
         (current.access_acl.empty() ||
          apply_permissions(current.access_acl, 0) == apply_permissions(planned.access_acl, 0));
}

// The MDS has no XATTR_CREATE for these.
bool is_virtual_xattr_set(const MdsInode& inode, const std::string& name) {
  if (name == "ceph.dir.subvolume") return false;
  const std::string value = inode.read_xattr(name.c_str());
  return !value.empty() && value != (name == "ceph.dir.pin" ? "-1" : "0");
}

void add_xattrs(const MdsInode& inode, const std::map<std::string, std::string>& xattrs) {
  for (const auto& [name, value] : xattrs) {
    try {
      if (!name.starts_with("ceph.")) {
        inode.create_xattr(name.c_str(), value);
      } else if (!is_virtual_xattr_set(inode, name)) {
        inode.write_xattr(name.c_str(), value);
      }
    } catch (const store::StoreError& error) {
      // For example, the pool of a layout is deleted, or the limit on xattrs is lower.
      const int number = error.get_error_number();
      if (number != EINVAL && number != ENOSPC && number != EOPNOTSUPP) throw;
      spdlog::warn("xattr {} is not restored: {}", escape_name(name), error.what());
    }
  }
}

void set_attributes(const MdsInode& inode, const Attributes& current, const Attributes& planned) {
  add_xattrs(inode, planned.xattrs);
  if (current.default_acl != planned.default_acl) inode.write_xattr(kDefaultAclXattr, planned.default_acl);
  // libcephfs sets an ACL's mode before the ACL. So the ACL first admits only the owner, and the mode opens
  // it.
  if (current.access_acl.empty() && !planned.access_acl.empty())
    inode.write_xattr(kAccessAclXattr, apply_permissions(planned.access_acl, current.permissions & S_IRWXU));
  inode.set_attributes(planned.uid, planned.gid, planned.permissions, planned.mtime_ns);
}

std::string get_temporary_name(const LostInode& lost) { return fmt::format(".nsrebuild-{:x}", lost.inode); }

std::optional<MdsInode> open_parent(const LostInode& lost, const store::MdsClient& client) {
  return lost.ancestors ? client.open_inode(lost.ancestors->front()) : std::nullopt;
}

bool has_temporary_name(const LostInode& lost, const store::MdsClient& client) {
  const std::optional<MdsInode> parent = open_parent(lost, client);
  return parent && parent->find_entry(get_temporary_name(lost));
}

// CephFS cannot unlink a name on the condition of its inode. So the name is moved aside and checked there,
// and an entry that a user has just put in its place is moved back.
bool replace_entry(const MdsInode& parent, const LostInode& lost, const Attributes& planned) {
  const std::string name = lost.get_name();
  const std::string temporary_name = get_temporary_name(lost);
  if (!parent.find_entry(temporary_name)) {
    if (parent.find_entry(name).value_or(InodeStatus{}).inode != lost.inode) return false;
    parent.rename_entry(name, temporary_name);
  }
  const std::optional<InodeStatus> moved = parent.find_entry(temporary_name);
  if (!moved || moved->inode != lost.inode) {
    if (moved && !parent.find_entry(name)) parent.rename_entry(temporary_name, name);
    return false;
  }
  if (const auto symlink = parent.create_symlink(name, planned.symlink_target, planned.uid, planned.gid))
    set_attributes(*symlink, {}, planned);
  parent.unlink_entry(temporary_name);
  return true;
}

bool replace_with_symlink(const LostInode& lost, const Attributes& planned, const store::MdsClient& client) {
  bool is_replaced = false;
  if (const std::optional<MdsInode> parent = open_parent(lost, client))
    change_directory(*parent, 0, [&] { is_replaced = replace_entry(*parent, lost, planned); });
  return is_replaced;
}

void exclude_inode(LostInode& lost, Reason reason) {
  lost.state = LostInode::kExcluded;
  lost.reason = reason;
}

// Returns nullopt if somebody else has changed the inode.
std::optional<LostInode::State> classify_attributes(const LostInode& lost) {
  for (const ChangeRecord& record : boost::adaptors::reverse(lost.records)) {
    if (record.outcome == ChangeRecord::kApplied) {
      if (!lost.current.has_same_access(record.planned)) return std::nullopt;
      return record.is_guess ? LostInode::kGuessed : LostInode::kRestored;
    }
    if (&record != &lost.records.back() || record.outcome != ChangeRecord::kPending) continue;
    if (!lost.current.has_same_access(record.prior)) {
      if (is_step_of_change(lost.current, record)) return LostInode::kInterrupted;
    } else if (!record.planned.has_same_access(record.prior) && record.prior.uid != 0 &&
               lost.status.ctime_ns != record.prior_ctime_ns) {
      return std::nullopt;  // The change may have been applied, and reverted by the owner.
    }
  }
  if (lost.planner_guess) {
    Attributes guess = *lost.planner_guess;
    if (S_ISLNK(lost.file_type)) guess.permissions = ACCESSPERMS;
    if (lost.current.has_same_access(guess)) return LostInode::kGuessed;
    if (!lost.may_be_revoked) return std::nullopt;
  }
  return has_repair_defaults(lost) ? std::optional(LostInode::kLocked) : std::nullopt;
}

}  // namespace

void initialize_inode(const MdsInode& inode, const InodeStatus& status, const Attributes& planned) {
  Attributes current = read_attributes(inode, status);
  if (!std::exchange(current.access_acl, {}).empty()) inode.remove_xattr(kAccessAclXattr);
  if (!std::exchange(current.default_acl, {}).empty()) inode.remove_xattr(kDefaultAclXattr);
  set_attributes(inode, current, planned);
}

void change_directory(const MdsInode& directory, int64_t min_mtime_ns,
                      const std::function<void()>& change_entries) {
  static std::array<std::mutex, 251> mutexes;
  const std::lock_guard lock(mutexes.at(directory.get_number() % mutexes.size()));
  const InodeStatus status = directory.read_status(StatusFields::kAll);
  change_entries();
  if (status.link_count > 0) directory.set_mtime(std::max(status.mtime_ns, min_mtime_ns));
}

void inspect_inode(LostInode& lost, const store::MdsClient& client) {
  const std::optional<MdsInode> inode = client.open_inode(lost.inode);
  if (inode) lost.status = inode->read_status(StatusFields::kAll);
  const bool exists = inode && lost.status.link_count > 0 && (lost.status.mode & S_IFMT) == lost.file_type;
  if (exists) {
    lost.current = read_attributes(*inode, lost.status);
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
  if (!exists) return exclude_inode(lost, Reason::kDeleted);
  const std::optional<LostInode::State> state = classify_attributes(lost);
  if (!state) return exclude_inode(lost, Reason::kChanged);
  lost.state = *state;
}

std::optional<Reason> apply_change(const LostInode& lost, const store::MdsClient& client) {
  const ChangeRecord& change = lost.change.value();
  const bool is_symlink = !change.planned.symlink_target.empty();
  if (is_symlink && has_temporary_name(lost, client))
    return replace_with_symlink(lost, change.planned, client) ? std::nullopt
                                                              : std::optional(Reason::kChanged);
  const std::optional<MdsInode> inode = client.open_inode(lost.inode);
  const InodeStatus status =
      inode ? inode->read_status(is_symlink || change.planned.mtime_ns ? StatusFields::kAll
                                                                       : StatusFields::kOwnership)
            : InodeStatus{};
  if (!inode || status.link_count == 0) {
    // The file's removal is the last step of its replacement.
    const std::optional<MdsInode> parent = is_symlink ? open_parent(lost, client) : std::nullopt;
    if (parent && lost.state == LostInode::kInterrupted &&
        S_ISLNK(parent->find_entry(lost.get_name()).value_or(InodeStatus{}).mode))
      return std::nullopt;
    return Reason::kDeleted;
  }
  const Attributes current = read_attributes(*inode, status);
  if (!current.has_same_access(lost.current)) return Reason::kChanged;
  if (is_symlink) {
    const bool is_replaced =
        status.size == 0 && status.link_count == 1 && replace_with_symlink(lost, change.planned, client);
    return is_replaced ? std::nullopt : std::optional(Reason::kChanged);
  }
  Attributes planned = change.planned;
  if (status.mtime_ns != change.prior.mtime_ns) planned.mtime_ns.reset();
  set_attributes(*inode, current, planned);
  return std::nullopt;
}

}  // namespace nsrebuild::restore
