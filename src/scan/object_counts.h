// The accounting of listed objects.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "base/serialize.h"

namespace nsrebuild::scan {

enum class Category : uint8_t {
  kDataWithBacktrace,
  kDataWithCorruptBacktrace,
  kDataWithoutBacktrace,  // Index 0 without a `parent` xattr, as all data in a RADOS namespace is.
  kDataBeyondFirstObject,
  kDirfrag,
  kEmptyDirfrag,  // No header, key or backtrace.
  kBaseInode,
  kCorruptBaseInode,
  kJournalOrPurgeQueue,
  kTable,
  kSnapshotWhiteout,
  kUnrecognized,
};

// Indexed by Category.
constexpr std::array<std::string_view, 12> kCategoryNames = {"data_with_backtrace",
                                                             "data_with_corrupt_backtrace",
                                                             "data_without_backtrace",
                                                             "data_beyond_first_object",
                                                             "dirfrag",
                                                             "empty_dirfrag",
                                                             "base_inode",
                                                             "corrupt_base_inode",
                                                             "journal_or_purge_queue",
                                                             "table",
                                                             "snapshot_whiteout",
                                                             "unrecognized"};
static_assert(kCategoryNames.size() == static_cast<size_t>(Category::kUnrecognized) + 1);

struct ObjectCounts {
  std::vector<uint64_t> by_category = std::vector<uint64_t>(kCategoryNames.size());
  uint64_t dentry_count = 0;
  // The sum of 32-bit hashes of what has been read of each dirfrag and data object. Only with the attributes
  // of all later data objects is it the same on every scan path.
  uint64_t checksum = 0;
  NSREBUILD_FIELDS(by_category, dentry_count, checksum)

  void count_object(Category category) { ++by_category[static_cast<size_t>(category)]; }
};

}  // namespace nsrebuild::scan
