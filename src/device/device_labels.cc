#include "device/device_labels.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <future>
#include <thread>

#include "bluestore/device.h"

namespace nsrebuild::device {
namespace {

using bluestore::DeviceLabel;

constexpr std::chrono::seconds kLabelTimeout{10};

// A read of a failing device cannot be canceled, so each has a detached thread.
std::map<std::string, DeviceLabel> read_labels(const std::vector<std::filesystem::path>& paths) {
  std::map<std::string, std::future<DeviceLabel>> pending;
  for (const std::filesystem::path& path : paths) {
    struct stat status = {};
    if (lstat(path.c_str(), &status) != 0 || status.st_uid == 0 ||
        !(S_ISBLK(status.st_mode) || S_ISREG(status.st_mode)))
      continue;
    std::packaged_task<DeviceLabel()> task([path] { return bluestore::Device(path).read_label(); });
    pending[path] = task.get_future();
    std::thread(std::move(task)).detach();
  }
  const auto deadline = std::chrono::steady_clock::now() + kLabelTimeout;
  std::map<std::string, DeviceLabel> labels;
  for (auto& [path, label] : pending) {
    try {
      if (label.wait_until(deadline) == std::future_status::ready) labels.emplace(path, label.get());
    } catch (const Error& error) {
      spdlog::debug("{}", error.what());
    }
  }
  return labels;
}

}  // namespace

std::map<int32_t, OsdDevices> find_labeled_osds(const std::vector<std::filesystem::path>& paths,
                                                const std::string& cluster_id) {
  const std::map<std::string, DeviceLabel> labels = read_labels(paths);
  std::map<int32_t, OsdDevices> osds;
  for (const auto& [main_path, main_label] : labels) {
    int32_t id = -1;
    if (main_label.role != bluestore::kMainRole || main_label.cluster_id != cluster_id ||
        !absl::SimpleAtoi(main_label.osd_id, &id))
      continue;
    std::map<std::string_view, std::string> paths_by_role;
    bool has_duplicate = false;
    for (const auto& [path, label] : labels) {
      if (label.osd_uuid == main_label.osd_uuid)
        has_duplicate |= !paths_by_role.emplace(label.role, path).second;
    }
    if (!has_duplicate)
      osds[id] = {main_path, paths_by_role[bluestore::kDbRole], paths_by_role[bluestore::kWalRole]};
  }
  return osds;
}

}  // namespace nsrebuild::device
