// Requests on a test's filesystem that has never had a client.
#pragma once

#include "admin/ambiguous_clients.h"
#include "recovery/recovery.h"

namespace nsrebuild::testing {

inline std::string run_answered_request(const job::RecoveryJob& job, const recovery::Request& request,
                                        const engine::WorkerOptions& options = {}) {
  if (request.kind == recovery::RequestKind::kRecover)
    admin::store_client_answer(job, admin::ClientAnswer::kIgnore);
  return recovery::run_request(job, request, options);
}

}  // namespace nsrebuild::testing
