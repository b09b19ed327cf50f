#include "plan/whole_object.h"

#include "store/omap_paging.h"

namespace nsrebuild::plan {
namespace {

// An entry of an open file table has about 70 bytes, but takes over ten times that while it is written.
constexpr size_t kMaxPartEntries = 4096;

store::ReadRequest make_whole_request(const store::ObjectId& object) {
  return {.object = object,
          .data = store::ByteRange{},
          .xattrs = true,
          .omap_header = true,
          .omap_range = store::OmapRange{}};
}

std::optional<ValueChange> compare_bytes(std::string prior, std::string planned) {
  if (prior == planned) return std::nullopt;
  ValueChange change;
  if (!prior.empty()) change.prior = std::move(prior);
  if (!planned.empty()) change.planned = std::move(planned);
  return change;
}

}  // namespace

store::ReadResult read_whole_object(store::ObjectReader& reader, const store::ObjectId& object) {
  return std::move(store::read_all_pages(reader, {make_whole_request(object)}).front());
}

store::ReadResult read_object_start(store::ObjectReader& reader, const store::ObjectId& object) {
  return reader.read_object(make_whole_request(object));
}

void make_replacement(store::ObjectReader& reader, const store::ObjectId& object, store::ReadResult stored,
                      const std::optional<ObjectContents>& contents, PartConsumer consume) {
  ObjectChange change{.object = object, .prior_mtime_ns = stored.mtime_ns, .removes_object = !contents};
  if (stored.exists) change.prior_version = stored.version;
  change.data = compare_bytes(std::move(stored.data), contents ? contents->data : "");
  change.omap_header = compare_bytes(std::move(stored.omap_header), contents ? contents->omap_header : "");
  if (!contents) {
    for (auto& [name, value] : stored.xattrs) change.xattrs[name].prior = std::move(value);
  }
  if (stored.exists == contents.has_value() && !change.data && !change.omap_header && stored.omap.empty())
    return;
  PartSplitter splitter(std::move(change), kMaxPartEntries, std::move(consume));
  const auto add_removal = [&](std::string& key, std::string& value) {
    splitter.add_entry(std::move(key), {.prior = std::move(value)});
  };
  if (stored.has_more_omap) {
    store::for_each_omap_entry(reader, object, "", add_removal);
  } else {
    for (auto& [key, value] : stored.omap) add_removal(key, value);
  }
  splitter.finish_change();
}

}  // namespace nsrebuild::plan
