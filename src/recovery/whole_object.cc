#include "recovery/whole_object.h"

namespace nsrebuild::recovery {
namespace {

constexpr size_t kMaxPartBytes = size_t{1} << 20;

std::optional<planner::ValueChange> compare_bytes(std::string prior, std::string planned) {
  if (prior == planned) return std::nullopt;
  planner::ValueChange change;
  if (!prior.empty()) change.prior = std::move(prior);
  if (!planned.empty()) change.planned = std::move(planned);
  return change;
}

}  // namespace

store::ReadResult read_whole_object(store::ObjectReader& reader, const store::ObjectId& object) {
  store::ReadResult result = reader.read_object({.object = object,
                                                 .data = store::ByteRange{},
                                                 .xattrs = true,
                                                 .omap_header = true,
                                                 .omap_range = store::OmapRange{}});
  while (result.has_more_omap) {
    store::ReadResult page =
        reader.read_object({.object = object, .omap_range = store::OmapRange{result.omap.back().first}});
    std::move(page.omap.begin(), page.omap.end(), std::back_inserter(result.omap));
    result.has_more_omap = page.has_more_omap;
  }
  return result;
}

std::vector<planner::ObjectChange> make_replacement(const store::ObjectId& object, store::ReadResult stored,
                                                    const std::optional<ObjectContents>& contents) {
  planner::ObjectChange empty_part{
      .object = object, .prior_mtime_ns = stored.mtime_ns, .removes_object = !contents};
  if (stored.exists) empty_part.prior_version = stored.version;

  std::vector<planner::ObjectChange> parts{empty_part};
  size_t part_bytes = 0;
  for (auto& [key, value] : stored.omap) {
    if (part_bytes >= kMaxPartBytes) {
      parts.push_back(empty_part);
      part_bytes = 0;
    }
    part_bytes += key.size() + value.size();
    parts.back().omap[std::move(key)].prior = std::move(value);
  }

  planner::ObjectChange& last = parts.back();
  last.data = compare_bytes(std::move(stored.data), contents ? contents->data : "");
  last.omap_header = compare_bytes(std::move(stored.omap_header), contents ? contents->omap_header : "");
  if (!contents) {
    for (auto& [name, value] : stored.xattrs) last.xattrs[name].prior = std::move(value);
  }
  if (stored.exists == contents.has_value() && !last.data && !last.omap_header && last.omap.empty())
    return {};

  for (size_t index = 0; index < parts.size(); ++index) {
    parts[index].part_index = index;
    parts[index].part_count = parts.size();
  }
  return parts;
}

}  // namespace nsrebuild::recovery
