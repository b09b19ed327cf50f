// The pool that holds a filesystem's backups. It has the application tag of a state pool, but never a job.
#pragma once

#include <string>

namespace nsrebuild::job {

inline std::string get_backup_pool_name(const std::string& filesystem_name) {
  return "nsrebuild." + filesystem_name + ".backups";
}

}  // namespace nsrebuild::job
