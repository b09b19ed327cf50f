#include "admin/ambiguous_clients.h"

#include <fmt/format.h>

#include "admin/former_clients.h"

namespace nsrebuild::admin {
namespace {

store::ObjectId get_answer_object(const job::RecoveryJob& job) {
  return {job.get_location().pool, job.get_location().rados_namespace, "client_answer"};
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
  return has_lost_session_records(job) && read_client_answer(job) != ClientAnswer::kIgnore &&
         !list_ambiguous_clients(job).empty();
}

void require_client_answer(const job::RecoveryJob& job) {
  if (!needs_client_answer(job)) return;
  const std::vector<store::ClientInstance> clients = list_ambiguous_clients(job);
  if (clients.empty()) return;
  throw Error(
      fmt::format("the filesystem is repaired but not reopened: session records are lost, and a former "
                  "client that is not "
                  "blocklisted can overwrite newer data. Ambiguous sessions: {}, such as client.{} at {}; "
                  "`nsrebuild status` lists them. "
                  "Repeat the command with `--ambiguous-clients blocklist` to blocklist them all, or with "
                  "`--ambiguous-clients ignore` if none that is left had mounted the filesystem",
                  clients.size(), clients.front().global_id, clients.front().address),
      ExitCode::kPaused);
}

}  // namespace nsrebuild::admin
