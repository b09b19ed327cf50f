#include "backup/format.h"

#include <absl/time/time.h>

#include "engine/envelope.h"

namespace nsrebuild::backup {
namespace {

constexpr char kIdFormat[] = "%Y-%m-%d_%H-%M-%E3S";
constexpr int64_t kIdResolutionNs = 1'000'000;

std::string format_id(absl::Time time) { return absl::FormatTime(kIdFormat, time, absl::UTCTimeZone()); }

}  // namespace

std::string Manifest::get_id() const { return format_id(absl::FromUnixNanos(start_time_ns + id_offset_ns)); }

void Manifest::order_after(const Manifest& earlier) {
  id_offset_ns =
      std::max(id_offset_ns, earlier.start_time_ns + earlier.id_offset_ns + kIdResolutionNs - start_time_ns);
}

std::vector<SegmentInfo> Manifest::list_segments() const {
  std::vector<SegmentInfo> all;
  for (const auto& [table, infos] : segments) all.insert(all.end(), infos.begin(), infos.end());
  return all;
}

uint64_t Manifest::count_bytes() const {
  uint64_t byte_count = 0;
  for (const SegmentInfo& segment : list_segments()) byte_count += segment.byte_count;
  return byte_count;
}

bool is_valid_id(std::string_view text) {
  absl::Time time;
  return absl::ParseTime(kIdFormat, std::string(text), &time, nullptr) && format_id(time) == text;
}

std::optional<Manifest> decode_manifest(std::string_view stored) {
  const std::optional<std::string> contents = engine::unwrap_envelope(stored);
  if (!contents) return std::nullopt;
  if (std::string_view fields = *contents; consume_varint(fields) > kFormatVersion)
    throw Error("a newer release of nsrebuild has written the backup", ExitCode::kRefused);
  auto manifest = deserialize<Manifest>(*contents);
  manifest.version = kFormatVersion;
  return manifest;
}

}  // namespace nsrebuild::backup
