#include "restore/lost_updates.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include "restore/live_inode.h"

namespace nsrebuild::restore {
namespace {

bool has_same_xattrs(const store::MdsInode& directory, const Attributes& attributes) {
  return std::ranges::all_of(attributes.xattrs, [&](const auto& xattr) {
    // The MDS does not return these two in the form in which it accepts them.
    return xattr.first == kLayoutXattr || xattr.first == "ceph.dir.subvolume" ||
           directory.read_xattr(xattr.first.c_str()) == xattr.second;
  });
}

std::optional<LostUpdate> compare_inode(uint64_t number, const backup::InodeRecord& record,
                                        int64_t job_start_time_ns, const store::MdsClient& client) {
  const std::optional<store::MdsInode> inode = client.open_inode(number);
  const store::InodeStatus status =
      inode ? inode->read_status(store::StatusFields::kAll) : store::InodeStatus{};
  if (!inode || status.link_count == 0 || ((status.mode ^ record.mode) & S_IFMT) != 0 ||
      status.btime_ns != count_nanoseconds(record.btime))
    return std::nullopt;
  const bool is_older = status.ctime_ns < count_nanoseconds(record.journal.value().ctime);
  if (!S_ISDIR(record.mode)) return is_older ? std::optional(LostUpdate::kOther) : std::nullopt;
  // Its own change since the backup has survived. A ctime that equals the mtime shows only a new entry.
  if (status.ctime_ns > count_nanoseconds(record.journal.value().ctime) &&
      status.ctime_ns < job_start_time_ns && status.ctime_ns != status.mtime_ns)
    return std::nullopt;
  const Attributes attributes = get_attributes(record);
  if (!attributes.has_same_access(read_attributes(*inode, status)) ||
      !(record.names.empty() || has_any_name(number, record, client)))
    return LostUpdate::kAccess;
  return is_older && !has_same_xattrs(*inode, attributes) ? std::optional(LostUpdate::kOther) : std::nullopt;
}

}  // namespace

std::map<uint64_t, LostUpdate> find_lost_updates(BackupEvidence& backup, std::vector<uint64_t> inodes,
                                                 const LostInodes& lost_inodes, const ParallelMds& mds) {
  if (!backup.may_have_lost_journal()) return {};
  backup.load_records(inodes);
  std::erase_if(inodes, [&](uint64_t inode) {
    const backup::InodeRecord* record = backup.find_record(inode);
    return record == nullptr || !record->journal || !backup.may_be_lost(record->journal->update) ||
           lost_inodes.contains(inode);
  });
  std::vector<std::optional<LostUpdate>> results(inodes.size(), LostUpdate::kAccess);
  mds.for_each_index(inodes.size(), [&](size_t index) {
    try_mds_calls(fmt::format("what is below inode {:#x}", inodes[index]), [&] {
      results[index] =
          compare_inode(inodes[index], *backup.find_record(inodes[index]),
                        backup.get_incident().get_start_time_ns().value_or(INT64_MAX), mds.client);
    });
  });
  std::map<uint64_t, LostUpdate> updates;
  for (size_t index = 0; index < inodes.size(); ++index) {
    if (const std::optional<LostUpdate> result = results[index]) updates[inodes[index]] = *result;
  }
  return updates;
}

}  // namespace nsrebuild::restore
