// The operator's answer about former clients. No evidence can rule out an unlisted one, so every reopening
// needs it: see journal/client-check.md.
#pragma once

#include "job/recovery_job.h"

namespace nsrebuild::admin {

// Stored.
enum class ClientAnswer : uint8_t { kNone, kBlocklist, kIgnore };

// Replaces an earlier answer. A running coordinator sees it too. Once the job has a list of ambiguous
// sessions, it covers only those that are listed now. Before that, the operator means any
// session.
void store_client_answer(const job::RecoveryJob& job, ClientAnswer answer);
ClientAnswer read_client_answer(const job::RecoveryJob& job);

// The addresses that an answer covers. std::nullopt stands for all.
using AnswerScope = std::optional<std::set<std::string>>;
AnswerScope read_answer_scope(const job::RecoveryJob& job);
inline bool is_in_scope(const AnswerScope& scope, const store::ClientInstance& client) {
  return !scope || scope->contains(client.address);
}

// Whether the job has yet to reopen, and has no answer or an ambiguous session that the answer has not
// settled.
bool needs_client_answer(const job::RecoveryJob& job);
// Returns the operator's steps for unlisted clients as sentences. `unlisted_reason` is that of FormerClients.
std::string describe_client_check(std::string_view unlisted_reason = {});
// Throws Error(kPaused) if needs_client_answer.
void require_client_answer(const job::RecoveryJob& job);

// Carries out `answer`, or else the job's, before a mount may write. `shown_addresses` is the result of
// read_ambiguous_addresses at the time of `answer`. Throws Error(kRefused) unless that settles every session.
void fence_clients_for_mount(const job::RecoveryJob& job, ClientAnswer answer, AnswerScope shown_addresses);

}  // namespace nsrebuild::admin
