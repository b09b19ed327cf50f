// Reads from any OSD of each object's PG, and tells which one has answered.
//
// librados has no call that selects a replica or names the OSD of a reply, and it silently repeats at the
// primary a read that a replica has refused. Only its message log has the sender of each reply, so this
// reader has a librados client of its own, which logs into memory.
#pragma once

#include <absl/functional/function_ref.h>

#include <list>
#include <mutex>

#include "store/flow_control.h"
#include "store/rados_operation.h"

namespace nsrebuild::store {

struct LoggedReply {
  int32_t osd = -1;
  std::string_view object_name;
};

// Returns nullopt unless `line` is the messenger's record of an OSD's reply to an operation on an object.
std::optional<LoggedReply> parse_logged_reply(std::string_view line);

struct CopyRequest {
  ReadRequest read;  // Without `data`: see ReplicaRequest.
  // A hint: consecutive values select the PG's acting OSDs in turn. Where it fails, the OSD is a random one.
  uint32_t copy_index = 0;
};

// Thread-safe.
class BalancedReader {
 public:
  static constexpr size_t kMaxPendingCount = 128;

  // Throws StoreError with ETIMEDOUT if it cannot connect.
  explicit BalancedReader(const ConnectionOptions& options);
  ~BalancedReader();

  // Reads each of `requests` once. They are for distinct objects of one pool and RADOS namespace. `consume`
  // gets a request's index and result, unless the OSD has returned an error. Returns the OSD that each result
  // is from, which is unknown if another OSD has replied too, or if librados has not logged the reply.
  std::vector<std::optional<int32_t>> read_objects(
      std::span<const CopyRequest> requests, absl::FunctionRef<void(size_t, const ReadResult&)> consume);

 private:
  struct PendingRead {
    PendingRead(librados::IoCtx& io_context, const ReadRequest& request)
        : operation(io_context, request, &reply, librados::OPERATION_BALANCE_READS) {}

    ReplyListener reply;
    ReadOperation operation;
  };

  void remove_completed_reads();
  std::string read_log_until_marker(const ObjectId& object);

  std::mutex mutex_;
  std::unique_ptr<FILE, int (*)(FILE*)> log_file_;
  std::shared_ptr<RadosClient> client_;
  RateLimiter rate_limiter_;
  const std::chrono::seconds reply_timeout_;
  // librados repeats a refused read at the primary under a new id, which neither its timeout nor a
  // cancellation ends. So the reads of a failed call stay here until they complete.
  std::list<PendingRead> abandoned_reads_;
  uint64_t marker_count_ = 0;
};

}  // namespace nsrebuild::store
