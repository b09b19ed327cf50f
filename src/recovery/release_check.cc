#include "recovery/release_check.h"

#include "cephfs/envelope.h"
#include "cephfs/known_releases.h"

namespace nsrebuild::recovery {
namespace {

// An agent can outlive an upgrade of the cluster.
constexpr std::chrono::seconds kAnswerLifetime{10};

}  // namespace

ReleaseCheck::ReleaseCheck(store::Cluster& cluster) : cluster_(cluster) {
  cephfs::set_newer_release_query([this] { return may_have_newer_release(); });
}

ReleaseCheck::~ReleaseCheck() { cephfs::set_newer_release_query(nullptr); }

bool ReleaseCheck::may_have_newer_release() {
  const std::lock_guard lock(mutex_);
  if (const auto now = std::chrono::steady_clock::now(); now >= expiry_time_) {
    const std::optional<store::Release> release = cluster_.query_newest_release();
    has_only_known_releases_ = release && cephfs::is_known_release(*release);
    expiry_time_ = now + kAnswerLifetime;
  }
  return !has_only_known_releases_;
}

}  // namespace nsrebuild::recovery
