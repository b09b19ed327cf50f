// The logged transactions that write several dirfrags. A logged transaction takes effect even if its mount is
// killed, so readers show all of its steps, and never a renamed inode under both names. Immutable.
#pragma once

#include "mount/transaction.h"

namespace nsrebuild::mount {

class LoggedWrites {
 public:
  // Reads the write log of `job`.
  explicit LoggedWrites(const job::RecoveryJob& job);

  // Applies to `page`, the result of `request`, the omap changes that its dirfrag has yet to receive. The
  // keys of `page` are then unsorted.
  void overlay_page(const store::ReadRequest& request, store::ReadResult& page) const;

 private:
  std::map<store::ObjectId, WriteStep> steps_;  // No two logged transactions have a dirfrag in common.
};

}  // namespace nsrebuild::mount
