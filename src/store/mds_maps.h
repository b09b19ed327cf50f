// The current MDS maps, and what the past ones show about the last failure of a filesystem's ranks.
#pragma once

#include <mutex>

#include "store/cluster.h"
#include "store/rados_client.h"

namespace nsrebuild::store {

// Thread-safe. See Cluster for the methods of the same names.
class MdsMapReader {
 public:
  explicit MdsMapReader(RadosClient& client) : client_(client) {}

  std::vector<FilesystemInfo> list_filesystems();
  // Returns `info`, with a last_failure_id from the past maps if its own map has none.
  FilesystemInfo add_failure_id(FilesystemInfo info);
  uint64_t query_service_failure_id(const FilesystemInfo& filesystem);

 private:
  std::optional<FilesystemInfo> query_past_filesystem(int64_t id, uint64_t epoch);
  std::pair<uint64_t, bool> find_failure_epoch(FilesystemInfo filesystem);

  RadosClient& client_;
  std::mutex failure_epochs_mutex_;
  // By filesystem id and MDS map epoch.
  std::map<std::pair<int64_t, uint64_t>, std::pair<uint64_t, bool>> failure_epochs_;
};

}  // namespace nsrebuild::store
