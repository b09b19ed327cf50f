#include "report/uncertain_subtrees.h"

namespace nsrebuild::report {

void UncertainSubtrees::add_record(const rules::AuditRecord& record) {
  if (!record.lost_changes || !record.path.starts_with('/')) return;
  records_[record.path] = record;
  for (const rules::IntactSubtree& intact : record.lost_changes->intact_subtrees)
    records_.try_emplace(intact.path);
}

const rules::AuditRecord* UncertainSubtrees::find_covering_subtree(std::string_view path) const {
  for (; path.starts_with('/'); path = path.substr(0, std::max<size_t>(path.rfind('/'), 1))) {
    if (const auto found = records_.find(path); found != records_.end())
      return found->second ? &*found->second : nullptr;
    if (path == "/") break;
  }
  return nullptr;
}

const std::vector<const rules::AuditRecord*>& UncertainSubtrees::list_fitting_subtrees(
    const rules::AuditRecord& file) const {
  const uint32_t rank = cephfs::get_inode_rank(file.inode);
  const rules::DataLocation location = file.data_location.value_or(rules::DataLocation{});
  const auto [entry, is_new] = fitting_subtrees_.try_emplace({rank, location.pool, location.rados_namespace});
  std::vector<const rules::AuditRecord*>& subtrees = entry->second;
  if (!is_new) return subtrees;
  for (const auto& [path, record] : records_) {
    if (record && std::ranges::count(record->lost_changes->ranks, rank) > 0) subtrees.push_back(&*record);
  }
  const auto has_other_location = [&](const rules::AuditRecord* subtree) {
    return subtree->data_location != location;
  };
  if (!std::ranges::all_of(subtrees, has_other_location)) std::erase_if(subtrees, has_other_location);
  return subtrees;
}

}  // namespace nsrebuild::report
