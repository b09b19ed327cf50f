#include "planner/snapshots/stored_snapshot_dentries.h"

#include <algorithm>

#include "cephfs/dirfrag.h"

namespace nsrebuild::planner {
namespace {

// The first page of a name, which rarely has more snapshot dentries.
constexpr uint64_t kKeysPerName = 16;
constexpr uint64_t kMaxPageSize = 1024;
constexpr uint64_t kBytesPerKey = 1024;

}  // namespace

void StoredSnapshotDentries::request_names(const store::ObjectId& dirfrag,
                                           std::set<std::string, std::less<>> names, uint64_t key_count) {
  if (key_count <= names.size() * kKeysPerName) {
    requests_.push_back({.object = dirfrag, .omap_range = store::OmapRange{"", kMaxPageSize}});
    end_keys_.emplace_back();
  } else {
    for (const std::string& name : names) {
      requests_.push_back({.object = dirfrag, .omap_range = store::OmapRange{name + "_", kKeysPerName}});
      end_keys_.push_back(cephfs::format_dentry_key(name));  // "head" sorts after every hexadecimal id.
    }
  }
  dirfrags_[dirfrag].names = std::move(names);
}

void StoredSnapshotDentries::execute(store::ObjectReader& reader, uint64_t memory_bytes) {
  while (!requests_.empty()) {
    const uint64_t max_page_size = std::max<uint64_t>(1, memory_bytes / kBytesPerKey / requests_.size());
    for (store::ReadRequest& request : requests_)
      request.omap_range->max_entries = std::min(request.omap_range->max_entries, max_page_size);
    std::vector<store::ReadResult> pages = reader.read_batch(requests_);
    std::vector<store::ReadRequest> requests = std::exchange(requests_, {});
    std::vector<std::string> end_keys = std::exchange(end_keys_, {});
    for (size_t index = 0; index < pages.size(); ++index) {
      store::ReadResult& page = pages[index];
      Dirfrag& dirfrag = dirfrags_.at(requests[index].object);
      for (auto& [omap_key, value] : page.omap) {
        const std::optional<cephfs::DentryKey> key = cephfs::parse_dentry_key(omap_key);
        if (key && !key->is_head() && dirfrag.names.contains(key->name))
          dirfrag.entries[omap_key] = std::move(value);
      }
      if (!page.has_more_omap || page.omap.empty()) continue;
      const std::string& last_key = page.omap.back().first;
      if (!end_keys[index].empty() && last_key >= end_keys[index]) continue;
      requests[index].omap_range = store::OmapRange{last_key, kMaxPageSize};
      requests_.push_back(std::move(requests[index]));
      end_keys_.push_back(std::move(end_keys[index]));
    }
  }
}

}  // namespace nsrebuild::planner
