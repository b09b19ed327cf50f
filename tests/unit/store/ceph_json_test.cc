#include "store/ceph_json.h"

#include <gtest/gtest.h>

namespace nsrebuild::store {
namespace {

TEST(CephJsonTest, ReplacesFloatsThatAreNotFiniteWithNull) {
  EXPECT_EQ(parse_ceph_json(R"({"name":"inf","a":inf,"b":-inf,"c":nan,"d":-nan,"e":-1.5})").dump(),
            R"({"a":null,"b":null,"c":null,"d":null,"e":-1.5,"name":"inf"})");
}

}  // namespace
}  // namespace nsrebuild::store
