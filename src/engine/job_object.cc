#include "engine/job_object.h"

#include <utility>

namespace nsrebuild::engine {

OmapValues read_job_keys(const JobContext& context, std::vector<std::string> keys) {
  const store::ReadResult result = context.store.read_object(
      {.object = context.get_object_id(kJobObjectName), .omap_keys = std::move(keys)});
  return {result.omap.begin(), result.omap.end()};
}

void throw_corrupt_job_key(std::string_view key) {
  throw Error(fmt::format("key '{}' of the object '{}' in the state pool is missing or corrupt{}", key,
                          kJobObjectName,
                          key == kParametersKey ? "" : "; `nsrebuild recover --restart` replaces the job"));
}

Control decode_control(const JobContext& context, const OmapValues& values) {
  const auto control = decode_job_key<Control>(values, kControlKey);
  return control && control->job_id == context.job_id ? *control : Control{.is_deleted = true};
}

Control read_control(const JobContext& context) {
  return decode_control(context, read_job_keys(context, {kControlKey}));
}

bool swap_control(const JobContext& context, const Control& expected, const Control& desired,
                  OmapValues values) {
  values[kControlKey] = encode_record(desired);
  return context.store
      .write_object({.object = context.get_object_id(kJobObjectName),
                     .require_exists = true,
                     .require_omap = {{kControlKey, encode_record(expected)}},
                     .set_omap = std::move(values)})
      .applied;
}

}  // namespace nsrebuild::engine
