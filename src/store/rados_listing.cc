#include "store/rados_listing.h"

#include <fmt/format.h>

#include <algorithm>
#include <cerrno>
#include <future>

#include "store/placement.h"

namespace nsrebuild::store {
namespace {

constexpr size_t kPageSize = 1024;  // The default osd_max_pgls: one round trip per page.

struct RawPage {
  std::vector<librados::ObjectItem> items;
  librados::ObjectCursor next_cursor;
};

RawPage fetch_page(RadosClient& client, PoolId pool, const librados::ObjectCursor& start,
                   const librados::ObjectCursor& end) {
  RawPage page;
  const int result = client.get_io_context(pool, librados::all_nspaces)
                         .object_list(start, end, kPageSize, {}, &page.items, &page.next_cursor);
  if (result < 0) {
    client.check_pool_exists(pool);
    client.throw_osd_error(-result, "list", "objects", pool, get_cursor_position(start));
  }
  return page;
}

uint32_t compute_item_position(const librados::ObjectItem& item) {
  return compute_position(item.nspace, item.locator.empty() ? item.oid : item.locator);
}

}  // namespace

// A cursor's text form is "<pool>:<position, hex>:<namespace>:<key>:<name>:<snapid>", or "MAX".
librados::ObjectCursor make_cursor(PoolId pool, uint64_t position) {
  const std::string text = position > UINT32_MAX ? "MAX" : fmt::format("{}:{:08x}::::0", pool, position);
  librados::ObjectCursor cursor;
  if (!cursor.from_str(text)) throw StoreError(fmt::format("librados rejects the cursor '{}'", text), EINVAL);
  return cursor;
}

uint64_t get_cursor_position(const librados::ObjectCursor& cursor) {
  const std::string text = cursor.to_str();
  return text == "MAX" ? uint64_t{UINT32_MAX} + 1 : std::stoull(text.substr(text.find(':') + 1), nullptr, 16);
}

void list_rados_objects(RadosClient& client, PoolId pool, HashRange range,
                        const std::function<bool(ListPage&)>& consume) {
  // object_list fails without asking for a newer OSD map if the pool is newer than this client's map.
  client.check_pool_exists(pool);
  const uint64_t end_position = uint64_t{range.last} + 1;
  const librados::ObjectCursor end = make_cursor(pool, end_position);
  std::vector<librados::ObjectItem> items;
  RawPage raw_page = fetch_page(client, pool, make_cursor(pool, range.first), end);
  while (true) {
    ListPage page{.next_position = std::min(end_position, get_cursor_position(raw_page.next_cursor))};
    std::future<RawPage> next_page;
    if (page.next_position < end_position) {
      next_page =
          std::async(std::launch::async, fetch_page, std::ref(client), pool, raw_page.next_cursor, end);
    }
    std::move(raw_page.items.begin(), raw_page.items.end(), std::back_inserter(items));
    // The OSD may end a page between two objects at one position. Those wait for the next page.
    auto page_end = items.end();
    while (page_end != items.begin() && compute_item_position(*std::prev(page_end)) == page.next_position) {
      --page_end;
    }
    page.objects.reserve(items.size());
    for (auto item = items.begin(); item != page_end; ++item) {
      if (!item->locator.empty()) item->oid += kLocatorNameSuffix;
      page.objects.push_back({pool, std::move(item->nspace), std::move(item->oid)});
    }
    items.erase(items.begin(), page_end);
    if (!consume(page) || !next_page.valid()) return;
    raw_page = next_page.get();
  }
}

}  // namespace nsrebuild::store
