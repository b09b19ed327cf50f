#include "admin/ambiguous_clients.h"

#include <fmt/format.h>

#include "admin/former_clients.h"

namespace nsrebuild::admin {
namespace {

store::ObjectId get_answer_object(const job::RecoveryJob& job) {
  return {job.get_location().pool, job.get_location().rados_namespace, "client_answer"};
}

std::string describe_ambiguous_clients(const job::RecoveryJob& job) {
  if (!read_former_clients(job).has_lost_records || read_client_answer(job) == ClientAnswer::kIgnore)
    return "";
  const std::vector<store::ClientInstance> clients = list_ambiguous_clients(job);
  if (clients.empty()) return "";
  return fmt::format(
      "Session records are lost, and `nsrebuild status` lists the ambiguous sessions: {}, such as "
      "client.{} at {}. ",
      clients.size(), clients.front().global_id, clients.front().address);
}

}  // namespace

void store_client_answer(const job::RecoveryJob& job, ClientAnswer answer) {
  job.get_store().write_object({.object = get_answer_object(job), .replace_data = serialize(answer)});
}

ClientAnswer read_client_answer(const job::RecoveryJob& job) {
  const std::string data = job.get_store().read_object({get_answer_object(job), store::ByteRange{}}).data;
  return data.empty() ? ClientAnswer::kNone : deserialize<ClientAnswer>(data);
}

bool needs_client_answer(const job::RecoveryJob& job) {
  return !describe_ambiguous_clients(job).empty() || !describe_unlisted_clients(job).empty();
}

std::string describe_unlisted_clients(const job::RecoveryJob& job) {
  const std::string reason = read_former_clients(job).unlisted_reason;
  if (reason.empty() || read_client_answer(job) != ClientAnswer::kNone) return "";
  return fmt::format(
      "A former client that is suspended or cut off may be unlisted: {}. On each host that had mounted the "
      "filesystem, end the old mount or reboot. For a host that you cannot reach and that runs no Ceph "
      "daemon, run "
      "`ceph osd blocklist add HOST_IP {}`. ",
      reason, kClientBlocklistDuration.count());
}

void require_client_answer(const job::RecoveryJob& job) {
  const std::string text = describe_ambiguous_clients(job) + describe_unlisted_clients(job);
  if (text.empty()) return;
  throw Error(
      fmt::format("the filesystem is repaired but not reopened: a former client that is not blocklisted can "
                  "overwrite newer data. {}To reopen, run `nsrebuild publish --ambiguous-clients blocklist`, "
                  "which blocklists every ambiguous session, or give `ignore` if none that is left had "
                  "mounted the filesystem",
                  text),
      ExitCode::kPaused);
}

}  // namespace nsrebuild::admin
