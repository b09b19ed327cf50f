// The sizes and data objects of files. They repeat with a fixed period, so that the bytes and objects of any
// range of files, and with them the recursive statistics of any directory, take O(1) time.
#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "lab/generator/parameters.h"

namespace nsrebuild::lab {

constexpr uint32_t kFileObjectSize = 4 << 20;

// Every file is sparse: each of its objects is `object_length` bytes long, and the last one ends the file.
struct FileShape {
  uint32_t object_count = 1;
  uint32_t object_stride = 1;  // The file has the objects 0, object_stride, 2 * object_stride and so on.
  uint32_t object_length = 0;

  uint64_t get_size() const {
    return uint64_t{object_count - 1} * object_stride * kFileObjectSize + object_length;
  }
};

// Files and data objects are identified by their ordinals.
class FileShapes {
 public:
  explicit FileShapes(const NamespaceParameters& parameters);

  const FileShape& get_shape(uint64_t file) const { return shapes_[file % kPeriod]; }
  uint64_t count_bytes_before(uint64_t file) const { return sum_before(bytes_before_, file); }
  uint64_t count_objects_before(uint64_t file) const { return sum_before(objects_before_, file); }
  // Returns the file that has data object `object`, and the object's ordinal within that file.
  std::pair<uint64_t, uint32_t> locate_object(uint64_t object) const;

 private:
  static constexpr uint64_t kPeriod = 4093;

  static uint64_t sum_before(const std::vector<uint64_t>& prefix_sums, uint64_t file) {
    return file / kPeriod * prefix_sums.back() + prefix_sums[file % kPeriod];
  }

  std::vector<FileShape> shapes_;
  std::vector<uint64_t> bytes_before_{0};
  std::vector<uint64_t> objects_before_{0};
};

}  // namespace nsrebuild::lab
