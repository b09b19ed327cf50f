// The contents of a purge queue's header object that keep its rank read-only: see recovery/read_only_rank.h.
#pragma once

#include <string_view>

namespace nsrebuild::cephfs {

// No MDS can decode it. It stands for the header of an empty queue.
constexpr std::string_view kReadOnlyPurgeQueueHeader = "unfinished recovery: run nsrebuild recover";

}  // namespace nsrebuild::cephfs
