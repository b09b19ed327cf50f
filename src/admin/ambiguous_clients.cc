#include "admin/ambiguous_clients.h"

#include <fmt/format.h>

#include "admin/former_clients.h"

namespace nsrebuild::admin {
namespace {

store::ObjectId get_answer_object(const job::RecoveryJob& job) {
  return {job.get_location().pool, job.get_location().rados_namespace, "client_answer"};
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
  job.get_store().write_object({.object = get_answer_object(job), .replace_data = serialize(answer)});
}

ClientAnswer read_client_answer(const job::RecoveryJob& job) {
  const std::string data = job.get_store().read_object({get_answer_object(job), store::ByteRange{}}).data;
  for (const ClientAnswer answer : {ClientAnswer::kBlocklist, ClientAnswer::kIgnore}) {
    if (data == serialize(answer)) return answer;
  }
  return ClientAnswer::kNone;  // Also for corrupt bytes.
}

bool needs_client_answer(const job::RecoveryJob& job) {
  if (job.get_control_object().read_control().phase >= job::Phase::kActivating) return false;
  const ClientAnswer answer = read_client_answer(job);
  return answer == ClientAnswer::kBlocklist ? !list_ambiguous_clients(job).empty()
                                            : answer == ClientAnswer::kNone;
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
  throw Error(
      fmt::format("the filesystem is repaired but not reopened: a former client that is not blocklisted can "
                  "overwrite newer data. {} {}",
                  describe_client_check(read_former_clients(job).unlisted_reason),
                  describe_reopening_command(job)),
      ExitCode::kPaused);
}

}  // namespace nsrebuild::admin
