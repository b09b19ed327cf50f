// The operator's answer for the sessions that may be former clients, and the check that waits for it.
#pragma once

#include "job/recovery_job.h"

namespace nsrebuild::admin {

// Stored.
enum class ClientAnswer : uint8_t { kNone, kBlocklist, kIgnore };

// Replaces an earlier answer. A running coordinator sees it too.
void store_client_answer(const job::RecoveryJob& job, ClientAnswer answer);
ClientAnswer read_client_answer(const job::RecoveryJob& job);

// Whether session records are lost, and a session is neither blocklisted nor ignored, or there is no answer
// although a former client may be unlisted.
bool needs_client_answer(const job::RecoveryJob& job);
// Returns the operator's steps for unlisted clients as sentences, or nothing if the job needs none.
std::string describe_unlisted_clients(const job::RecoveryJob& job);
// Throws Error(kPaused) if needs_client_answer.
void require_client_answer(const job::RecoveryJob& job);

}  // namespace nsrebuild::admin
