// Contacts a host's peers in the grid while it scans. The first message to a host costs a connection, and on
// some networks seconds, which would otherwise delay the first shuffle. See journal/engine-shuffle.md.
#pragma once

#include <atomic>

#include "engine/runs/run_placement.h"

namespace nsrebuild::engine {

// Not thread-safe.
class PeerContacts {
 public:
  ~PeerContacts() { is_stopping_ = true; }

  // Reads an absent object on each peer of `host`, in a thread of its own, unless it has done so recently. It
  // assumes that each of `hosts` has an agent. The store of `context` must outlive this object.
  void refresh_contacts(const JobContext& context, const std::string& host, const PrimaryHosts& hosts);

 private:
  std::optional<Duration> contact_time_;
  std::atomic<bool> is_stopping_ = false;
  std::unique_ptr<Thread> thread_;
};

}  // namespace nsrebuild::engine
