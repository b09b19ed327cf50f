// The undecoded form of a batch, which lets any ObjectVisitor in the agent use the object class's batched
// reads.
#pragma once

#include <string>

#include "scan/object_visitor.h"

namespace nsrebuild::scan {

// Appends the calls that it receives to `records`. One dirfrag may be open at a time.
class RawRecorder : public BatchVisitor {
 public:
  explicit RawRecorder(std::string& records) : records_(records) {}

  void visit_data_object(cephfs::ObjectId id, std::string_view rados_namespace,
                         const ObjectAttributes* attributes) override;
  std::unique_ptr<DirfragVisitor> begin_dirfrag(cephfs::DirfragId dirfrag, const ObjectAttributes& attributes,
                                                std::string_view header) override;

 private:
  std::string& records_;
};

// Repeats the calls that a RawRecorder received for the objects of `pool`.
void replay_raw_records(int64_t pool, std::string_view records, BatchVisitor& visitor);

}  // namespace nsrebuild::scan
