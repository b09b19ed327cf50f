// Finds the named files whose inode numbers are nearest to that of a nameless one. An MDS gives each client a
// range of 1,000 numbers, so the same client has often created them, just before and after.
#pragma once

#include <map>
#include <string>

#include "cephfs/types.h"
#include "store/object_store.h"

namespace nsrebuild::report {

// The paths that their backtraces have. Each is empty if no such file is within 1,000 numbers.
struct InodeNeighbors {
  std::string lower_path;
  std::string higher_path;
};

class NeighborFinder {
 public:
  NeighborFinder(store::ObjectReader& reader, store::PoolId first_data_pool)
      : reader_(reader), pool_(first_data_pool) {}

  InodeNeighbors find_neighbors(cephfs::InodeNumber inode);
  // Whether a result has lacked paths because of the limit on reads or a failed read.
  bool is_incomplete() const { return is_incomplete_; }

 private:
  using Block = std::map<cephfs::InodeNumber, std::string>;

  const Block& read_block(uint64_t block_index);

  store::ObjectReader& reader_;
  store::PoolId pool_;
  std::map<uint64_t, Block> blocks_;
  size_t path_count_ = 0;  // In blocks_.
  bool is_incomplete_ = false;
};

}  // namespace nsrebuild::report
