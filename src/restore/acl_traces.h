// Finds the ACL that a lost inode had, for a source that cannot show one: see journal/listing-matching.md.
#pragma once

#include <map>
#include <mutex>

#include "restore/lost_inode.h"

namespace nsrebuild::restore {

// It is thread-safe.
class AclTraces {
 public:
  AclTraces(const LostInodes& inodes, const store::MdsClient& client) : inodes_(inodes), client_(client) {}

  // Returns an ACL that the inode has probably inherited or passed on. Empty if there is no trace of one.
  std::string find_acl(const LostInode& lost) const;

 private:
  // What the intact inodes at the top of a lost directory's subtree have.
  struct Sample {
    std::string default_acl;  // Of any of them.
    std::string common_acl;   // Empty unless each has an ACL, as those do that inherit one.
  };

  std::string read_acl(uint64_t inode, const char* xattr_name) const;
  Sample read_sample(uint64_t directory) const;
  Sample get_sample(uint64_t directory) const;

  const LostInodes& inodes_;
  const store::MdsClient& client_;
  mutable std::mutex mutex_;
  mutable std::map<uint64_t, Sample> samples_;
};

}  // namespace nsrebuild::restore
