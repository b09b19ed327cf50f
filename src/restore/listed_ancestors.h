// Compares the surviving directories above the lost inodes with their lines in a listing.
#pragma once

#include <map>
#include <set>

#include "restore/listing_reader.h"
#include "restore/parallel_mds.h"

namespace nsrebuild::restore {

// A field is absent if the line does not show it, or has a name that this host does not know.
struct ListedDirectory {
  uint32_t permissions = 0;
  std::optional<uint32_t> uid;
  std::optional<uint32_t> gid;
  std::optional<std::string> access_acl;
};

ListedDirectory parse_listed_directory(const ListingEntry& entry);

// Returns those of `directories` that more users can search than in the listing, so that a lost journal may
// have had their change. One whose ctime is between the listing and the job has changed since, and is not
// outdated.
std::set<uint64_t> find_outdated_directories(const std::map<uint64_t, ListedDirectory>& directories,
                                             int64_t listing_time_ns, int64_t job_start_time_ns,
                                             const ParallelMds& mds);

}  // namespace nsrebuild::restore
