#include "scan/raw_records.h"

#include "scan/encoding_refusal.h"

namespace nsrebuild::scan {
namespace {

// For a dirfrag, a sequence of std::optional<RawEntry> follows, of which the last is empty.
struct RawObject {
  cephfs::ObjectId id;
  std::string_view rados_namespace;
  std::optional<ObjectAttributes> attributes;
  std::optional<std::string_view> omap_header;  // Set for a dirfrag.
  NSREBUILD_FIELDS(id.inode, id.index, rados_namespace, attributes, omap_header)
};

using RawEntry = std::pair<std::string_view, std::string_view>;

class EntryRecorder : public DirfragVisitor {
 public:
  explicit EntryRecorder(std::string& records) : records_(records) {}

  void visit_entry(std::string_view key, std::string_view value) override {
    append_serialized(records_, std::optional(RawEntry{key, value}));
  }
  void finish_dirfrag() override { append_serialized(records_, std::optional<RawEntry>()); }

 private:
  std::string& records_;
};

void replay_object(const RawObject& object, std::string_view& records, BatchVisitor& visitor) {
  if (!object.omap_header) {
    return visitor.visit_data_object(object.id, object.rados_namespace,
                                     object.attributes ? &*object.attributes : nullptr);
  }
  const std::unique_ptr<DirfragVisitor> dirfrag =
      visitor.begin_dirfrag({object.id.inode, {static_cast<uint32_t>(object.id.index)}},
                            object.attributes.value_or(ObjectAttributes{}), *object.omap_header);
  std::optional<RawEntry> entry;
  for (consume_serialized(records, entry); entry; consume_serialized(records, entry)) {
    dirfrag->visit_entry(entry->first, entry->second);
  }
  dirfrag->finish_dirfrag();
}

}  // namespace

void RawRecorder::visit_data_object(cephfs::ObjectId id, std::string_view rados_namespace,
                                    const ObjectAttributes* attributes) {
  append_serialized(records_,
                    RawObject{id, rados_namespace, attributes ? std::optional(*attributes) : std::nullopt});
}

std::unique_ptr<DirfragVisitor> RawRecorder::begin_dirfrag(cephfs::DirfragId dirfrag,
                                                           const ObjectAttributes& attributes,
                                                           std::string_view header) {
  append_serialized(records_, RawObject{{dirfrag.inode, dirfrag.frag.value}, "", attributes, header});
  return std::make_unique<EntryRecorder>(records_);
}

void replay_raw_records(int64_t pool, std::string_view records, BatchVisitor& visitor) {
  RawObject object;
  try {
    while (!records.empty()) {
      consume_serialized(records, object);
      replay_object(object, records, visitor);
    }
  } catch (const cephfs::IncompatibleEncodingError& error) {
    refuse_encoding({pool, "", cephfs::format_object_name(object.id.inode, object.id.index)}, error);
  }
}

}  // namespace nsrebuild::scan
