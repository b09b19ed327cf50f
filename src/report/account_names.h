// The names that this host has for users and groups. Each is escaped, and empty if there is none.
#pragma once

#include <cstdint>
#include <string>

namespace nsrebuild::report {

std::string find_user_name(uint32_t uid);
std::string find_group_name(uint32_t gid);

}  // namespace nsrebuild::report
