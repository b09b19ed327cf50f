#include "store/ceph_json.h"

#include <gtest/gtest.h>

namespace nsrebuild::store {
namespace {

TEST(CephJsonTest, ReplacesFloatsThatAreNotFiniteWithNull) {
  EXPECT_EQ(parse_ceph_json(R"({"name":"inf","a":inf,"b":-inf,"c":nan,"d":-nan,"e":-1.5})").dump(),
            R"({"a":null,"b":null,"c":null,"d":null,"e":-1.5,"name":"inf"})");
}

TEST(CephJsonTest, ReplacesBytesThatAreNotUtf8) {
  const nlohmann::json session = parse_ceph_json("{\"host\":\"b\xfcro\xc3\",\"name\":\"b\xc3\xbcro\\n\"}");
  EXPECT_EQ(session.at("host"), "b\ufffdro\ufffd");
  EXPECT_EQ(session.at("name"), "b\u00fcro\n");
}

}  // namespace
}  // namespace nsrebuild::store
