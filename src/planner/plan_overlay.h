// Reads the filesystem's objects as they are before or after publication, whatever has been published so far.
// Not thread-safe.
#pragma once

#include "engine/task.h"
#include "plan/plan.h"

namespace nsrebuild::planner {

class PlanOverlay : public store::ObjectReader {
 public:
  using Side = std::optional<std::string> plan::ValueChange::*;

  // `side` is &ValueChange::prior or &ValueChange::planned.
  PlanOverlay(engine::DatasetReader& plan, store::ObjectReader& reader, Side side)
      : changes_(plan.open_table(plan::kObjectChangesDataset)), reader_(reader), side_(side) {}

  // Not supported: throws Error.
  void list_objects(store::PoolId pool, store::HashRange range,
                    const std::function<bool(store::ListPage&)>& consume) override;
  // Overlays `exists`, the xattrs, the omap and its header, and `data`, which must be requested whole.
  std::vector<store::ReadResult> read_batch(std::span<const store::ReadRequest> requests) override;

 private:
  void overlay_change(const plan::ObjectChange& change, const store::ReadRequest& request,
                      store::ReadResult& result) const;

  std::unique_ptr<engine::RecordTable<plan::ObjectChange>> changes_;
  store::ObjectReader& reader_;
  Side side_;
};

}  // namespace nsrebuild::planner
