#include "lab/simulation/sequence/site.h"

#include <spdlog/spdlog.h>

#include "lab/simulation/sequence/stored_metadata.h"
#include "lab/simulation/simulated_cluster.h"
#include "mount/errno_error.h"
#include "recovery/job_preconditions.h"
#include "store/forwarding_store.h"
#include "store/omap_paging.h"

namespace nsrebuild::lab {
namespace {

constexpr uint32_t kPgCount = 2;
constexpr uint64_t kHostCount = 2;
// Small pages give the scan checkpoints, and make omap reads paged.
constexpr MemoryStoreOptions kStoreOptions{.list_page_size = 12, .max_omap_entries = 8};

MemoryClusterState make_cluster_state(int32_t rank_count) {
  MemoryClusterState state = make_failed_filesystem_state(rank_count);
  state.osd_hosts = {"host0", "host1"};
  for (store::PoolInfo& pool : state.pools) pool.pg_count = kPgCount;
  return state;
}

bool is_filesystem_write(const store::WriteRequest& request) {
  return request.object.pool <= kSequenceDataPool && request.object.rados_namespace.empty();
}

bool is_file_data_write(const store::WriteRequest& request) {
  return is_filesystem_write(request) && request.object.pool == kSequenceDataPool &&
         (request.remove || request.truncate_size || !request.write_data.empty());
}

bool is_system_object_write(const store::WriteRequest& request) {
  const std::string& name = request.object.name;
  return is_filesystem_write(request) && (name.starts_with("mds") || name.starts_with("200."));
}

bool is_removal(const store::WriteRequest& request) { return request.remove; }
bool is_any_write(const store::WriteRequest& /*request*/) { return true; }

// An absent object equals an empty one: a late exclusive create may leave one, which is never linked.
auto read_contents(MemoryStore& store, const store::ObjectId& object) {
  std::vector<store::ReadRequest> requests{{.object = object,
                                            .data = store::ByteRange{},
                                            .xattrs = true,
                                            .omap_header = true,
                                            .omap_range = store::OmapRange{}}};
  const store::ReadResult result = store::read_all_pages(store, requests).front();
  return std::tuple(result.data, result.xattrs, result.omap_header, result.omap);
}

class ClusterClient : public SimulatedCluster {
 public:
  ClusterClient(const SiteProcess& process, Site& site, std::string address)
      : SimulatedCluster(*process.node, site.get_cluster()),
        process_(process),
        site_(site),
        address_(std::move(address)) {}

  void set_joinable(const std::string& /*filesystem_name*/, bool joinable) override {
    process_.node->run_operation(1, [&](size_t) { site_.set_joinable(joinable, &process_); });
  }

  std::vector<std::string> get_client_addresses() override { return {address_}; }

 private:
  const SiteProcess& process_;
  Site& site_;
  const std::string address_;
};

}  // namespace

// The store as the OSDs serve it to one client address. Late writes pass through it too.
class Site::OsdSession : public store::ForwardingStore {
 public:
  OsdSession(Site& site, const SiteProcess& process, std::string address)
      : ForwardingStore(site.store_), site_(site), process_(process), address_(std::move(address)) {}

  std::vector<store::WriteResult> write_batch(std::span<const store::WriteRequest> requests) override {
    std::vector<store::WriteResult> results;
    for (const store::WriteRequest& request : requests) results.push_back(apply_write(request));
    return results;
  }
  void notify_watchers(const store::ObjectId& object, std::string_view payload) override {
    if (!is_blocklisted()) site_.store_.notify_watchers(object, payload);
  }

 private:
  bool is_blocklisted() {
    bool is_listed = false;
    site_.cluster_.update_state(
        [&](const MemoryClusterState& state) { is_listed = state.blocklist.contains(address_); });
    return is_listed;
  }

  void check_operations(uint64_t /*count*/) override {
    if (is_blocklisted()) throw store::StoreError("this client is blocklisted", ESHUTDOWN);
  }

  store::WriteResult apply_write(const store::WriteRequest& request) {
    check_operations(1);
    MemoryStore& store = site_.store_;
    if (!is_filesystem_write(request)) {
      const store::WriteResult result = store.write_object(request);
      if (result.applied && site_.on_state_write) site_.on_state_write(process_, request);
      return result;
    }
    const auto prior_contents =
        site_.is_read_only_ ? std::optional(read_contents(store, request.object)) : std::nullopt;
    const store::WriteResult result = store.write_object(request);
    if (result.applied)
      spdlog::debug("{} {} {}", process_.name, request.remove ? "removes" : "writes", request.object.name);
    if (prior_contents && prior_contents != read_contents(store, request.object)) {
      site_.report_violation(
          fmt::format("{} changed object {} while the MDS was serving", process_.name, request.object.name));
    }
    return result;
  }

  Site& site_;
  const SiteProcess& process_;
  const std::string address_;
};

Site::Site(uint64_t seed)
    : simulator_(seed),
      store_(kStoreOptions),
      cluster_(make_cluster_state(simulator_.draw_one_of({1, 1, 1, 2})), &store_),
      base_options_{
          .max_latency = std::chrono::milliseconds(simulator_.draw_one_of({1, 1, 1, 10, 10, 100, 300})),
          .notification_loss_percent = simulator_.draw_one_of<uint64_t>({0, 0, 0, 0, 0, 10, 10, 100}),
          .orders_late_writes = true},
      network_(simulator_, store_, base_options_) {}

SiteProcess& Site::start_process(const std::string& name, ProcessBody body) {
  const size_t index = processes_.size();
  const std::string address = fmt::format("127.0.0.1:0/{}", index);
  SiteProcess& process = processes_.emplace_back(SiteProcess{fmt::format("process {} ({})", index, name)});
  process.osd_session = std::make_unique<OsdSession>(*this, process, address);
  SimulatedNode& node = network_.add_node(*process.osd_session);
  process.node = &node;
  const engine::WorkerOptions options{
      .host = fmt::format("host{}", index % kHostCount),
      .thread_count = simulator_.draw_one_of<uint32_t>({1, 2, 3}),
      .memory_limit_bytes = simulator_.draw_one_of<uint64_t>({96 << 10, 1 << 20, 1 << 30, 1 << 30}),
      .should_stop = [&node] { return node.should_stop(); }};
  spdlog::info("{} starts", process.name);
  simulator_.start_fiber(
      &node.get_process(), [this, &process, &node, address, options, body = std::move(body)] {
        try {
          ClusterClient cluster(process, *this, address);
          job::Backend backend(node, cluster, node.get_process());
          backend.check_mount_write = recovery::require_write_preconditions;
          body(backend, options);
        } catch (const Error& error) {
          process.error = error;
        } catch (const mount::ErrnoError& error) {
          process.error = Error(error.what());
        } catch (const std::exception& exception) {
          report_violation(fmt::format("{}: {}", process.name, exception.what()));
        }
        spdlog::info("{} ends: {}", process.name, process.error ? process.error->what() : "success");
        node.crash_node();
        process.has_ended = true;
      });
  return process;
}

// Uniform faults rarely strike between two particular writes, so most draws select a class of writes.
void Site::draw_faults(std::function<bool()> can_corrupt_runs) {
  NetworkOptions options = base_options_;
  if (simulator_.draw_chance(35)) {
    options.operations_per_fault = simulator_.draw_one_of<uint64_t>({15, 40, 120, 400});
    options.max_fault_count = simulator_.draw_below(7);
    options.fault_free_operation_count = simulator_.draw_below(simulator_.draw_one_of({1, 100, 400}));
    options.can_corrupt_runs = std::move(can_corrupt_runs);
  } else {
    options.is_fault_target =
        simulator_.draw_one_of({&is_filesystem_write, &is_filesystem_write, &is_file_data_write,
                                &is_file_data_write, &is_removal, &is_any_write});
    options.operations_per_fault = simulator_.draw_one_of<uint64_t>({1, 2, 4, 10});
    options.max_fault_count = simulator_.draw_below(3);
  }
  if (simulator_.draw_chance(50))
    options.fault_kinds = {Fault::kCrash, Fault::kCrashAll, Fault::kFreeze, Fault::kLateWrite};
  network_.set_options(std::move(options));
}

void Site::crash_at_system_object() {
  crash_at_write(is_system_object_write, simulator_.draw_one_of<uint64_t>({1, 2, 3}));
}

void Site::crash_during_publication() {
  crash_at_write(is_filesystem_write, simulator_.draw_one_of<uint64_t>({2, 3, 5}));
}

void Site::crash_at_write(bool (*is_target)(const store::WriteRequest&), uint64_t mean_write_count) {
  NetworkOptions options = base_options_;
  options.is_fault_target = is_target;
  options.operations_per_fault = mean_write_count;
  options.max_fault_count = 1;
  options.fault_kinds = {Fault::kCrashAll};
  network_.set_options(std::move(options));
}

void Site::set_joinable(bool joinable, const SiteProcess* process) {
  const store::FilesystemInfo filesystem = cluster_.get_filesystem(kFilesystemName);
  if (joinable && !filesystem.joinable && filesystem.up_ranks.empty()) opening_process_ = process;
  cluster_.set_joinable(kFilesystemName, joinable);
}

void Site::report_violation(std::string violation) {
  spdlog::error("violation: {}", violation);
  result_.violations.push_back(std::move(violation));
}

ScenarioResult Site::get_result() const {
  ScenarioResult result = result_;
  result.fault_counts = network_.get_fault_counts();
  result.operation_count = network_.get_operation_count();
  result.schedule_digest = simulator_.get_schedule_digest();
  return result;
}

}  // namespace nsrebuild::lab
