// read-evidence: the roofline of the benchmark. Reads what a recovery must read, once, and decodes nothing:
// every object's name, the attributes of each file's first object, and everything in the metadata pool's
// omaps.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <future>
#include <thread>

#include "store/rados.h"

namespace nsrebuild::bench {
namespace {

struct Slice {
  store::PoolId pool = -1;
  store::HashRange range;
  bool has_omap = false;
};

struct Totals {
  std::atomic<uint64_t> object_count = 0;
  std::atomic<uint64_t> dentry_count = 0;
};

// Consecutive slices lie in different PGs: one PG is served by one OSD thread at a time.
std::vector<Slice> list_slices(store::Cluster& cluster, const std::string& filesystem_name) {
  constexpr uint64_t kSlicesPerPg = 4;
  const store::FilesystemInfo filesystem = cluster.get_filesystem(filesystem_name);
  std::vector<store::PoolId> pools{filesystem.metadata_pool};
  pools.insert(pools.end(), filesystem.data_pools.begin(), filesystem.data_pools.end());
  std::vector<Slice> slices;
  for (const store::PoolId pool : pools) {
    const std::vector<store::PgPlacement> placements = cluster.list_pg_placements(pool);
    for (uint64_t index = 0; index < kSlicesPerPg; ++index) {
      for (const store::PgPlacement& pg : placements) {
        const uint64_t length = (uint64_t{pg.range.last} - pg.range.first + 1) / kSlicesPerPg;
        const auto first = static_cast<uint32_t>(pg.range.first + index * length);
        slices.push_back({pool, {first, static_cast<uint32_t>(first + length - 1)}, pool == pools.front()});
      }
    }
  }
  return slices;
}

void read_page(store::ObjectReader& reader, store::ListPage& page, bool has_omap, Totals& totals) {
  std::vector<store::ReadRequest> requests;
  requests.reserve(page.objects.size());
  for (store::ObjectId& object : page.objects) {
    const bool is_first_object = object.name.ends_with(".00000000");
    if (!is_first_object && !has_omap) continue;
    requests.push_back({.object = std::move(object),
                        .xattrs = is_first_object,
                        .truncate_sequence = !has_omap,
                        .omap_header = has_omap});
    if (has_omap) requests.back().omap_range.emplace();
  }
  totals.object_count += page.objects.size();
  while (!requests.empty()) {
    const std::vector<store::ReadResult> results = reader.read_batch(requests);
    std::vector<store::ReadRequest> continuations;
    for (size_t index = 0; index < results.size(); ++index) {
      const store::ReadResult& result = results[index];
      if (has_omap) totals.dentry_count += result.omap.size();
      if (!result.has_more_omap) continue;
      continuations.push_back(
          {.object = requests[index].object, .omap_range = store::OmapRange{result.omap.back().first}});
    }
    requests = std::move(continuations);
  }
}

void read_evidence(const store::ConnectionOptions& options, const std::string& filesystem_name,
                   size_t thread_count) {
  const store::RadosConnection connection = store::connect_to_rados(options);
  const std::vector<Slice> slices = list_slices(*connection.cluster, filesystem_name);
  Totals totals;
  std::atomic<size_t> next_index = 0;
  const auto read_slices = [&] {
    for (size_t index = next_index++; index < slices.size(); index = next_index++) {
      connection.store->list_objects(slices[index].pool, slices[index].range, [&](store::ListPage& page) {
        read_page(*connection.store, page, slices[index].has_omap, totals);
        return true;
      });
    }
  };
  std::vector<std::future<void>> workers(thread_count);
  for (std::future<void>& worker : workers) worker = std::async(std::launch::async, read_slices);
  for (std::future<void>& worker : workers) worker.get();
  fmt::print("{{\"object_count\": {}, \"dentry_count\": {}}}\n", totals.object_count.load(),
             totals.dentry_count.load());
}

int run_command(int argc, char** argv) {
  store::ConnectionOptions options;
  std::string filesystem_name = "cephfs";
  size_t thread_count = std::thread::hardware_concurrency();
  std::vector<std::pair<std::string, std::string>> config_overrides;
  CLI::App app("Read a filesystem's evidence once through librados, without decoding it");
  app.add_option("--conf", options.conf_path, "Ceph configuration file");
  app.add_option("--fs", filesystem_name, "Filesystem name");
  app.add_option("--threads", thread_count, "Reading threads")->check(CLI::PositiveNumber);
  app.add_option("--clients", options.client_count, "librados client instances");
  app.add_option("--set", config_overrides, "A Ceph option and its value; repeatable");
  CLI11_PARSE(app, argc, argv);
  options.config_overrides.insert(config_overrides.begin(), config_overrides.end());
  read_evidence(options, filesystem_name, thread_count);
  return 0;
}

}  // namespace
}  // namespace nsrebuild::bench

int main(int argc, char** argv) {
  try {
    return nsrebuild::bench::run_command(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "read-evidence: %s\n", error.what());
    return 1;
  }
}
