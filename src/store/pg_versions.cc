// An OSD answers the removal of an absent object with ENOENT and the PG's last_user_version. That changes no
// object and, unlike `pg query`, needs no capability beyond "allow rw".
#include "store/pg_versions.h"

#include <fmt/format.h>

#include <cerrno>
#include <deque>
#include <numeric>

#include "store/placement.h"

namespace nsrebuild::store {
namespace {

constexpr char kProbeNamespace[] = "nsrebuild";
constexpr size_t kMaxPendingCount = 1024;

// Returns an object name in each PG, by PG index.
std::vector<std::string> find_probe_names(uint32_t pg_count) {
  std::vector<std::string> names(pg_count);
  for (uint64_t suffix = 0, found_count = 0; found_count < pg_count; ++suffix) {
    std::string name = fmt::format("version_probe.{}", suffix);
    std::string& slot = names[compute_pg_index(compute_position(kProbeNamespace, name), pg_count)];
    if (!slot.empty()) continue;
    slot = std::move(name);
    ++found_count;
  }
  return names;
}

}  // namespace

std::vector<std::optional<uint64_t>> read_pg_versions(RadosClient& client, PoolId pool, uint32_t pg_count) {
  librados::IoCtx& io_context = client.get_io_context(pool, kProbeNamespace);
  const std::vector<std::string> names = find_probe_names(pg_count);
  std::vector<std::optional<uint64_t>> versions(pg_count);
  std::deque<uint32_t> queued(pg_count);
  std::iota(queued.begin(), queued.end(), 0);
  std::deque<std::pair<uint32_t, std::unique_ptr<librados::AioCompletion>>> pending;
  while (!queued.empty() || !pending.empty()) {
    for (; !queued.empty() && pending.size() < kMaxPendingCount; queued.pop_front()) {
      pending.emplace_back(queued.front(), librados::Rados::aio_create_completion());
      io_context.aio_remove(names[queued.front()], pending.back().second.get());
    }
    const auto [pg_index, completion] = std::move(pending.front());
    pending.pop_front();
    completion->wait_for_complete();
    if (completion->get_return_value() != -ENOENT) continue;
    // The reply to an operation that librados sent twice has version 0.
    if (completion->get_version64() == 0 && !versions[pg_index]) queued.push_back(pg_index);
    versions[pg_index] = completion->get_version64();
  }
  return versions;
}

}  // namespace nsrebuild::store
