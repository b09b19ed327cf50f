// The object in a filesystem's metadata pool that says where the jobs are that have written to it. Neither
// another --state-pool nor a recreated MDS map, which changes the filesystem's id, hides them then.
//
// It is in a RADOS namespace of its own, which the MDS and the stock tools never read.
#pragma once

#include <optional>

#include "job/backend.h"

namespace nsrebuild::job {

// The jobs of one filesystem in one state pool. They are numbered consecutively.
struct JobSeries {
  store::PoolId state_pool = -1;
  int64_t filesystem_id = 0;  // The id that the filesystem had when the first job was created.
  NSREBUILD_FIELDS(state_pool, filesystem_id)
  bool operator==(const JobSeries&) const = default;
};

// One version of the object. A change fails, and returns false, if the object has been written since.
class StatePointer {
 public:
  // Reads the object. Throws Error(kRefused) if it is corrupt.
  StatePointer(const Backend& backend, store::PoolId metadata_pool);

  const std::optional<JobSeries>& get_series() const { return series_; }

  // Whether the last job that wrote has reopened the filesystem, so that no later job depends on the series.
  bool is_finished() const { return is_finished_; }

  // Gives the object a new version even if it already names `series`.
  bool store_series(const JobSeries& series, bool is_finished = false) const;
  bool remove_object() const;

 private:
  store::ObjectStore& store_;
  store::ObjectId object_;
  std::optional<uint64_t> version_;
  std::optional<JobSeries> series_;
  bool is_finished_ = false;
};

}  // namespace nsrebuild::job
