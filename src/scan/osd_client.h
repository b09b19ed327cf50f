// The agent's side of the scan path that runs in the OSD.
#pragma once

#include "scan/osd_protocol.h"
#include "scan/pool_walker.h"

namespace nsrebuild::scan {

class OsdClient {
 public:
  // `range` is within one PG, unless that PG has been split since the task was created.
  OsdClient(store::ObjectReader& reader, const PoolTask& task, store::HashRange range);

  // Returns the batch that follows the previous one. Returns nothing at the end of the range, if the OSD
  // cannot provide the batch, or if the reply is not that batch.
  std::optional<Batch> fetch_batch();
  // The positions that no batch has covered. Nothing if there are none.
  std::optional<store::HashRange> get_remaining_range() const;

 private:
  std::vector<store::ObjectId> list_targets(store::HashRange range) const;

  store::ObjectReader& reader_;
  PoolTask task_;
  uint64_t next_position_;
  uint32_t last_position_;
  std::vector<store::ObjectId> targets_;  // A call needs an existing object of the PG. The last is in use.
};

}  // namespace nsrebuild::scan
