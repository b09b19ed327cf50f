#include "lab/simulation/defective_store.h"

#include <utility>

namespace nsrebuild::lab {

void DefectiveStore::list_objects(store::PoolId pool, store::HashRange range,
                                  const std::function<bool(store::ListPage&)>& consume) {
  bool repeats_object =
      defect_ == Defect::kDoubleCounting && range.first % ((uint64_t{1} << 32) / pg_count_) != 0;
  ForwardingStore::list_objects(pool, range, [&](store::ListPage& page) {
    if (!page.objects.empty() && std::exchange(repeats_object, false))
      page.objects.insert(page.objects.begin(), page.objects.front());
    return consume(page);
  });
}

std::vector<store::ReadResult> DefectiveStore::read_batch(std::span<const store::ReadRequest> requests) {
  return select_store(requests).read_batch(requests);
}

std::vector<store::WriteResult> DefectiveStore::write_batch(std::span<const store::WriteRequest> requests) {
  std::vector<store::WriteRequest> changed_requests(requests.begin(), requests.end());
  for (store::WriteRequest& request : changed_requests) {
    const bool is_filesystem_object = request.mtime_ns == 0;
    if (defect_ == Defect::kUnguardedPublication && is_filesystem_object) request.require_version.reset();
    if (defect_ == Defect::kUnguardedLease && request.object.name == "job") request.require_omap.clear();
  }
  return select_store(requests).write_batch(changed_requests);
}

}  // namespace nsrebuild::lab
