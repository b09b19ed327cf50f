#include "engine/state/job_object.h"

#include <absl/strings/numbers.h>

#include <utility>

namespace nsrebuild::engine {

OmapValues read_job_keys(const JobContext& context, std::vector<std::string> keys) {
  const store::ReadResult result = context.store.read_object(
      {.object = context.get_object_id(kJobObjectName), .omap_keys = std::move(keys)});
  return {result.omap.begin(), result.omap.end()};
}

void refuse_newer_format(const JobContext& context, std::string_view version) {
  const std::string_view prefix = kEngineFormat.substr(0, kEngineFormat.rfind(' ') + 1);
  uint32_t number = 0;
  if (is_known_format(version) || !version.starts_with(prefix) ||
      !absl::SimpleAtoi(std::string(version.substr(prefix.size())), &number) || number == 0) {
    return;
  }
  OmapValues values = read_job_keys(context, {kVersionCopyKey, kParametersKey});
  // The releases up to 0.2.0 wrote no copy. Only their parameters begin with the job format 1 or 2.
  const std::string parameters = decode_record<std::string>(values[kParametersKey]).value_or("");
  const bool is_earlier_release = parameters.starts_with('\1') || parameters.starts_with('\2');
  if (values.contains(kVersionCopyKey) ? is_known_format(values[kVersionCopyKey]) : is_earlier_release)
    return;
  throw Error(fmt::format("the job has '{}{}', but this nsrebuild reads '{}'; install a newer release",
                          prefix, number, kEngineFormat),
              ExitCode::kRefused);
}

void throw_corrupt_job_key(std::string_view key) {
  throw Error(
      fmt::format("key '{}' of the object '{}' in the state pool is missing or corrupt; `nsrebuild "
                  "recover --restart` replaces the job",
                  key, kJobObjectName));
}

Control decode_control(const JobContext& context, const OmapValues& values) {
  const auto control = decode_job_key<Control>(values, kControlKey);
  return control && control->job_id == context.job_id ? *control : Control{.is_deleted = true};
}

Control read_control(const JobContext& context) {
  return decode_control(context, read_job_keys(context, {kControlKey}));
}

bool swap_control(const JobContext& context, const Control& expected, const Control& desired,
                  OmapValues values, std::vector<std::string> removed_keys) {
  values[kControlKey] = encode_record(desired);
  return context.store
      .write_object({.object = context.get_object_id(kJobObjectName),
                     .require_exists = true,
                     .require_omap = {{kControlKey, encode_record(expected)}},
                     .remove_omap_keys = std::move(removed_keys),
                     .set_omap = std::move(values)})
      .applied;
}

}  // namespace nsrebuild::engine
