// Runs any number of reads in batches of bounded size.
#pragma once

#include <utility>

#include "store/object_store.h"

namespace nsrebuild::store {

class ReadQueue {
 public:
  using Consumer = std::function<void(const ReadResult&)>;

  explicit ReadQueue(ObjectReader& reader) : reader_(reader) {}

  // Consumers are called in request order, by this method or finish_reads. They must not use this queue.
  void add_read(ReadRequest request, Consumer consume) {
    requests_.push_back(std::move(request));
    consumers_.push_back(std::move(consume));
    if (requests_.size() == kBatchSize) finish_reads();
  }

  void finish_reads() {
    if (requests_.empty()) return;
    const std::vector<Consumer> consumers = std::exchange(consumers_, {});
    const std::vector<ReadResult> results = reader_.read_batch(std::exchange(requests_, {}));
    for (size_t index = 0; index < results.size(); ++index) consumers[index](results[index]);
  }

 private:
  static constexpr size_t kBatchSize = 1024;

  ObjectReader& reader_;
  std::vector<ReadRequest> requests_;
  std::vector<Consumer> consumers_;
};

}  // namespace nsrebuild::store
