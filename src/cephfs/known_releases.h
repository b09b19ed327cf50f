// The Ceph releases that write only encodings which the codec can decode. See journal/newer-releases.md.
#pragma once

#include <array>

namespace nsrebuild::cephfs {

// `release` has the major, minor and patch numbers. Minor 1 is a release candidate and 2 a stable series, all
// of whose patch releases are known. Minors 0 and 3 are development builds, whose encodings can be withdrawn.
constexpr bool is_known_release(const std::array<int, 3>& release) {
  return release < std::array{20, 3, 0} ||
         (release >= std::array{21, 1, 0} && release < std::array{21, 3, 0});
}

}  // namespace nsrebuild::cephfs
