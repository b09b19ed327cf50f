#include "report/account_names.h"

#include <grp.h>
#include <pwd.h>

#include "base/text.h"

namespace nsrebuild::report {

std::string find_user_name(uint32_t uid) {
  const passwd* user = getpwuid(uid);
  return user == nullptr ? "" : escape_name(user->pw_name);
}

std::string find_group_name(uint32_t gid) {
  const group* entry = getgrgid(gid);
  return entry == nullptr ? "" : escape_name(entry->gr_name);
}

}  // namespace nsrebuild::report
