// Breaks one guarantee on purpose, to show that the simulation notices.
#pragma once

#include <map>
#include <string>

#include "lab/memory/memory_store.h"
#include "store/forwarding_store.h"

namespace nsrebuild::lab {

enum class Defect {
  kNone,
  kUnguardedPublication,  // Writes ignore the object version that they require.
  kUnguardedLease,        // Writes ignore the omap values that they require.
  kDoubleCounting,        // A listing that resumes inside a PG returns its first object twice.
  kVolatileAudit,         // Runs, and so the audit log, are acknowledged before they are durable.
};

inline const std::map<std::string, Defect> kDefectNames = {
    {"none", Defect::kNone},
    {"unguarded-publication", Defect::kUnguardedPublication},
    {"unguarded-lease", Defect::kUnguardedLease},
    {"double-counting", Defect::kDoubleCounting},
    {"volatile-audit", Defect::kVolatileAudit}};

class DefectiveStore : public store::ForwardingStore {
 public:
  // All processes share `volatile_runs`. Every pool must have `pg_count` PGs, a power of 2.
  DefectiveStore(store::ObjectStore& store, Defect defect, MemoryStore& volatile_runs, uint32_t pg_count)
      : ForwardingStore(store), defect_(defect), volatile_runs_(volatile_runs), pg_count_(pg_count) {}

  void list_objects(store::PoolId pool, store::HashRange range,
                    const std::function<bool(store::ListPage&)>& consume) override;
  std::vector<store::ReadResult> read_batch(std::span<const store::ReadRequest> requests) override;
  std::vector<store::WriteResult> write_batch(std::span<const store::WriteRequest> requests) override;

 private:
  // A batch has only runs, or none.
  template <class Request>
  store::ObjectStore& select_store(std::span<const Request> requests) {
    const bool has_runs = !requests.empty() && requests.front().object.name.starts_with("run.");
    return defect_ == Defect::kVolatileAudit && has_runs ? volatile_runs_ : get_target();
  }

  const Defect defect_;
  MemoryStore& volatile_runs_;
  const uint32_t pg_count_;
};

}  // namespace nsrebuild::lab
