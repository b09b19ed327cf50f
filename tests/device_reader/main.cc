// read-devices: runs the device reader on OSDs of a test cluster, and prints the result as JSON.
//   compare  scans repeatedly, and compares each accepted PG with librados. The pools must not change.
//   states   prints the state of each copy of a PG.
//   measure  scans once, and prints the costs.
#include <fmt/format.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <future>
#include <iostream>
#include <mutex>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>

#include "object_summary.h"
#include "store/placement.h"
#include "store/rados.h"

namespace nsrebuild::bluestore {
namespace {

using nlohmann::json;

struct Options {
  std::vector<std::filesystem::path> osd_directories;
  std::set<store::PoolId> pools;
  std::set<store::PoolId> erasure_coded_pools;
  std::vector<uint64_t> memory_limits_mib{64};
  int thread_count = 1;
  int scan_count = 1;
  int max_pause_ms = 0;
  bool waits_for_input = false;
  bool skips_validation = false;
  uint64_t seed = 0;
  std::string log_marker;
};

std::unique_ptr<OsdReader> open_reader(const Options& options, size_t osd_index, uint64_t memory_limit_mib) {
  const auto find_device = [&](const char* name) {
    const std::filesystem::path path = options.osd_directories[osd_index] / name;
    return exists(path) ? path.string() : "";
  };
  return open_osd({.block_path = find_device("block"),
                   .db_path = find_device("block.db"),
                   .wal_path = find_device("block.wal"),
                   .identity = read_osd_identity(find_device("block")),
                   .pools = options.pools,
                   .memory_limit_bytes = memory_limit_mib << 20,
                   .thread_count = static_cast<uint32_t>(options.thread_count),
                   .log_marker_prefix = options.log_marker,
                   .skips_validation_for_test = options.skips_validation});
}

void run_threads(int thread_count, const std::function<void()>& run) {
  std::vector<std::future<void>> threads(thread_count);
  for (std::future<void>& thread : threads) thread = std::async(std::launch::async, run);
  for (std::future<void>& thread : threads) thread.get();
}

// Thread-safe.
class Report {
 public:
  void add_count(const std::string& name, uint64_t count = 1) {
    const std::lock_guard lock(mutex_);
    counts_[name] += count;
  }

  void add_message(const std::string& kind, const std::string& message) {
    const std::lock_guard lock(mutex_);
    messages_[kind].push_back(message);
  }

  void add_statistics(const ReaderStatistics& statistics) {
    add_count("read_count", statistics.read_count);
    add_count("read_bytes", statistics.read_bytes);
    add_count("invalidated_read_count", statistics.invalidated_read_count);
    add_count("table_open_count", statistics.table_open_count);
    add_count("wal_pass_count", statistics.wal_pass_count);
    add_count("replayed_wal_bytes", statistics.replayed_wal_bytes);
    add_count("wal_memory_bytes", statistics.wal_memory_bytes);
  }

  json convert_to_json() const { return {{"counts", counts_}, {"messages", messages_}}; }

 private:
  std::mutex mutex_;
  std::map<std::string, uint64_t> counts_;
  std::map<std::string, std::vector<std::string>> messages_;
};

// Its messages have the kinds "wrong", "failed" (an error that no running OSD justifies) and "rejected".
class Comparison {
 public:
  explicit Comparison(const Options& options) : options_(options) {
    const store::RadosConnection connection =
        store::connect_to_rados({.operation_timeout = std::chrono::minutes(3), .client_count = 1});
    for (const store::PoolId pool : options.pools)
      expected_objects_[pool] =
          summarize_pool(*connection.store, pool, !options.erasure_coded_pools.contains(pool));
    // The threads share these readers, which continue their replays. Every other scan opens its own.
    for (size_t index = 0; index < options.osd_directories.size(); ++index)
      shared_readers_.push_back(open_reader(options, index, options.memory_limits_mib.back()));
  }

  json run_scans() {
    std::atomic<int> next_index = 0;
    run_threads(options_.thread_count, [&] {
      for (int index = next_index++; index < options_.scan_count; index = next_index++) run_scan(index);
    });
    for (const auto& reader : shared_readers_) report_.add_statistics(reader->get_statistics());
    return report_.convert_to_json();
  }

 private:
  void run_scan(int scan_index) {
    std::mt19937_64 random(options_.seed << 32 | scan_index);
    const size_t osd_index = scan_index % shared_readers_.size();
    const std::vector<uint64_t>& limits = options_.memory_limits_mib;
    const std::unique_ptr<OsdReader> own_reader =
        random() % 2 == 0 ? open_reader(options_, osd_index, limits[random() % limits.size()]) : nullptr;
    OsdReader& reader = own_reader ? *own_reader : *shared_readers_[osd_index];
    std::vector<PgId> ids;
    report_error(fmt::format("osd.{}", osd_index), [&] { ids = reader.list_pgs(); });
    std::ranges::shuffle(ids, random);
    for (const PgId id : ids) {
      const std::string subject = fmt::format("osd.{} PG {}", osd_index, format_pg_id(id));
      // A scan has two pauses on average.
      report_error(subject, [&] { compare_pg(reader, id, subject, random() % ids.size() < 2, random); });
    }
    report_.add_count("scan_count");
    if (own_reader) report_.add_statistics(own_reader->get_statistics());
  }

  void report_error(const std::string& subject, const std::function<void()>& read) {
    try {
      read();
    } catch (const store::StoreError& error) {
      // Repeated backfills can put more of one PG into the WAL than the smallest memory limit holds.
      const bool is_rejection = std::set{EBUSY, ENOENT, ENOMEM}.contains(error.get_error_number());
      report_.add_message(is_rejection ? "rejected" : "failed", subject + ": " + error.what());
    }
  }

  std::span<const ObjectSummary> get_expected_objects(store::PoolId pool, store::HashRange range) const {
    const std::vector<ObjectSummary>& objects = expected_objects_.at(pool);
    return {std::ranges::lower_bound(objects, range.first, {}, &ObjectSummary::position),
            std::ranges::upper_bound(objects, range.last, {}, &ObjectSummary::position)};
  }

  void pause_reader(std::mt19937_64& random) {
    if (options_.waits_for_input) {
      std::cout << "paused" << std::endl;
      std::cin.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(random() % (options_.max_pause_ms + 1)));
  }

  void compare_pg(OsdReader& reader, PgId id, const std::string& subject, bool pauses,
                  std::mt19937_64& random) {
    const std::unique_ptr<PgCursor> cursor = reader.open_pg(id);
    const std::span expected = get_expected_objects(id.pool, cursor->get_first_state().range);
    uint64_t step_count = 1;
    for (const ObjectSummary& object : expected) {
      step_count += 1 + object.omap_entry_count;
      // The test's last change of each PG leaves an object, so a copy that lacks its version is stale.
      if (object.user_version > cursor->get_first_state().last_user_version)
        throw store::StoreError("the copy is stale", EBUSY);
    }
    uint64_t steps_before_pause = pauses ? random() % (step_count / 2 + 1) : UINT64_MAX;
    const auto count_step = [&] {
      if (steps_before_pause-- == 0) pause_reader(random);
    };
    std::vector<ObjectSummary> objects;
    for (count_step(); const ListedObject* object = cursor->read_next_object(); count_step()) {
      std::optional<ObjectSummary> summary = summarize_object(*cursor, *object, count_step);
      if (!summary) throw store::StoreError(object->key.name + " is not decoded or has changed", EIO);
      objects.push_back(std::move(*summary));
    }
    const bool is_in_order = std::ranges::is_sorted(objects, {}, &ObjectSummary::position);
    std::ranges::sort(objects);
    const auto [object, expected_object] = std::ranges::mismatch(objects, expected);
    if (!is_in_order || object != objects.end() || expected_object != expected.end()) {
      report_.add_message(
          "wrong",
          fmt::format("{}: read {}, expected {}", subject,
                      object == objects.end() ? "nothing" : describe_object(*object),
                      expected_object == expected.end() ? "nothing" : describe_object(*expected_object)));
    }
    report_.add_count("pg_count");
    report_.add_count("head_count", cursor->get_counts().head_count);
    report_.add_count("whiteout_count", cursor->get_counts().whiteout_count);
    report_.add_count("clone_count", cursor->get_counts().clone_count);
  }

  static std::string describe_object(const ObjectSummary& object) {
    return fmt::format("{} of version {} with {} clones, {} omap entries and digest {:x}", object.name,
                       object.user_version, object.clone_count, object.omap_entry_count, object.digest);
  }

  const Options& options_;
  std::map<store::PoolId, std::vector<ObjectSummary>> expected_objects_;
  std::vector<std::unique_ptr<OsdReader>> shared_readers_;
  Report report_;
};

bool has_log_marker(OsdReader& reader, PgId id, std::string_view marker) {
  try {
    return reader.open_marked_pg(id.pool, id.index, marker) != nullptr;
  } catch (const store::StoreError& error) {
    if (error.get_error_number() != ESTALE) throw;
    return false;
  }
}

json read_states(const Options& options) {
  const std::unique_ptr<OsdReader> reader = open_reader(options, 0, options.memory_limits_mib.back());
  json states = json::object();
  for (const PgId id : reader->list_pgs()) {
    const PgState state = reader->read_pg_state(id);
    states[format_pg_id(id)] = {
        {"last_update", fmt::format("{}'{}", state.last_update.epoch, state.last_update.version)},
        {"last_user_version", state.last_user_version},
        {"last_epoch_started", state.last_epoch_started},
        {"object_count", state.object_count ? json(*state.object_count) : json()},
        {"incompleteness", find_incompleteness(state).value_or("")},
        {"has_log_marker", !options.log_marker.empty() && has_log_marker(*reader, id, options.log_marker)}};
  }
  return states;
}

int64_t get_peak_memory_mib() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss / 1024;
}

json measure_scan(const Options& options) {
  const int64_t initial_memory_mib = get_peak_memory_mib();
  const auto start_time = std::chrono::steady_clock::now();
  const std::clock_t start_clock = std::clock();
  const auto get_cpu_seconds = [&] {
    return static_cast<double>(std::clock() - start_clock) / CLOCKS_PER_SEC;
  };
  const std::unique_ptr<OsdReader> reader = open_reader(options, 0, options.memory_limits_mib.back());
  std::vector<PgId> ids = reader->list_pgs();
  // The order of the scan's tasks.
  std::ranges::sort(ids, {}, [](PgId id) { return std::pair(id.pool, store::reverse_bits(id.index)); });
  const double open_cpu_seconds = get_cpu_seconds();
  const std::chrono::duration<double> open_duration = std::chrono::steady_clock::now() - start_time;
  Report report;
  std::atomic<size_t> next_index = 0;
  run_threads(options.thread_count, [&] {
    for (size_t index = next_index++; index < ids.size(); index = next_index++) {
      const std::unique_ptr<PgCursor> cursor = reader->open_pg(ids[index]);
      uint64_t entry_count = 0;
      while (cursor->read_next_object() != nullptr) {
        cursor->read_omap_header();
        cursor->read_omap([&](std::string_view, std::string_view) { return ++entry_count != 0; });
      }
      report.add_count("head_count", cursor->get_counts().head_count);
      report.add_count("omap_entry_count", entry_count);
    }
  });
  report.add_statistics(reader->get_statistics());

  json result = report.convert_to_json()["counts"];
  result["open_cpu_seconds"] = open_cpu_seconds;
  result["open_seconds"] = open_duration.count();
  result["cpu_seconds"] = get_cpu_seconds();
  result["seconds"] = std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
  result["added_memory_mib"] = get_peak_memory_mib() - initial_memory_mib;
  return result;
}

int run_command(int argument_count, char** arguments) {
  Options options;
  std::string command;
  CLI::App app("Runs the device reader on OSDs of a test cluster");
  app.add_option("COMMAND", command)->required()->check(CLI::IsMember({"compare", "states", "measure"}));
  app.add_option("--osds", options.osd_directories, "Data directories; only compare takes several")
      ->required();
  app.add_option("--pools", options.pools, "Pool ids")->required();
  app.add_option("--erasure-coded-pools", options.erasure_coded_pools, "Those of --pools that have no omaps");
  app.add_option("--memory-mib", options.memory_limits_mib, "Memory limits, of which each scan picks one");
  app.add_option("--threads", options.thread_count);
  app.add_option("--scans", options.scan_count, "Scans of all PGs of one OSD");
  app.add_option("--max-pause-ms", options.max_pause_ms, "The longest pause inside a PG");
  app.add_flag("--wait-for-input", options.waits_for_input, "At each pause, print a line and read one");
  app.add_flag("--skip-validation", options.skips_validation, "Do not check reads against the BlueFS log");
  app.add_option("--seed", options.seed);
  app.add_option("--log-marker", options.log_marker, "Bytes to search for in each PG's log");
  CLI11_PARSE(app, argument_count, arguments);
  const json result = command == "compare"  ? Comparison(options).run_scans()
                      : command == "states" ? read_states(options)
                                            : measure_scan(options);
  std::cout << result.dump(-1, ' ', true, json::error_handler_t::replace) << std::endl;
  return 0;
}

}  // namespace
}  // namespace nsrebuild::bluestore

int main(int argument_count, char** arguments) try {
  return nsrebuild::bluestore::run_command(argument_count, arguments);
} catch (const std::exception& error) {
  std::fprintf(stderr, "read-devices: %s\n", error.what());
  return 1;
}
