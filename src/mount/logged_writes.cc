#include "mount/logged_writes.h"

#include <spdlog/spdlog.h>

#include "mount/write_log.h"

namespace nsrebuild::mount {

LoggedWrites::LoggedWrites(const job::RecoveryJob& job) {
  try {
    for_each_logged_transaction(job, [&](const std::string& /*key*/, const TransactionRecord& record) {
      if (record.prior_entries.size() < 2) return;
      for (const WriteStep& step : record.steps) {
        if (step.omap_header) steps_.emplace(step.object, step);
      }
    });
  } catch (const store::StoreError&) {
    throw;
  } catch (const Error& error) {
    // The replay reports it. Reads continue with the stored dirfrags.
    spdlog::debug("the mount's log is undecodable: {}", error.what());
  }
}

void LoggedWrites::overlay_page(const store::ReadRequest& request, store::ReadResult& page) const {
  const auto found = steps_.find(request.object);
  if (found == steps_.end()) return;
  const WriteStep& step = found->second;
  // The step's own guard fails once it is applied, so an outdated copy of the log hides no later write.
  if (page.exists ? step.require_version != page.version : !step.require_absent) return;
  const std::string last_key = page.has_more_omap && !page.omap.empty() ? page.omap.back().first : "";
  const auto is_in_page = [&](const std::string& key) {
    if (!request.omap_range) return std::ranges::count(request.omap_keys, key) > 0;
    return key > request.omap_range->start_after && (last_key.empty() || key <= last_key);
  };
  std::erase_if(page.omap, [&](const auto& entry) {
    return step.set_omap.contains(entry.first) || std::ranges::count(step.remove_omap_keys, entry.first) > 0;
  });
  for (const auto& entry : step.set_omap) {
    if (is_in_page(entry.first)) page.omap.emplace_back(entry);
  }
}

}  // namespace nsrebuild::mount
