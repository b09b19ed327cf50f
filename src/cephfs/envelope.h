// Errors and version framing shared by all CephFS formats.
//
// Every decode_x(bytes) function in this directory throws DecodeError or IncompatibleEncodingError, allocates
// memory proportional to its input, and is thread-safe. encode_x(decode_x(bytes)) equals `bytes` for all
// bytes that any Ceph release from Jewel on writes.
#pragma once

#include <cstdint>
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

// The version header of a Ceph structure, and the trailing fields that the codec does not interpret. Only the
// fields that exist in `version` are encoded. The defaults are the versions that Ceph 16 writes.
struct Envelope {
  uint8_t version = 1;
  uint8_t compat_version = 1;
  std::string tail;

  bool operator==(const Envelope&) const = default;
};

}  // namespace nsrebuild::cephfs
