#include "store/balanced_reader.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <charconv>
#include <cstdlib>
#include <thread>

#include "base/shortcuts.h"
#include "base/text.h"
#include "store/placement.h"

namespace nsrebuild::store {
namespace {

constexpr std::chrono::microseconds kLogPollInterval{200};
// A count, unlike a deadline, does not expire while the process is stopped.
constexpr int kMaxLogPollCount = 50'000;

// Removes `text` up to the end of the first `separator`. Returns false if there is none.
bool skip_past(std::string_view& text, std::string_view separator) {
  const size_t position = text.find(separator);
  if (position != std::string_view::npos) text.remove_prefix(position + separator.size());
  return position != std::string_view::npos;
}

// librados sends a balanced read to the acting OSD with the index `rand() % count`, which it computes in the
// submitting thread. So this seeds rand(), which nothing in nsrebuild uses.
void select_next_copy(uint32_t copy_index) {
  constexpr size_t kModulus = 60;  // Each count up to 6 divides it.
  static const auto seeds_by_index = [] {
    std::array<unsigned, kModulus> seeds{};
    for (unsigned seed = 1; std::ranges::count(seeds, 0U) > 0; ++seed) {
      std::srand(seed);
      seeds.at(std::rand() % kModulus) = seed;
    }
    return seeds;
  }();
  std::srand(seeds_by_index.at(copy_index % kModulus));
}

[[noreturn]] void throw_read_error(RadosClient& client, int error_number, const ObjectId& object) {
  client.throw_osd_error(error_number, "read", "a copy of object " + escape_name(object.name), object.pool,
                         compute_position(object.rados_namespace, object.name));
}

}  // namespace

// For example "... <== osd.2 v2:10.0.0.3:6800/71 9 ==== osd_op_reply(14 200.00000001 [stat] ...".
std::optional<LoggedReply> parse_logged_reply(std::string_view line) {
  LoggedReply reply;
  if (!skip_past(line, " <== osd.") ||
      std::from_chars(line.begin(), line.end(), reply.osd).ec != std::errc() ||
      !skip_past(line, " osd_op_reply(") || !skip_past(line, " ")) {
    return std::nullopt;
  }
  reply.object_name = line.substr(0, line.find(' '));
  return reply;
}

BalancedReader::BalancedReader(const ConnectionOptions& options)
    : log_file_(fdopen(memfd_create("librados_log", MFD_CLOEXEC), "r+"), fclose),
      rate_limiter_(options.max_operations_per_second),
      reply_timeout_(options.operation_timeout + std::chrono::seconds(1)) {
  if (!log_file_) throw StoreError("cannot create a file in memory for the log of librados", errno);
  ConnectionOptions logging_options = options;
  logging_options.config_overrides.insert(
      {{"debug_ms", "1/1"},
       {"log_file", fmt::format("/proc/self/fd/{}", fileno(log_file_.get()))},
       {"log_to_file", "true"},
       {"log_to_stderr", "false"},
       {"log_to_syslog", "false"}});
  try {
    client_ = std::make_shared<RadosClient>(logging_options);
  } catch (const Error& error) {
    throw StoreError(error.what(), ETIMEDOUT);  // The same options have connected this process.
  }
}

BalancedReader::~BalancedReader() {
  remove_completed_reads();
  if (abandoned_reads_.empty()) return;
  keep_until_exit(
      std::make_shared<std::tuple<decltype(log_file_), decltype(client_), decltype(abandoned_reads_)>>(
          std::move(log_file_), std::move(client_), std::move(abandoned_reads_)));
}

void BalancedReader::remove_completed_reads() {
  abandoned_reads_.remove_if([](PendingRead& read) { return read.operation.get_completion().is_complete(); });
}

std::vector<std::optional<int32_t>> BalancedReader::read_objects(
    std::span<const CopyRequest> requests, absl::FunctionRef<void(size_t, const ReadResult&)> consume) {
  const std::lock_guard lock(mutex_);
  if (ftruncate(fileno(log_file_.get()), 0) != 0) throw StoreError("cannot empty the log of librados", errno);
  const ObjectId& first_object = requests.front().read.object;
  librados::IoCtx& io_context = client_->get_io_context(first_object.pool, first_object.rados_namespace);
  remove_completed_reads();
  std::list<PendingRead> pending;
  const absl::Cleanup abandon_reads = [&] { abandoned_reads_.splice(abandoned_reads_.end(), pending); };
  for (size_t index = 0; index < requests.size(); ++index, pending.pop_front()) {
    while (pending.size() < kMaxPendingCount && index + pending.size() < requests.size()) {
      const auto& [read, copy_index] = requests[index + pending.size()];
      if (rate_limiter_.is_enabled())
        std::this_thread::sleep_until(rate_limiter_.reserve_slot(std::chrono::steady_clock::now()));
      if (are_shortcuts_enabled()) select_next_copy(copy_index);
      pending.emplace_back(io_context, read);
    }
    const ReadRequest& request = requests[index].read;
    auto& [reply, operation] = pending.front();
    const bool has_reply = reply.promise.get_future().wait_for(reply_timeout_) == std::future_status::ready;
    const int error_number = has_reply ? operation.get_completion().wait_for_result() : ETIMEDOUT;
    if (error_number == ETIMEDOUT) client_->release_backoff(request.object);
    if (const std::optional<ReadResult> result = operation.take_result(request, error_number)) {
      consume(index, *result);
    } else if (error_number != EIO) {
      throw_read_error(*client_, error_number, request.object);
    }
  }
  const std::string log = read_log_until_marker(first_object);
  std::multimap<std::string_view, int32_t> senders;
  for (const absl::string_view line : absl::StrSplit(log, '\n')) {
    if (const auto reply = parse_logged_reply({line.data(), line.size()}))
      senders.emplace(reply->object_name, reply->osd);
  }
  std::vector<std::optional<int32_t>> osds;
  for (const CopyRequest& request : requests) {
    const std::string_view name = request.read.object.name;
    osds.push_back(senders.count(name) == 1 ? std::optional(senders.find(name)->second) : std::nullopt);
  }
  return osds;
}

// librados logs a reply before it completes the operation, and another thread writes the lines in order. So
// the log is complete once it has a later operation. Returns the empty string if it never does.
std::string BalancedReader::read_log_until_marker(const ObjectId& object) {
  const std::string marker = fmt::format("nsrebuild_marker.{}.", ++marker_count_);
  librados::IoCtx io_context;
  io_context.dup(client_->get_io_context(object.pool, object.rados_namespace));
  io_context.locator_set_key(object.name);  // That PG has just answered.
  if (const int error_number = -io_context.stat(marker, nullptr, nullptr); error_number == ETIMEDOUT)
    throw_read_error(*client_, error_number, object);
  std::string log;
  std::array<char, 65536> buffer;
  for (int poll_count = 0; poll_count < kMaxLogPollCount; ++poll_count) {
    while (true) {
      const ssize_t size = pread(fileno(log_file_.get()), buffer.data(), buffer.size(), off_t(log.size()));
      if (size <= 0) break;
      log.append(buffer.data(), size);
    }
    if (log.find(marker) != std::string::npos) return log;
    std::this_thread::sleep_for(kLogPollInterval);
  }
  return "";
}

}  // namespace nsrebuild::store
