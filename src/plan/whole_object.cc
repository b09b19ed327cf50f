#include "plan/whole_object.h"

#include "plan/change_parts.h"
#include "store/omap_paging.h"

namespace nsrebuild::plan {
namespace {

std::optional<ValueChange> compare_bytes(std::string prior, std::string planned) {
  if (prior == planned) return std::nullopt;
  ValueChange change;
  if (!prior.empty()) change.prior = std::move(prior);
  if (!planned.empty()) change.planned = std::move(planned);
  return change;
}

}  // namespace

store::ReadResult read_whole_object(store::ObjectReader& reader, const store::ObjectId& object) {
  const store::ReadRequest request{.object = object,
                                   .data = store::ByteRange{},
                                   .xattrs = true,
                                   .omap_header = true,
                                   .omap_range = store::OmapRange{}};
  return std::move(store::read_all_pages(reader, {request}).front());
}

std::vector<ObjectChange> make_replacement(const store::ObjectId& object, store::ReadResult stored,
                                           const std::optional<ObjectContents>& contents) {
  ObjectChange change{.object = object, .prior_mtime_ns = stored.mtime_ns, .removes_object = !contents};
  if (stored.exists) change.prior_version = stored.version;
  for (auto& [key, value] : stored.omap) change.omap[std::move(key)].prior = std::move(value);
  change.data = compare_bytes(std::move(stored.data), contents ? contents->data : "");
  change.omap_header = compare_bytes(std::move(stored.omap_header), contents ? contents->omap_header : "");
  if (!contents) {
    for (auto& [name, value] : stored.xattrs) change.xattrs[name].prior = std::move(value);
  }
  if (stored.exists == contents.has_value() && !change.data && !change.omap_header && change.omap.empty()) {
    return {};
  }
  return split_into_parts(std::move(change));
}

}  // namespace nsrebuild::plan
