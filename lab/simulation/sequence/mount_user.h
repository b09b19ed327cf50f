// `nsrebuild mount --read-write` without FUSE, and a user who writes through it.
#pragma once

#include "lab/simulation/sequence/model.h"
#include "lab/simulation/sequence/site.h"

namespace nsrebuild::lab {

// Mounts, runs random operations one at a time, and unmounts. Reports each request and reply to `model`.
void run_mount_user(Site& site, Model& model, const job::Backend& backend,
                    const std::function<bool()>& should_stop);

}  // namespace nsrebuild::lab
