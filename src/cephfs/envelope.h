// Errors and version framing shared by all CephFS formats.
//
// Every decode_x(bytes) function in this directory throws DecodeError or IncompatibleEncodingError, allocates
// memory proportional to its input, and is thread-safe. encode_x(decode_x(bytes)) equals `bytes` for all
// bytes that any Ceph release from Jewel on writes.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "base/error.h"

namespace nsrebuild::cephfs {

// The bytes are damaged.
class DecodeError : public Error {
 public:
  using Error::Error;
};

// The bytes were written by a newer Ceph release. They are not damage and must not be overwritten.
class IncompatibleEncodingError : public Error {
 public:
  explicit IncompatibleEncodingError(const std::string& message) : Error(message, ExitCode::kRefused) {}
};

// Damage can produce the very bytes of a newer release. So before a decoder throws IncompatibleEncodingError,
// it calls `query`, and throws DecodeError instead if no newer release can have written to the cluster.
// Without a `query`, any release can. No thread may be decoding during this call.
void set_newer_release_query(std::function<bool()> query);

// The version header of a Ceph structure, and the trailing fields that the codec does not interpret. Only the
// fields that exist in `version` are encoded. The defaults are the versions that Ceph 16 writes.
struct Envelope {
  uint8_t version = 1;
  uint8_t compat_version = 1;
  std::string tail;

  bool operator==(const Envelope&) const = default;
};

}  // namespace nsrebuild::cephfs
