#include "admin/job_ranks.h"

#include <numeric>

#include "cephfs/types.h"

namespace nsrebuild::admin {
namespace {

// Ranks are consecutive. The search ends after this many ranks without any object.
constexpr uint32_t kRanksPerProbe = 4;

std::vector<std::string> list_rank_object_names(cephfs::Rank rank) {
  std::vector<std::string> names{cephfs::format_inode_table_object_name(rank),
                                 cephfs::format_session_map_object_name(rank),
                                 cephfs::format_journal_pointer_object_name(rank),
                                 cephfs::format_object_name(cephfs::get_journal_inode(rank), 0),
                                 cephfs::format_object_name(cephfs::get_journal_inode(rank), 1),
                                 cephfs::format_object_name(cephfs::get_backup_journal_inode(rank), 0),
                                 cephfs::format_object_name(cephfs::get_purge_queue_inode(rank), 0),
                                 cephfs::format_object_name(cephfs::get_mdsdir_inode(rank), 0),
                                 cephfs::format_base_inode_object_name(cephfs::get_mdsdir_inode(rank))};
  for (uint32_t index = 0; index < cephfs::kStrayDirectoriesPerRank; ++index) {
    names.push_back(cephfs::format_object_name(cephfs::get_stray_inode(rank, index), 0));
  }
  return names;
}

// Returns 1 + the highest of the ranks from `first_rank` that has an object, or `first_rank` if none has.
uint32_t probe_rank_count(store::ObjectReader& reader, store::PoolId metadata_pool, cephfs::Rank first_rank) {
  std::vector<store::ReadRequest> requests;
  std::vector<cephfs::Rank> request_ranks;
  for (cephfs::Rank rank = first_rank; rank < std::min(first_rank + kRanksPerProbe, cephfs::kMaxRankCount);
       ++rank) {
    for (std::string& name : list_rank_object_names(rank)) {
      requests.push_back({.object = {metadata_pool, "", std::move(name)}});
      request_ranks.push_back(rank);
    }
  }
  const std::vector<store::ReadResult> results = reader.read_batch(requests);
  for (size_t index = results.size(); index-- > 0;) {
    if (results[index].exists) return request_ranks[index] + 1;
  }
  return first_rank;
}

}  // namespace

std::vector<uint32_t> select_job_ranks(store::ObjectReader& reader, const store::FilesystemInfo& filesystem) {
  std::vector<uint32_t> ranks(filesystem.count_registered_ranks());
  while (true) {
    const uint32_t rank_count = probe_rank_count(reader, filesystem.metadata_pool, ranks.size());
    if (rank_count == ranks.size()) break;
    ranks.resize(rank_count);
  }
  std::iota(ranks.begin(), ranks.end(), 0);
  return ranks;
}

}  // namespace nsrebuild::admin
