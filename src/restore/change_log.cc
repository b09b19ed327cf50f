#include "restore/change_log.h"

#include <fmt/format.h>

#include "engine/envelope.h"
#include "store/omap_paging.h"

namespace nsrebuild::restore {
namespace {

// A prime, because each rank and client has its own aligned range of inode numbers.
constexpr uint64_t kShardCount = 61;

std::optional<ChangeRecord> decode_change(std::string_view stored) {
  const std::optional<std::string> contents = engine::unwrap_envelope(stored);
  if (!contents) return std::nullopt;
  if (!contents->starts_with(serialize(kChangeLogVersion)))
    throw Error("a newer release has written the log of restore-attributes", ExitCode::kRefused);
  return deserialize<ChangeRecord>(*contents);
}

}  // namespace

Precedence Precedence::parse(std::string_view origin, bool is_guess) {
  constexpr std::string_view kBackupPrefix = "backup ";
  if (is_guess) return {kInference};
  if (!origin.starts_with(kBackupPrefix)) return {kListing};
  origin.remove_prefix(kBackupPrefix.size());
  return {kBackup, std::string(origin.substr(0, origin.find(' ')))};
}

store::ObjectId ChangeLog::get_shard_object(uint64_t inode) const {
  return {pool_, rados_namespace_, fmt::format("attribute_log.{}", inode % kShardCount)};
}

void ChangeLog::for_each_record(
    const std::function<void(uint64_t inode, std::optional<ChangeRecord>)>& consume) const {
  for (uint64_t index = 0; index < kShardCount; ++index) {
    store::for_each_omap_entry(store_, get_shard_object(index), "",
                               [&](std::string& key, std::string& value) {
                                 consume(std::strtoull(key.c_str(), nullptr, 16), decode_change(value));
                               });
  }
}

void ChangeLog::append_records(std::span<const ChangeRecord> records) const { write_records(records, true); }
void ChangeLog::store_outcomes(std::span<const ChangeRecord> records) const { write_records(records, false); }

void ChangeLog::write_records(std::span<const ChangeRecord> records, bool requires_absence) const {
  if (records.empty()) return;
  std::map<store::ObjectId, store::WriteRequest> shards;
  for (const ChangeRecord& record : records) {
    store::WriteRequest& request = shards[get_shard_object(record.inode)];
    const std::string key = record.entry ? fmt::format("{:016x}/{:016x}/{}", record.inode,
                                                       record.entry->parent, record.entry->name)
                                         : fmt::format("{:016x}/{:08x}", record.inode, record.sequence);
    request.set_omap[key] = engine::encode_record(record);
    if (requires_absence) request.require_omap[key] = "";
  }
  std::vector<store::WriteRequest> creations;
  std::vector<store::WriteRequest> requests;
  for (auto& [object, request] : shards) {
    // An omap guard fails on an absent object.
    if (requires_absence) creations.push_back({.object = object, .require_absent = true});
    requests.push_back(std::move(request));
    requests.back().object = object;
  }
  // The marker is written before and after the records, since an export may run in between.
  creations.push_back({.object = get_marker_object()});
  if (require_job_) require_job_();
  store_.write_batch(creations);
  if (require_job_) require_job_();  // `cleanup` may have missed the marker.
  if (!std::ranges::all_of(store_.write_batch(requests), &store::WriteResult::applied))
    throw Error(
        "another restore-attributes has changed the same inodes; repeat the command when it has ended");
  store_.write_object({.object = get_marker_object()});
}

bool ChangeLog::needs_export() const { return store_.read_object({get_marker_object()}).exists; }

void ChangeLog::export_records(const std::function<void()>& write_out) const {
  const auto write_marker = [&](const store::WriteRequest& request) {
    try {
      store_.write_object(request);
    } catch (const store::StoreError& error) {
      if (error.get_error_number() != EPERM) throw;  // A read-only client may read the log too.
    }
  };
  std::vector<store::ReadRequest> shards;
  for (uint64_t index = 0; index < kShardCount; ++index) shards.push_back({get_shard_object(index)});
  // The shell may already have truncated an earlier export.
  if (std::ranges::any_of(store_.read_batch(shards), &store::ReadResult::exists))
    write_marker({.object = get_marker_object(), .require_absent = true, .ignores_full_flag = true});
  const store::ReadResult marker = store_.read_object({get_marker_object()});
  write_out();
  if (marker.exists)
    write_marker({.object = get_marker_object(), .require_version = marker.version, .remove = true});
}

}  // namespace nsrebuild::restore
