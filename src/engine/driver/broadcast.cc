#include "engine/driver/broadcast.h"

#include "engine/runs/prefetch.h"
#include "engine/runs/run_reader.h"

namespace nsrebuild::engine {
namespace {

// The coordinator holds the dataset, and sends it once per row. With one core and 8 rows, that takes about
// 0.2 s for each MiB.
constexpr uint64_t kMaxBroadcastBytes = 4 << 20;
constexpr uint64_t kMaxWriteBatchBytes = 16 << 20;

}  // namespace

bool should_broadcast(const std::vector<RunInfo>& runs, uint64_t task_count, const Capacity& capacity) {
  return capacity.has_many_hosts() &&
         task_count > std::min<uint64_t>(4 * capacity.grid->count_rows(), capacity.grid->count_hosts() / 2) &&
         !runs.empty() && count_data_bytes(runs) * capacity.data_scale <= kMaxBroadcastBytes;
}

Broadcast::Broadcast(const JobContext& context, std::vector<RunInfo> runs,
                     std::shared_ptr<const HostGrid> grid)
    : grid_(std::move(grid)) {
  RunWriter writer(context, SIZE_MAX, {.inline_index_budget = 0});
  // A cursor alone would read runs of disjoint keys one after another.
  BlockCache cache(4 * kMaxBroadcastBytes);
  const RunSelection selection{runs};
  prefetch_blocks(context, {&selection, 1}, {.total_bytes = kMaxBroadcastBytes}, cache);
  for (const auto cursor = open_run_cursor(context, std::make_shared<std::vector<RunInfo>>(std::move(runs)),
                                           {}, kMaxBroadcastBytes, &cache);
       cursor->is_valid(); cursor->advance()) {
    writer.append_record(cursor->get_key(), cursor->get_payload());
  }
  copies_.assign(grid_->count_rows(), writer.finish_sequence().at(0));
  const std::string data = writer.take_objects().at(0).data;

  const std::shared_ptr<const store::OsdPlacement> placement = context.store.get_placement();
  const PrimaryHosts hosts = list_primary_hosts(*placement, context.location.pool);
  std::vector<RunPlacement> placements;
  placements.reserve(copies_.size());
  for (size_t row_index = 0; row_index < copies_.size(); ++row_index)
    placements.emplace_back(grid_->get_row_host(row_index, 0), placement, hosts);
  const size_t batch_size = std::max<size_t>(1, kMaxWriteBatchBytes / data.size());
  for (size_t begin = 0; begin < copies_.size(); begin += batch_size) {
    std::vector<RunPlacement::Object> objects;
    for (size_t index = begin; index < std::min(begin + batch_size, copies_.size()); ++index)
      objects.push_back({placements[index].choose_object_id(context), data});
    const std::vector<ObjectLocation> locations =
        placements[begin].write_objects(context, std::move(objects));
    for (size_t index = 0; index < locations.size(); ++index)
      copies_[begin + index].object_id = locations[index].object_id;
  }
  for (size_t index = 0; index < copies_.size(); ++index)
    copies_[index].copy_id = copies_[(index + 1) % copies_.size()].object_id;
}

const RunInfo& Broadcast::select_copy(std::string_view preferred_host, uint32_t task_index) const {
  return copies_[preferred_host.empty() ? task_index % copies_.size() : grid_->find_row(preferred_host)];
}

}  // namespace nsrebuild::engine
