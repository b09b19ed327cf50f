#include "admin/ambiguous_clients.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "admin/former_clients.h"
#include "job/writer_registry.h"
#include "store/omap_paging.h"

namespace nsrebuild::admin {
namespace {

constexpr char kLimitedAnswerKey[] = "is_limited";

store::ObjectId get_answer_object(const job::RecoveryJob& job) {
  return {job.get_location().pool, job.get_location().rados_namespace, "client_answer"};
}

std::vector<store::ClientInstance> list_uncovered_clients(const job::RecoveryJob& job) {
  const AnswerScope scope = read_answer_scope(job);
  if (!scope) return {};
  std::vector<store::ClientInstance> clients = list_ambiguous_clients(job);
  std::erase_if(clients, std::bind_front(is_in_scope, std::cref(scope)));
  return clients;
}

std::string describe_new_session(const store::ClientInstance& client) {
  return fmt::format("The answer does not cover client.{} at {}, which was not listed then.",
                     client.global_id, client.address);
}

std::string describe_reopening_command(const job::RecoveryJob& job) {
  const std::vector<store::ClientInstance> clients = list_ambiguous_clients(job);
  if (clients.empty())
    return "No ambiguous session is listed, so the answer `ignore` only confirms this check. To reopen, run "
           "`nsrebuild publish --ambiguous-clients ignore`";
  return fmt::format(
      "`nsrebuild status` lists the ambiguous sessions: {}, such as client.{} at {}. "
      "To reopen, run `nsrebuild publish --ambiguous-clients blocklist`, which blocklists every ambiguous "
      "session, or give `ignore` if none that is left had mounted the filesystem",
      clients.size(), clients.front().global_id, clients.front().address);
}

}  // namespace

void store_client_answer(const job::RecoveryJob& job, ClientAnswer answer) {
  store::WriteRequest request{.object = get_answer_object(job), .replace_data = serialize(answer)};
  // The repeated command of a resumed job still means any session.
  const bool is_unlimited = read_client_answer(job) == answer && !read_answer_scope(job);
  if (const AnswerScope shown_addresses = read_ambiguous_addresses(job); shown_addresses && !is_unlimited) {
    request.set_omap[kLimitedAnswerKey];
    for (const std::string& address : *shown_addresses) request.set_omap[address];
  }
  job.get_store().write_object(request);
}

ClientAnswer read_client_answer(const job::RecoveryJob& job) {
  const std::string data = job.get_store().read_object({get_answer_object(job), store::ByteRange{}}).data;
  for (const ClientAnswer answer : {ClientAnswer::kBlocklist, ClientAnswer::kIgnore}) {
    if (data == serialize(answer)) return answer;
  }
  return ClientAnswer::kNone;  // Also for corrupt bytes.
}

// The omap of the answer's object has the addresses that the answer covers.
AnswerScope read_answer_scope(const job::RecoveryJob& job) {
  std::set<std::string> keys;
  store::for_each_omap_entry(job.get_store(), get_answer_object(job), "",
                             [&](const std::string& key, std::string_view /*value*/) { keys.insert(key); });
  return keys.erase(kLimitedAnswerKey) > 0 ? AnswerScope(keys) : std::nullopt;
}

bool needs_client_answer(const job::RecoveryJob& job) {
  if (job.get_control_object().read_control().phase >= job::Phase::kActivating) return false;
  const ClientAnswer answer = read_client_answer(job);
  return answer == ClientAnswer::kNone ||
         !(answer == ClientAnswer::kBlocklist ? list_ambiguous_clients(job) : list_uncovered_clients(job))
              .empty();
}

std::string describe_client_check(std::string_view unlisted_reason) {
  return fmt::format(
      "A former client that is suspended or cut off may be unlisted. {}On each host that had mounted the "
      "filesystem, end the old mount or reboot. For a host that you cannot reach and that runs no Ceph "
      "daemon, run `ceph osd blocklist add HOST_IP {}`.",
      unlisted_reason.empty() ? "" : fmt::format("So may others: {}. ", unlisted_reason),
      kClientBlocklistDuration.count());
}

void require_client_answer(const job::RecoveryJob& job) {
  if (!needs_client_answer(job)) return;
  const std::vector<store::ClientInstance> clients = list_uncovered_clients(job);
  const std::string new_session = clients.empty() ? "" : describe_new_session(clients.front()) + " ";
  throw Error(
      fmt::format("the filesystem is repaired but not reopened: a former client that is not blocklisted can "
                  "overwrite newer data. {}{} {}",
                  new_session, describe_client_check(read_former_clients(job).unlisted_reason),
                  describe_reopening_command(job)),
      ExitCode::kPaused);
}

void fence_clients_for_mount(const job::RecoveryJob& job, ClientAnswer answer, AnswerScope shown_addresses) {
  const std::vector<store::MonitorSession> sessions = query_unfenced_sessions(job);
  if (answer == ClientAnswer::kNone) {
    answer = read_client_answer(job);
    shown_addresses = read_answer_scope(job);
  }
  const auto refuse_writes = [&](const std::string& reason) {
    throw Error(
        fmt::format(
            "a former client that is not blocklisted can overwrite the mount's writes. {} {} Then mount with "
            "`--ambiguous-clients blocklist`, or with `ignore` if no ambiguous session had mounted the "
            "filesystem",
            reason, describe_client_check(read_former_clients(job).unlisted_reason)),
        ExitCode::kRefused);
  };
  if (answer == ClientAnswer::kNone) refuse_writes("`nsrebuild status` lists the ambiguous sessions.");
  std::set<std::string> addresses;
  for (const store::MonitorSession& session : sessions) {
    if (session.is_confined ||
        (answer == ClientAnswer::kBlocklist && is_in_scope(shown_addresses, session.client))) {
      addresses.insert(session.client.address);
    } else if (!is_in_scope(shown_addresses, session.client)) {
      refuse_writes(describe_new_session(session.client) + " `nsrebuild plan` updates the list.");
    }
  }
  if (addresses.empty()) return;
  job::blocklist_writers(job, std::vector(addresses.begin(), addresses.end()), kClientBlocklistDuration);
  spdlog::info("former clients blocklisted: {}", fmt::join(addresses, ", "));
}

}  // namespace nsrebuild::admin
