// Reads the stored snapshot dentries of chosen names, from many dirfrags at a time.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "store/object_store.h"

namespace nsrebuild::planner {

class StoredSnapshotDentries {
 public:
  using Entries = std::map<std::string, std::string>;  // Omap keys and values.

  // `key_count` is the number of keys in `dirfrag`. Call it once for each dirfrag.
  void request_names(const store::ObjectId& dirfrag, std::set<std::string, std::less<>> names,
                     uint64_t key_count);
  // Each round reads one page of every unfinished key prefix. The pages take about `memory_bytes`.
  void execute(store::ObjectReader& reader, uint64_t memory_bytes);
  // Empty for a dirfrag that was not requested.
  const Entries& get_entries(const store::ObjectId& dirfrag) { return dirfrags_[dirfrag].entries; }

 private:
  struct Dirfrag {
    std::set<std::string, std::less<>> names;
    Entries entries;
  };

  std::map<store::ObjectId, Dirfrag> dirfrags_;
  std::vector<store::ReadRequest> requests_;
  std::vector<std::string> end_keys_;  // For each request, a key above those that it needs. Empty for none.
};

}  // namespace nsrebuild::planner
