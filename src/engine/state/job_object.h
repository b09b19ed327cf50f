// The omap of the object "job". It holds everything that the coordinator lease guards: the lease itself, the
// log of stages and commits, the driver's values and the outcomes of requests.
#pragma once

#include <optional>
#include <string>

#include "engine/envelope.h"
#include "engine/protocol.h"

namespace nsrebuild::engine {

// Every write to the job object compares the stored control record with the one that the writer last saw.
struct Control {
  uint64_t job_id = 0;
  bool is_deleted = false;
  uint64_t request_number = 0;
  std::string request;
  std::string build_id;
  RequestState state = RequestState::kNone;
  uint64_t epoch = 0;  // Increases whenever the lease is acquired or revoked.
  WorkerId owner = 0;
  uint64_t write_count = 0;
  uint64_t log_length = 0;
  uint64_t worker_count = 0;  // Sets how often agents poll this record and send heartbeats.
  NSREBUILD_FIELDS(job_id, is_deleted, request_number, request, build_id, state, epoch, owner, write_count,
                   log_length, worker_count)
  bool operator==(const Control&) const = default;
};

// How a request ended.
struct Outcome {
  RequestState state = RequestState::kNone;
  std::string text;
  ExitCode exit_code = ExitCode::kSuccess;
  NSREBUILD_FIELDS(state, text, exit_code)
};

using OmapValues = std::map<std::string, std::string>;

// The version of the engine's formats in docs/job-state.md. The release that wrote a job does not matter.
constexpr std::string_view kEngineFormat = "engine format 2";
// A job has this version until a coordinator of the current format writes to it.
constexpr std::string_view kEarlierEngineFormat = "engine format 1";
inline bool is_known_format(std::string_view version) {
  return version == kEngineFormat || version == kEarlierEngineFormat;
}

inline const std::string kJobObjectName = "job";
inline const std::string kVersionKey = "version";
inline const std::string kVersionCopyKey = "version_copy";  // The jobs of earlier releases lack it.
inline const std::string kParametersKey = "parameters";
inline const std::string kControlKey = "control";
inline const std::string kProgressKey = "progress";
inline const std::string kPlacementKey = "placement";
inline const std::string kRevokedRunsKey = "revoked_runs";
inline std::string get_log_key(uint64_t index) { return fmt::format("log.{:016x}", index); }
inline std::string get_outcome_key(uint64_t request_number) {
  return fmt::format("outcome.{}", request_number);
}
inline std::string get_value_key(std::string_view name) { return fmt::format("value.{}", name); }

// Reads `keys` of the job object atomically. Absent keys are omitted.
OmapValues read_job_keys(const JobContext& context, std::vector<std::string> keys);

// Throws Error(kRefused) if `version`, the value of kVersionKey, is well-formed and above kEngineFormat,
// unless kVersionCopyKey shows it to be damaged.
void refuse_newer_format(const JobContext& context, std::string_view version);

[[noreturn]] void throw_corrupt_job_key(std::string_view key);

// Returns nothing if `key` is absent. Throws Error if its value is corrupt.
template <class Record>
std::optional<Record> decode_job_key(const OmapValues& values, const std::string& key) {
  const auto found = values.find(key);
  if (found == values.end()) return std::nullopt;
  std::optional<Record> record = decode_record<Record>(found->second);
  if (!record) throw_corrupt_job_key(key);
  return record;
}

template <class Record>
std::optional<Record> read_job_key(const JobContext& context, const std::string& key) {
  return decode_job_key<Record>(read_job_keys(context, {key}), key);
}

// For a key that only serves the display: a corrupt value counts as absent.
template <class Record>
std::optional<Record> read_optional_job_key(const JobContext& context, const std::string& key) {
  return decode_record<Record>(read_job_keys(context, {key})[key]);
}

// A job that no longer exists has a record with only is_deleted set.
Control decode_control(const JobContext& context, const OmapValues& values);
Control read_control(const JobContext& context);

// Stores `desired` and `values`, and removes `removed_keys`, if the stored record is `expected`. Returns
// whether it did.
bool swap_control(const JobContext& context, const Control& expected, const Control& desired,
                  OmapValues values = {}, std::vector<std::string> removed_keys = {});

}  // namespace nsrebuild::engine
