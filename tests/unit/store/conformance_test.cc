#include "tests/unit/store/conformance.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <future>
#include <thread>
#include <unordered_map>

#include "store/placement.h"

namespace nsrebuild::store {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using namespace std::string_literals;

ReadResult read_everything(ObjectStore& store, const ObjectId& object) {
  return store.read_object({.object = object,
                            .data = ByteRange{},
                            .xattrs = true,
                            .omap_header = true,
                            .omap_range = OmapRange{}});
}

uint32_t get_position(const ObjectId& object) {
  return compute_position(object.rados_namespace, object.name);
}

void create_objects(ObjectStore& store, const std::vector<ObjectId>& objects) {
  std::vector<WriteRequest> requests;
  requests.reserve(objects.size());
  for (const ObjectId& object : objects) requests.push_back({.object = object});
  store.write_batch(requests);
}

// Returns the listed objects, and checks that each lies between the next_position of two consecutive pages.
std::vector<ObjectId> list_and_check_pages(ObjectStore& store, PoolId pool, HashRange range) {
  std::vector<ObjectId> objects;
  uint64_t position = range.first;
  store.list_objects(pool, range, [&](ListPage& page) {
    for (const ObjectId& object : page.objects) {
      EXPECT_GE(get_position(object), position);
      EXPECT_LT(get_position(object), page.next_position);
      objects.push_back(object);
    }
    position = page.next_position;
    return true;
  });
  EXPECT_EQ(position, uint64_t{range.last} + 1);
  return objects;
}

void sort_by_position(std::vector<ObjectId>& objects) {
  std::sort(objects.begin(), objects.end(), [](const ObjectId& left, const ObjectId& right) {
    return std::pair(get_position(left), left) < std::pair(get_position(right), right);
  });
}

std::pair<std::string, std::string> find_names_at_one_position() {
  std::unordered_map<uint32_t, std::string> names;
  for (int index = 0;; ++index) {
    const std::string name = fmt::format("collision{}", index);
    const auto [entry, is_new] = names.emplace(compute_position("", name), name);
    if (!is_new) return {entry->second, name};
  }
}

TEST_P(StoreConformanceTest, ReadsAbsentObjectAsAbsent) {
  const ReadResult result = read_everything(get_store(), make_id("absent"));
  EXPECT_FALSE(result.exists);
  EXPECT_EQ(result.version, 0);
}

TEST_P(StoreConformanceTest, RoundTripsArbitraryBytes) {
  const ObjectId object = make_id("name \xff:%", "space\xfe");
  const WriteResult written = get_store().write_object({.object = object,
                                                        .replace_data = "da\0ta"s,
                                                        .set_xattrs = {{"empty", ""}, {"parent", "\0\xff"s}},
                                                        .omap_header = "head\0"s,
                                                        .set_omap = {{"\xff_head", "high"}, {"a_head", ""}}});
  ASSERT_TRUE(written.applied);
  const ReadResult result = read_everything(get_store(), object);
  EXPECT_TRUE(result.exists);
  EXPECT_EQ(result.version, written.version);
  EXPECT_EQ(result.size, 5);
  EXPECT_EQ(result.data, "da\0ta"s);
  EXPECT_THAT(result.xattrs, ElementsAre(Pair("empty", ""), Pair("parent", "\0\xff"s)));
  EXPECT_EQ(result.omap_header, "head\0"s);
  EXPECT_THAT(result.omap, ElementsAre(Pair("a_head", ""), Pair("\xff_head", "high")));
  EXPECT_FALSE(read_everything(get_store(), make_id(object.name)).exists);
}

TEST_P(StoreConformanceTest, ReadsAndWritesByteRanges) {
  const ObjectId object = make_id("data");
  get_store().write_object({.object = object, .replace_data = "abc", .write_data = {{1, "X"}, {5, "YZ"}}});
  const auto read_range = [&](uint64_t offset, uint64_t length) {
    return get_store().read_object({.object = object, .data = ByteRange{offset, length}}).data;
  };
  EXPECT_EQ(read_range(0, 0), "aXc\0\0YZ"s);
  EXPECT_EQ(read_range(1, 2), "Xc");
  EXPECT_EQ(read_range(5, 0), "YZ");
  EXPECT_EQ(read_range(6, 100), "Z");
  EXPECT_EQ(read_range(100, 1), "");
  get_store().write_object({.object = object, .truncate_size = 2});
  get_store().write_object({.object = object, .truncate_size = 3});
  EXPECT_EQ(read_range(0, 0), "aX\0"s);
  get_store().write_object({.object = object, .replace_data = ""});
  EXPECT_EQ(read_everything(get_store(), object).size, 0);
}

TEST_P(StoreConformanceTest, AppliesRemovalsBeforeAdditions) {
  const ObjectId object = make_id("order");
  get_store().write_object({.object = object,
                            .remove_xattrs = {"absent"},
                            .set_xattrs = {{"a", "1"}, {"b", "1"}},
                            .clear_omap = true,
                            .omap_header = "header",
                            .remove_omap_keys = {"absent"},
                            .set_omap = {{"a", "1"}, {"b", "1"}}});
  get_store().write_object({.object = object,
                            .replace_data = "keeps xattrs and omap",
                            .remove_xattrs = {"a", "b", "absent"},
                            .set_xattrs = {{"b", "2"}},
                            .remove_omap_keys = {"a", "b"},
                            .set_omap = {{"b", "2"}}});
  ReadResult result = read_everything(get_store(), object);
  EXPECT_THAT(result.xattrs, ElementsAre(Pair("b", "2")));
  EXPECT_THAT(result.omap, ElementsAre(Pair("b", "2")));
  EXPECT_EQ(result.omap_header, "header");

  get_store().write_object({.object = object, .clear_omap = true, .set_omap = {{"c", "3"}}});
  result = read_everything(get_store(), object);
  EXPECT_THAT(result.omap, ElementsAre(Pair("c", "3")));
  EXPECT_EQ(result.omap_header, "");
}

TEST_P(StoreConformanceTest, PagesOmapAtTheOsdLimit) {
  WriteRequest request{.object = make_id("omap")};
  for (int index = 0; index < 1500; ++index) request.set_omap[fmt::format("{:04}", index)] = "value";
  get_store().write_object(request);
  const auto read_page = [&](const std::string& start_after, uint64_t max_entries) {
    const ReadResult page = get_store().read_object(
        {.object = request.object, .omap_range = OmapRange{start_after, max_entries}});
    return std::pair(page.omap.size(), page.has_more_omap);
  };
  EXPECT_THAT(read_page("", 5000), Pair(1024, true));
  EXPECT_THAT(read_page("1023", 5000), Pair(476, false));
  EXPECT_THAT(read_page("1497", 2), Pair(2, false));
  EXPECT_THAT(read_page("1497", 1), Pair(1, true));
  EXPECT_THAT(read_page("1499", 1), Pair(0, false));
  EXPECT_THAT(
      get_store().read_object({.object = request.object, .omap_keys = {"0009", "x", "0002", "0009"}}).omap,
      ElementsAre(Pair("0002", "value"), Pair("0009", "value")));
}

TEST_P(StoreConformanceTest, GuardsOnExistence) {
  const ObjectId object = make_id("guarded");
  EXPECT_FALSE(get_store().write_object({.object = object, .require_exists = true}).applied);
  EXPECT_FALSE(get_store().write_object({.object = object, .require_exists = true, .remove = true}).applied);
  EXPECT_TRUE(get_store().write_object({.object = object, .remove = true}).applied);
  EXPECT_TRUE(get_store().write_object({.object = object, .require_absent = true, .remove = true}).applied);
  EXPECT_FALSE(read_everything(get_store(), object).exists);
  EXPECT_TRUE(
      get_store().write_object({.object = object, .require_absent = true, .replace_data = "1"}).applied);
  EXPECT_FALSE(
      get_store().write_object({.object = object, .require_absent = true, .replace_data = "2"}).applied);
  EXPECT_EQ(read_everything(get_store(), object).data, "1");
  EXPECT_TRUE(get_store().write_object({.object = object, .require_exists = true, .remove = true}).applied);
  EXPECT_TRUE(get_store().write_object({.object = object, .require_absent = true}).applied);
  EXPECT_EQ(read_everything(get_store(), object).data, "");
}

TEST_P(StoreConformanceTest, GuardsOnVersion) {
  const ObjectId object = make_id("versioned");
  const auto write_guarded = [&](uint64_t version) {
    return get_store().write_object({.object = object, .require_version = version});
  };
  EXPECT_FALSE(write_guarded(0).applied);
  EXPECT_FALSE(write_guarded(1).applied);
  const uint64_t first_version = get_store().write_object({.object = object}).version;
  EXPECT_FALSE(write_guarded(0).applied);
  EXPECT_FALSE(write_guarded(first_version + 1).applied);
  const uint64_t second_version = write_guarded(first_version).version;
  EXPECT_GT(second_version, first_version);
  EXPECT_FALSE(write_guarded(first_version).applied);
  EXPECT_EQ(read_everything(get_store(), object).version, second_version);

  ASSERT_TRUE(get_store()
                  .write_object({.object = object, .require_version = second_version, .remove = true})
                  .applied);
  EXPECT_FALSE(write_guarded(second_version).applied);
  EXPECT_GT(get_store().write_object({.object = object}).version, second_version);
}

TEST_P(StoreConformanceTest, GuardsOnOmapValues) {
  const ObjectId object = make_id("lease");
  const auto swap_value = [&](const std::string& expected, const std::string& value) {
    return get_store()
        .write_object({.object = object, .require_omap = {{"key", expected}}, .set_omap = {{"key", value}}})
        .applied;
  };
  EXPECT_FALSE(swap_value("", "on an absent object"));
  get_store().write_object({.object = object});
  EXPECT_FALSE(swap_value("other", "a"));
  EXPECT_TRUE(swap_value("", "a"));
  EXPECT_FALSE(swap_value("", "b"));
  EXPECT_FALSE(swap_value("ab", "b"));
  EXPECT_TRUE(swap_value("a", "b"));
  EXPECT_FALSE(
      get_store().write_object({.object = object, .require_omap = {{"key", "b"}, {"other", "x"}}}).applied);
}

TEST_P(StoreConformanceTest, LosesNoGuardedIncrementUnderContention) {
  constexpr int kThreadCount = 4;
  constexpr int kIncrementCount = 20;
  const ObjectId object = make_id("counter");
  get_store().write_object({.object = object, .replace_data = "0"});
  std::vector<std::jthread> threads(kThreadCount);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int applied_count = 0; applied_count < kIncrementCount;) {
        const ReadResult counter = read_everything(get_store(), object);
        applied_count += get_store()
                             .write_object({.object = object,
                                            .require_version = counter.version,
                                            .replace_data = std::to_string(std::stoi(counter.data) + 1)})
                             .applied;
      }
    });
  }
  threads.clear();
  EXPECT_EQ(read_everything(get_store(), object).data, std::to_string(kThreadCount * kIncrementCount));
}

TEST_P(StoreConformanceTest, SetsOrKeepsMtime) {
  constexpr uint64_t kMtimeNs = 1'234'567'890'123'456'789;
  const ObjectId object = make_id("mtime");
  get_store().write_object({.object = object, .mtime_ns = 0});
  EXPECT_EQ(read_everything(get_store(), object).mtime_ns, 0);
  get_store().write_object({.object = object, .mtime_ns = kMtimeNs});
  EXPECT_EQ(read_everything(get_store(), object).mtime_ns, kMtimeNs);
  get_store().write_object({.object = object, .set_xattrs = {{"parent", "new"}}, .mtime_ns = 0});
  EXPECT_EQ(read_everything(get_store(), object).mtime_ns, kMtimeNs);
  get_store().write_object({.object = object, .set_xattrs = {{"parent", "newer"}}});
  EXPECT_GT(read_everything(get_store(), object).mtime_ns, kMtimeNs);
}

TEST_P(StoreConformanceTest, ReturnsBatchResultsInRequestOrder) {
  std::vector<WriteRequest> writes;
  std::vector<ReadRequest> reads;
  for (int index = 0; index < 1000; ++index) {
    const ObjectId object = make_id(std::to_string(index), index % 5 == 0 ? "other" : "");
    writes.push_back(
        {.object = object, .require_exists = index % 3 == 0, .set_xattrs = {{"name", object.name}}});
    reads.push_back({.object = object, .xattrs = true});
  }
  const std::vector<WriteResult> write_results = get_store().write_batch(writes);
  const std::vector<ReadResult> read_results = get_store().read_batch(reads);
  for (size_t index = 0; index < writes.size(); ++index) {
    ASSERT_EQ(write_results.at(index).applied, index % 3 != 0);
    ASSERT_EQ(read_results.at(index).version, write_results[index].version);
    ASSERT_EQ(read_results[index].xattrs, index % 3 != 0 ? writes[index].set_xattrs : ReadResult().xattrs);
  }
  EXPECT_THAT(get_store().read_batch({}), IsEmpty());
}

TEST_P(StoreConformanceTest, ListsExactlyTheRangeInPositionOrder) {
  EXPECT_THAT(list_and_check_pages(get_store(), get_pool(), {}), IsEmpty());
  std::vector<ObjectId> objects;
  objects.reserve(3000);
  for (int index = 0; index < 3000; ++index) {
    objects.push_back(
        make_id(fmt::format("{:x}.00000000", 0x10000000000 + index), index % 7 == 0 ? "other" : ""));
  }
  create_objects(get_store(), objects);
  sort_by_position(objects);
  EXPECT_EQ(list_and_check_pages(get_store(), get_pool(), {}), objects);

  const uint32_t first = get_position(objects[100]);
  const uint32_t last = get_position(objects[2500]);
  EXPECT_EQ(list_and_check_pages(get_store(), get_pool(), {first, last}),
            std::vector(&objects[100], &objects[2501]));
  EXPECT_EQ(list_and_check_pages(get_store(), get_pool(), {first + 1, last - 1}),
            std::vector(&objects[101], &objects[2500]));
  EXPECT_THAT(list_and_check_pages(get_store(), get_pool(), {first, first}), ElementsAre(objects[100]));

  int page_count = 0;
  get_store().list_objects(get_pool(), {}, [&](ListPage&) { return ++page_count < 2; });
  EXPECT_EQ(page_count, 2);
}

// Objects 1024 and 1025 of the listing share a position, so the OSD's first page ends between them.
TEST_P(StoreConformanceTest, KeepsOnePositionInOnePage) {
  const auto [first_name, second_name] = find_names_at_one_position();
  std::vector<ObjectId> objects{make_id(first_name), make_id(second_name)};
  for (int index = 0; objects.size() < 1025; ++index) {
    ObjectId object = make_id(std::to_string(index));
    if (get_position(object) < get_position(objects.front())) objects.push_back(std::move(object));
  }
  create_objects(get_store(), objects);
  sort_by_position(objects);
  EXPECT_EQ(list_and_check_pages(get_store(), get_pool(), {}), objects);
}

TEST_P(StoreConformanceTest, ReportsMissingClassAsResult) {
  get_store().write_object({.object = make_id("object")});
  EXPECT_THAT(get_store()
                  .read_object({.object = make_id("object"), .class_call = ClassCall{"absent", "method"}})
                  .class_error,
              testing::AnyOf(EOPNOTSUPP, EPERM));
}

TEST_P(StoreConformanceTest, DeliversNotificationsUntilTheWatchEnds) {
  const ObjectId object = make_id("watched");
  EXPECT_THROW(get_store().watch_object(object, [](std::string_view) {}), StoreError);
  get_store().notify_watchers(object, "to an absent object");
  get_store().write_object({.object = object});

  std::atomic<int> ended_watch_call_count = 0;
  get_store().watch_object(object, [&](std::string_view) { ++ended_watch_call_count; }).reset();
  std::promise<std::string> payload;
  const auto watch =
      get_store().watch_object(object, [&](std::string_view text) { payload.set_value(std::string(text)); });
  get_store().notify_watchers(object, "payload");
  EXPECT_EQ(payload.get_future().get(), "payload");
  EXPECT_EQ(ended_watch_call_count, 0);
}

TEST_P(StoreConformanceTest, RefusesObjectsAboveTheSizeLimit) {
  EXPECT_THROW(get_store().write_object({.object = make_id("large"), .write_data = {{1 << 30, "x"}}}),
               StoreError);
  EXPECT_FALSE(read_everything(get_store(), make_id("large")).exists);
}

}  // namespace
}  // namespace nsrebuild::store
