// Reads the objects behind the claims that contradict complete metadata: see
// rules/location/untrusted_backtraces.h.
#pragma once

#include "cephfs/backtrace.h"
#include "planner/dirfrag_reader.h"
#include "rules/location/untrusted_backtraces.h"

namespace nsrebuild::planner {

// Returns the entries of the backtrace of `inode` that `object` has, or none if it is unreadable.
std::vector<cephfs::BackpointerView> decode_links(const store::ReadResult& object, cephfs::InodeNumber inode);

// Finds the objects whose backtraces have the link of a claim about `inode`.
class OriginReader {
 public:
  explicit OriginReader(const evidence::Settings& settings);

  void request_origins(cephfs::InodeNumber inode, const evidence::Claim& claim);
  void read_origins(store::ObjectReader& reader) { reads_.execute(reader); }

  std::vector<rules::BacktraceOrigin> list_origins(cephfs::InodeNumber inode,
                                                   const evidence::Claim& claim) const;
  // Returns the entries of each pool's backtrace of the claim's source. They point into this reader.
  std::vector<std::vector<cephfs::BackpointerView>> list_backtraces(cephfs::InodeNumber inode,
                                                                    const evidence::Claim& claim) const;

 private:
  std::vector<int64_t> pools_;
  ReadBatch reads_;
};

}  // namespace nsrebuild::planner
