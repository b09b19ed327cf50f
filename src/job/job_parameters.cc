#include "job/job_parameters.h"

#include <fmt/format.h>

#include "engine/state/job_object.h"
#include "job/format_1.h"
#include "job/format_2.h"

namespace nsrebuild::job {

uint64_t read_format_version(std::string_view bytes, uint32_t max_version, std::string_view subject) {
  const uint64_t version = consume_varint(bytes);
  if (version >= 1 && version <= max_version) return version;
  throw Error(
      fmt::format("the stored {} has format version {}, but this nsrebuild reads versions 1 to {}; use "
                  "the nsrebuild that created it",
                  subject, version, max_version),
      ExitCode::kRefused);
}

JobParameters decode_parameters(std::string_view bytes) {
  const uint64_t version = read_format_version(bytes, kJobFormatVersion, "job");
  if (version == 1) return format_1::decode_parameters(bytes);
  if (version == 2) return format_2::decode_parameters(bytes);
  return deserialize<JobParameters>(bytes);
}

std::optional<JobParameters> read_newest_parameters(const Backend& backend, const JobCounter& counter) {
  for (uint64_t number = counter.read_number(); number > 0; --number) {
    engine::OmapValues values =
        engine::read_job_keys({counter.get_store(), backend.runtime, counter.get_job_location(number)},
                              {engine::kParametersKey, engine::kControlKey});
    if (values.empty()) continue;
    const auto bytes = engine::decode_record<std::string>(values[engine::kParametersKey]);
    return bytes ? std::optional(decode_parameters(*bytes)) : std::nullopt;
  }
  return std::nullopt;
}

std::string format_planner_options(const evidence::Settings& settings) {
  return fmt::format("{}{}", settings.prefer_dentries ? " --prefer-dentries" : "",
                     settings.infer_owners ? " --infer-owners" : "");
}

}  // namespace nsrebuild::job
