#include "planner/backtrace_times.h"

namespace nsrebuild::planner {

void mark_outdated_backtraces(std::span<merge::NameContest* const> contests, const merge::Settings& settings,
                              store::ObjectReader& reader) {
  std::vector<store::PoolId> pools = settings.data_pools;
  pools.push_back(settings.metadata_pool);
  std::vector<std::pair<merge::Contender*, cephfs::Time>> candidates;
  std::vector<store::ReadRequest> requests;
  for (merge::NameContest* contest : contests) {
    for (merge::Contender& contender : contest->contenders) {
      const cephfs::Time time = merge::find_outdating_time(*contest, contender);
      if (time == cephfs::Time{}) continue;
      candidates.emplace_back(&contender, time);
      const bool is_own = contender.claim.source == merge::Source::kOwnBacktrace;
      const std::string name =
          cephfs::format_object_name(is_own ? contender.inode : contender.claim.source_object, 0);
      for (const store::PoolId pool : pools) requests.push_back({.object = {pool, "", name}});
    }
  }
  if (requests.empty()) return;
  const std::vector<store::ReadResult> results = reader.read_batch(requests);
  auto result = results.begin();
  for (const auto& [contender, time] : candidates) {
    uint64_t mtime_ns = 0;
    for (size_t index = 0; index < pools.size(); ++index, ++result)
      mtime_ns = std::max(mtime_ns, result->mtime_ns);
    contender->is_outdated = mtime_ns != 0 && merge::make_time(mtime_ns) < time;
  }
}

}  // namespace nsrebuild::planner
