// The transactions that an error has interrupted. Each may be logged and partly applied, so it must be
// completed before a later operation depends on what it changes. Thread-safe.
#pragma once

#include <future>

#include "mount/transaction.h"

namespace nsrebuild::mount {

class PendingTransactions {
 public:
  using CompleteFunction = std::function<void(size_t slot, const TransactionRecord&)>;

  explicit PendingTransactions(CompleteFunction complete) : complete_(std::move(complete)) {}

  // The caller holds the locks of `locked_directories`, one of which has the stripe `slot`.
  void add_transaction(size_t slot, TransactionRecord record, std::vector<InodeNumber> locked_directories);
  bool is_empty();

  // Completes those that held a lock of `directories`. Call it after taking these locks.
  void complete_for_locks(const std::vector<InodeNumber>& directories);
  // Completes those that change the dentry, or any in `directory` if `name` is empty. Returns the number of
  // transactions that were ever added.
  uint64_t complete_for_dentry(InodeNumber directory, std::string_view name);

 private:
  struct Pending {
    TransactionRecord record;
    std::vector<InodeNumber> locked_directories;
    std::shared_future<void> attempt;  // Concurrent callers share its result, and so one timeout.
  };

  uint64_t complete_matching(const std::function<bool(const Pending&)>& matches);

  CompleteFunction complete_;
  std::mutex mutex_;
  std::map<size_t, Pending> pending_;  // By slot.
  uint64_t added_count_ = 0;
};

}  // namespace nsrebuild::mount
