// Keeps the filesystem's former clients from overwriting a mount's writes.
#pragma once

#include "job/backend.h"

namespace nsrebuild::mount {

// Either function may be empty.
struct ClientFence {
  job::WriteCheck enforce;  // Called before the lease is requested. Throws Error(kRefused) to refuse writes.
  job::WriteCheck restore;  // Called periodically while the lease is held.
};

}  // namespace nsrebuild::mount
