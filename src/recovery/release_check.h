// Tells the codec whether the cluster has a Ceph release that it does not know. Monitors are upgraded before
// MDS daemons and never downgraded, so without one, an encoding that looks newer is damage.
#pragma once

#include <chrono>
#include <mutex>

#include "store/cluster.h"

namespace nsrebuild::recovery {

// While it exists, it answers the query of cephfs::set_newer_release_query.
class ReleaseCheck {
 public:
  explicit ReleaseCheck(store::Cluster& cluster);
  ReleaseCheck(const ReleaseCheck&) = delete;
  ReleaseCheck& operator=(const ReleaseCheck&) = delete;
  ~ReleaseCheck();

 private:
  bool may_have_newer_release();

  store::Cluster& cluster_;
  std::mutex mutex_;
  std::chrono::steady_clock::time_point expiry_time_;  // Of has_only_known_releases_.
  bool has_only_known_releases_ = false;
};

}  // namespace nsrebuild::recovery
