#include "lab/simulation/hosts/host_devices.h"

namespace nsrebuild::lab {
namespace {

constexpr uint64_t kItemsPerBatch = 4096;

class HostReader : public scan::DeviceReader {
 public:
  HostReader(const HostEnvironment& environment, Host& host, int32_t osd)
      : environment_(environment),
        host_(host),
        osd_(osd),
        open_mutex_(environment.simulator.get_current_process()->create_mutex()) {}

  std::unique_ptr<scan::BatchStream> start_stream(const scan::DeviceRequest& request) override {
    return std::make_unique<Stream>(*this, request.batch);
  }

 private:
  class Stream : public scan::BatchStream {
   public:
    Stream(HostReader& reader, scan::BatchRequest request) : reader_(reader), request_(std::move(request)) {}

    std::optional<scan::DeviceReply> wait_for_reply(engine::Duration /*timeout*/) override {
      if (!std::exchange(is_open_, true)) reader_.open_pg();
      scan::DeviceReply reply = reader_.read_batch(request_);
      request_.range.first = reply.batch.next_position;
      return reply;
    }

   private:
    HostReader& reader_;
    scan::BatchRequest request_;
    bool is_open_ = false;
  };

  // The first stream waits for the process and for the replay of the WAL, and the others for that stream.
  void open_pg() {
    const CostModel& costs = environment_.parameters.costs;
    {
      const std::lock_guard lock(*open_mutex_);
      if (!std::exchange(is_open_, true)) environment_.network.wait_for_work(host_, costs.device_open_us);
    }
    environment_.network.wait_for_work(host_, costs.device_pg_open_us);
  }

  scan::DeviceReply read_batch(const scan::BatchRequest& request) {
    if (host_.is_dead ||
        std::ranges::count(environment_.osds.find_acting_osds(request.pool, request.range.first), osd_) == 0)
      return {scan::DeviceFailure::kUnprovenCopy, "the OSD does not serve the PG"};
    const HostSimulationParameters& parameters = environment_.parameters;
    const uint64_t items_per_object = count_items_per_object(parameters, request.pool);
    scan::Batch batch =
        environment_.objects.build_batch(request, (kItemsPerBatch + items_per_object - 1) / items_per_object);
    const uint64_t item_count = batch.listed_count * items_per_object;
    environment_.network.wait_for_work(host_,
                                       parameters.costs.device_item_us * static_cast<double>(item_count));
    return {.batch = std::move(batch)};
  }

  const HostEnvironment& environment_;
  Host& host_;
  const int32_t osd_;
  const std::unique_ptr<engine::Mutex> open_mutex_;
  bool is_open_ = false;
};

}  // namespace

std::set<int32_t> HostDevices::discover_osds() {
  std::set<int32_t> osds;
  for (uint32_t osd = 0; osd < environment_.osds.count_osds(); ++osd) {
    if (&environment_.osds.get_osd_host(osd) == &host_) osds.insert(static_cast<int32_t>(osd));
  }
  return osds;
}

std::unique_ptr<scan::DeviceReader> HostDevices::start_reader(int32_t osd,
                                                              const scan::ReaderLimits& /*limits*/) {
  return std::make_unique<HostReader>(environment_, host_, osd);
}

}  // namespace nsrebuild::lab
