#include "planner/backtrace_times.h"

#include <absl/algorithm/container.h>

namespace nsrebuild::planner {
namespace {

bool competes_with_peer_rename(const merge::NameContest& contest, const merge::Contender& contender) {
  return !contender.rename_stamp && contender.claim.source >= merge::Source::kOwnBacktrace &&
         absl::c_any_of(contest.contenders,
                        [](const merge::Contender& other) { return other.rename_stamp.has_value(); });
}

}  // namespace

void mark_outdated_backtraces(std::span<merge::NameContest* const> contests, const merge::Settings& settings,
                              store::ObjectReader& reader) {
  std::vector<store::PoolId> pools = settings.data_pools;
  pools.push_back(settings.metadata_pool);
  std::vector<std::pair<merge::NameContest*, merge::Contender*>> candidates;
  std::vector<store::ReadRequest> requests;
  for (merge::NameContest* contest : contests) {
    for (merge::Contender& contender : contest->contenders) {
      if (merge::find_outdating_time(*contest, contender) == cephfs::Time{} &&
          !competes_with_peer_rename(*contest, contender)) {
        continue;
      }
      candidates.emplace_back(contest, &contender);
      const bool is_own = contender.claim.source == merge::Source::kOwnBacktrace;
      const std::string name =
          cephfs::format_object_name(is_own ? contender.inode : contender.claim.source_object, 0);
      for (const store::PoolId pool : pools)
        requests.push_back({.object = {pool, "", name}, .truncate_sequence = true});
    }
  }
  if (requests.empty()) return;
  const std::vector<store::ReadResult> results = reader.read_batch(requests);
  auto result = results.begin();
  for (const auto& [contest, contender] : candidates) {
    uint64_t mtime_ns = 0;
    bool has_client_write = false;
    for (size_t index = 0; index < pools.size(); ++index, ++result) {
      mtime_ns = std::max(mtime_ns, result->mtime_ns);
      has_client_write |= result->writer_id != 0;
    }
    const cephfs::Time mtime = merge::make_time(mtime_ns);
    // After a lost rename, a backtrace may be the only record of the newest name. A repair tool can write one
    // without raising the mtime.
    const bool is_dated = mtime_ns != 0 && (settings.incomplete_journal_ranks.empty() || !has_client_write);
    contender->is_outdated = is_dated && mtime < merge::find_outdating_time(*contest, *contender);
    if (competes_with_peer_rename(*contest, *contender))
      contest->stored_mtime = std::max(contest->stored_mtime, mtime);
  }
}

}  // namespace nsrebuild::planner
