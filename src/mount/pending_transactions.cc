#include "mount/pending_transactions.h"

#include "mount/tree.h"

namespace nsrebuild::mount {

void PendingTransactions::add_transaction(size_t slot, TransactionRecord record,
                                          std::vector<InodeNumber> locked_directories) {
  const std::lock_guard lock(mutex_);
  pending_.emplace(slot, Pending{std::move(record), std::move(locked_directories)});
  ++added_count_;
}

bool PendingTransactions::is_empty() {
  const std::lock_guard lock(mutex_);
  return pending_.empty();
}

void PendingTransactions::complete_for_locks(const std::vector<InodeNumber>& directories) {
  complete_matching([&](const Pending& pending) {
    return std::ranges::find_first_of(pending.locked_directories, directories, {}, DirectoryLocks::get_stripe,
                                      DirectoryLocks::get_stripe) != pending.locked_directories.end();
  });
}

uint64_t PendingTransactions::complete_for_dentry(InodeNumber directory, std::string_view name) {
  return complete_matching([&](const Pending& pending) {
    if (!pending.record.modified_directories.contains(directory)) return false;
    const std::string key = cephfs::format_dentry_key(name);
    return name.empty() || std::ranges::any_of(pending.record.steps, [&](const WriteStep& step) {
             if (step.replace_data) return name == kBaseInodeName;
             return step.set_omap.contains(key) || std::ranges::count(step.remove_omap_keys, key) > 0;
           });
  });
}

// No two pending transactions have a lock in common, so their order does not matter.
uint64_t PendingTransactions::complete_matching(const std::function<bool(const Pending&)>& matches) {
  for (;;) {
    std::unique_lock lock(mutex_);
    const auto found =
        std::ranges::find_if(pending_, [&](const auto& entry) { return matches(entry.second); });
    if (found == pending_.end()) return added_count_;
    std::shared_future<void>& latest = found->second.attempt;
    if (!latest.valid() || latest.wait_for(std::chrono::seconds(0)) == std::future_status::ready) {
      latest = std::async(std::launch::deferred, [this, found] {
        complete_(found->first, found->second.record);
        const std::lock_guard erase_lock(mutex_);
        pending_.erase(found);
      });
    }
    const std::shared_future<void> attempt = latest;
    lock.unlock();
    attempt.get();
  }
}

}  // namespace nsrebuild::mount
