// Limits the attempts that read from one host. When a host's OSDs are the bottleneck, more attempts only
// queue behind one another, time out and repeat their work: see journal/engine-coordination.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <limits>
#include <string>
#include <string_view>

namespace nsrebuild::engine {

// By host, how many OSDs its working agent can read at once. Hosts without device access are omitted.
using DeviceHosts = absl::flat_hash_map<std::string, uint32_t>;

// The host names must outlive this object. The empty name, of tasks that prefer no host, has no limit.
class HostLoad {
 public:
  // A host gets `share_count` times its share of the job's threads.
  HostLoad(size_t thread_count, size_t host_count, size_t share_count = 2)
      : slot_count_(share_count *
                    std::max<size_t>(1, (thread_count + host_count / 2) / std::max<size_t>(1, host_count))) {}

  void add_attempt(std::string_view host) { ++attempt_counts_[host]; }

  size_t count_free_slots(std::string_view host) const {
    if (host.empty()) return std::numeric_limits<size_t>::max();
    const auto found = attempt_counts_.find(host);
    return slot_count_ - (found == attempt_counts_.end() ? 0 : std::min(slot_count_, found->second));
  }

 private:
  size_t slot_count_;
  absl::flat_hash_map<std::string_view, size_t> attempt_counts_;
};

}  // namespace nsrebuild::engine
