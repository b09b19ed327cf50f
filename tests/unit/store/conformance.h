// The tests that every ObjectStore passes. unit-tests runs them on MemoryStore, and rados-tests on real
// RADOS.
#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <memory>
#include <string>

#include "store/object_store.h"

namespace nsrebuild::store {

struct StoreUnderTest {
  std::shared_ptr<ObjectStore> store;
  PoolId pool = -1;  // Empty.
};

class StoreConformanceTest : public testing::TestWithParam<std::function<StoreUnderTest()>> {
 protected:
  ObjectId make_id(const std::string& name, const std::string& rados_namespace = "") const {
    return {subject_.pool, rados_namespace, name};
  }
  ObjectStore& get_store() const { return *subject_.store; }
  PoolId get_pool() const { return subject_.pool; }

 private:
  StoreUnderTest subject_ = GetParam()();
};

}  // namespace nsrebuild::store
