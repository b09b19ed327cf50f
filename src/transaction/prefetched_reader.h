// Lets a Transaction, which reads one object at a time, take the results of one batch instead.
#pragma once

#include "tree/dirfrag_reader.h"

namespace nsrebuild::transaction {

class PrefetchedReader : public store::ObjectReader {
 public:
  // `reads` must cover every later read.
  PrefetchedReader(store::ObjectReader& reader, tree::ReadBatch reads) : reads_(std::move(reads)) {
    reads_.execute(reader);
  }

  void list_objects(store::PoolId /*pool*/, store::HashRange /*range*/,
                    const std::function<bool(store::ListPage&)>& /*consume*/) override {
    throw Error("PrefetchedReader cannot list objects");
  }

  std::vector<store::ReadResult> read_batch(std::span<const store::ReadRequest> requests) override {
    std::vector<store::ReadResult> results;
    for (const store::ReadRequest& request : requests) {
      const store::ReadResult& stored = reads_.get_result(request.object);
      results.push_back({.exists = stored.exists,
                         .version = stored.version,
                         .data = stored.data,
                         .omap_header = stored.omap_header});
      for (const std::string& key : request.omap_keys) {
        if (const std::string* value = tree::find_omap_value(stored, key))
          results.back().omap.emplace_back(key, *value);
      }
    }
    return results;
  }

 private:
  tree::ReadBatch reads_;
};

}  // namespace nsrebuild::transaction
