#include "restore/symlink_replacement.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "base/text.h"
#include "restore/live_inode.h"

namespace nsrebuild::restore {
namespace {

using store::InodeStatus;
using store::MdsInode;

std::optional<MdsInode> open_parent(const LostInode& lost, const store::MdsClient& client) {
  return lost.ancestors ? client.open_inode(lost.ancestors->front()) : std::nullopt;
}

// A rename would replace what the user has saved since, and a link does not. Returns false if the name is
// taken.
bool move_entry_back(const MdsInode& parent, const LostInode& lost, const InodeStatus& moved,
                     const store::MdsClient& client) {
  const std::string name = lost.get_name();
  const std::string temporary_name = get_temporary_name(lost);
  // A directory cannot be linked, and its rename replaces nothing but an empty directory.
  if (S_ISDIR(moved.mode)) return !parent.find_entry(name) && parent.rename_entry(temporary_name, name);
  const std::optional<MdsInode> inode = client.open_inode(moved.inode);
  if (inode && !parent.link_entry(name, *inode) &&
      parent.find_entry(name).value_or(InodeStatus{}).inode != moved.inode)
    return false;
  parent.unlink_entry(temporary_name);
  return true;
}

// CephFS cannot unlink a name on the condition of its inode. So the name is moved aside and checked there,
// and an entry that a user has just put in its place is moved back.
std::optional<Reason> replace_entry(const MdsInode& parent, const LostInode& lost, const Attributes& planned,
                                    const store::MdsClient& client) {
  const std::string name = lost.get_name();
  const std::string temporary_name = get_temporary_name(lost);
  if (!parent.find_entry(temporary_name)) {
    if (parent.find_entry(name).value_or(InodeStatus{}).inode != lost.inode) return Reason::kChanged;
    if (!parent.rename_entry(name, temporary_name)) return Reason::kChanged;
  }
  const std::optional<InodeStatus> moved = parent.find_entry(temporary_name);
  if (!moved) return Reason::kChanged;
  if (moved->inode != lost.inode) {
    if (move_entry_back(parent, lost, *moved, client)) return Reason::kChanged;
    spdlog::warn("{} was saved twice during its replacement; the earlier version stays beside it as {}",
                 escape_name(lost.path), temporary_name);
    return Reason::kMovedAside;
  }
  std::optional<MdsInode> symlink;
  try {
    symlink = parent.create_symlink(name, planned.symlink_target, planned.uid, planned.gid);
  } catch (const store::StoreError&) {
    move_entry_back(parent, lost, *moved, client);
    throw;
  }
  if (symlink) initialize_inode(*symlink, symlink->read_status(store::StatusFields::kOwnership), planned);
  parent.unlink_entry(temporary_name);
  return std::nullopt;
}

}  // namespace

std::string get_temporary_name(const LostInode& lost) { return fmt::format(".nsrebuild-{:x}", lost.inode); }

bool has_temporary_name(const LostInode& lost, const store::MdsClient& client) {
  const std::optional<MdsInode> parent = open_parent(lost, client);
  return parent && parent->find_entry(get_temporary_name(lost));
}

bool has_symlink_name(const LostInode& lost, const store::MdsClient& client) {
  const std::optional<MdsInode> parent = open_parent(lost, client);
  return parent && S_ISLNK(parent->find_entry(lost.get_name()).value_or(InodeStatus{}).mode);
}

std::optional<Reason> replace_with_symlink(const LostInode& lost, const Attributes& planned,
                                           const store::MdsClient& client) {
  std::optional<Reason> reason = Reason::kChanged;
  if (const std::optional<MdsInode> parent = open_parent(lost, client))
    change_directory(*parent, 0, [&] { reason = replace_entry(*parent, lost, planned, client); });
  return reason;
}

}  // namespace nsrebuild::restore
