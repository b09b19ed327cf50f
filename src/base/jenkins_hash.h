// The string hash that places objects in PGs and dentries in dirfrags.
#pragma once

#include <cstdint>
#include <string_view>

namespace nsrebuild {

// Ceph's "rjenkins": Bob Jenkins' public-domain lookup2, with initial value 0.
uint32_t hash_rjenkins(std::string_view text);

}  // namespace nsrebuild
