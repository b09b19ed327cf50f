#include "planner/backtrace_times.h"

#include <absl/algorithm/container.h>

namespace nsrebuild::planner {

void mark_outdated_backtraces(std::span<merge::NameContest* const> contests, const merge::Settings& settings,
                              store::ObjectReader& reader) {
  std::vector<store::PoolId> pools = settings.data_pools;
  pools.push_back(settings.metadata_pool);
  std::vector<std::pair<merge::NameContest*, merge::Contender*>> candidates;
  std::vector<store::ReadRequest> requests;
  // After a lost rename, a backtrace may be the only record of the newest name.
  const bool are_journals_complete = settings.incomplete_journal_ranks.empty();
  for (merge::NameContest* contest : contests) {
    const bool has_peer_rename = absl::c_any_of(contest->contenders, [](const merge::Contender& contender) {
      return contender.rename_stamp.has_value();
    });
    for (merge::Contender& contender : contest->contenders) {
      const bool needs_time = are_journals_complete
                                  ? merge::find_outdating_time(*contest, contender) != cephfs::Time{}
                                  : has_peer_rename && !contender.rename_stamp &&
                                        contender.claim.source >= merge::Source::kOwnBacktrace;
      if (!needs_time) continue;
      candidates.emplace_back(contest, &contender);
      const bool is_own = contender.claim.source == merge::Source::kOwnBacktrace;
      const std::string name =
          cephfs::format_object_name(is_own ? contender.inode : contender.claim.source_object, 0);
      for (const store::PoolId pool : pools) requests.push_back({.object = {pool, "", name}});
    }
  }
  if (requests.empty()) return;
  const std::vector<store::ReadResult> results = reader.read_batch(requests);
  auto result = results.begin();
  for (const auto& [contest, contender] : candidates) {
    uint64_t mtime_ns = 0;
    for (size_t index = 0; index < pools.size(); ++index, ++result)
      mtime_ns = std::max(mtime_ns, result->mtime_ns);
    const cephfs::Time mtime = merge::make_time(mtime_ns);
    if (are_journals_complete) {
      contender->is_outdated = mtime_ns != 0 && mtime < merge::find_outdating_time(*contest, *contender);
    } else {
      contest->stored_mtime = std::max(contest->stored_mtime, mtime);
    }
  }
}

}  // namespace nsrebuild::planner
