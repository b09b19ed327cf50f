#include "restore/listed_ancestors.h"

#include "restore/acl.h"
#include "restore/live_inode.h"

namespace nsrebuild::restore {
namespace {

// Returns std::nullopt if `parse` rejects `text`.
template <class Parser, class Text>
auto try_parse(Parser parse, const Text& text) -> std::optional<decltype(parse(text))> {
  try {
    return parse(text);
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace

ListedDirectory parse_listed_directory(const ListingEntry& entry) {
  ListedDirectory directory{entry.mode.permissions, try_parse(parse_user, entry.owner),
                            try_parse(parse_group, entry.group)};
  if (!entry.acl_entries) return directory;
  if (entry.acl_entries->empty() && !entry.mode.has_acl) directory.access_acl = "";
  if (const std::optional<AclPair> acls = try_parse(parse_acl_entries, *entry.acl_entries))
    directory.access_acl = acls->access_acl;
  if (!entry.has_mode) {
    std::vector<std::string> unnamed = *entry.acl_entries;
    std::erase_if(unnamed, [](const std::string& text) { return text.find("::") == std::string::npos; });
    directory.permissions = parse_acl_entries(unnamed).permissions;
  }
  return directory;
}

std::set<uint64_t> find_outdated_directories(const std::map<uint64_t, ListedDirectory>& directories,
                                             int64_t listing_time_ns, int64_t job_start_time_ns,
                                             const ParallelMds& mds) {
  const std::vector<std::pair<uint64_t, ListedDirectory>> lines(directories.begin(), directories.end());
  std::vector<uint64_t> outdated(lines.size());
  mds.for_each_index(lines.size(), [&](size_t index) {
    const auto& [inode, listed] = lines[index];
    const std::optional<store::MdsInode> directory = mds.client.open_inode(inode);
    if (!directory) return;
    const store::InodeStatus status = directory->read_status(store::StatusFields::kAll);
    if (status.link_count == 0 || (status.ctime_ns > listing_time_ns && status.ctime_ns < job_start_time_ns))
      return;
    const Attributes current = read_attributes(*directory, status);
    if (can_more_users_search(current, {listed.uid.value_or(current.uid), listed.gid.value_or(current.gid),
                                        listed.permissions, listed.access_acl.value_or(current.access_acl)}))
      outdated[index] = inode;
  });
  return {outdated.begin(), outdated.end()};
}

}  // namespace nsrebuild::restore
