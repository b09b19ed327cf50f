// An encoding of a newer Ceph release is not damage. It stops the job.
#pragma once

#include <fmt/format.h>

#include "base/text.h"
#include "evidence/plausibility.h"
#include "store/object_store.h"

namespace nsrebuild::scan {

[[noreturn]] inline void refuse_encoding(const store::ObjectId& object,
                                         const cephfs::IncompatibleEncodingError& error) {
  throw Error(fmt::format("object {} in pool {} was written by a newer Ceph release than this nsrebuild "
                          "supports: {}",
                          escape_name(object.name), object.pool, error.what()),
              ExitCode::kRefused);
}

// Like try_decode, for the bytes of `object`.
template <class Function>
bool try_decode_object(const store::ObjectId& object, const Function& decode) {
  try {
    return evidence::try_decode(decode);
  } catch (const cephfs::IncompatibleEncodingError& error) {
    refuse_encoding(object, error);
  }
}

}  // namespace nsrebuild::scan
