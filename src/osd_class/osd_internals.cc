#include "osd_class/osd_internals.h"

#include <dlfcn.h>
#include <link.h>
#include <rados/buffer.h>

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <cerrno>
#include <cstring>
#include <map>

#include "store/object_info.h"
#include "store/placement.h"

namespace nsrebuild::osd_class {
namespace {

// Byte offsets of members, from the build's debug symbols: see docs/scan-paths.md.
struct OsdBuild {
  std::string_view build_id;
  size_t context_pg;      // PrimaryLogPG::OpContext::pg
  size_t pg_id;           // PrimaryLogPG::pg_id
  size_t pg_collection;   // PrimaryLogPG::ch
  size_t pg_missing_map;  // PrimaryLogPG::recovery_state.pg_log.missing.missing
  size_t pg_backend;      // PrimaryLogPG::pgbackend
  size_t backend_store;   // PGBackend::store
};

constexpr OsdBuild kTestedBuilds[] = {
    // Debian 12, amd64, 16.2.15+ds-0+deb12u2
    {"fb66b3cec5f264a2f863d96fa875eb4ae39bb0bf", 0x608, 0x18, 0xa0, 0x1e08, 0x2708, 0x10},
};

constexpr uint64_t kHeadSnapId = 0xfffffffffffffffe;
constexpr int kListingChunkSize = 256;
constexpr std::string_view kInternalNamespace = ".ceph-internal";  // RADOS's listing omits it.

// spg_t
struct PgId {
  int64_t pool;
  uint32_t seed;
  alignas(8) int8_t shard;
};

// hobject_t
struct HashedObject {
  std::string name;
  uint64_t snap_id = 0;
  uint32_t hash = 0;
  bool is_max = false;
  uint32_t nibble_reversed_hash = 0;
  uint32_t position = 0;
  int64_t pool = INT64_MIN;
  std::string rados_namespace;
  std::string locator;
};

// ghobject_t
struct StoredObject {
  HashedObject object;
  uint64_t generation = UINT64_MAX;
  int8_t shard = -1;
  bool is_max = false;
};
static_assert(sizeof(PgId) == 24 && sizeof(HashedObject) == 128 && sizeof(StoredObject) == 144);

using AttributeMap = std::map<std::string, ceph::bufferptr>;

// Member functions of the OSD. The first parameter is `this`.
struct OsdFunctions {
  int (*list_objects)(void* backend, const HashedObject& begin, int min_count, int max_count,
                      std::vector<HashedObject>* objects, HashedObject* next);
  int (*get_collection_bits)(void* store, void* collection);
  int (*get_attributes)(void* store, void* collection, const StoredObject&, AttributeMap&);
  int (*get_omap_header)(void* store, void* collection, const StoredObject&, ceph::bufferlist*,
                         bool allow_eio);
  std::shared_ptr<void> (*get_omap_iterator)(void* store, void* collection, const StoredObject&);
  bool (*is_iterator_valid)(void* iterator);
  int (*advance_iterator)(void* iterator);
  std::string (*get_iterator_key)(void* iterator);
  ceph::bufferlist (*get_iterator_value)(void* iterator);
  const std::type_info* bluestore_type;
};

// Set once, before the class is registered.
const OsdBuild* osd_build = nullptr;
OsdFunctions osd;

template <class Pointer>
bool bind_symbol(Pointer& pointer, const char* name) {
  pointer = reinterpret_cast<Pointer>(dlsym(RTLD_DEFAULT, name));
  return pointer != nullptr;
}

template <class Member>
Member& get_member(void* object, size_t offset) {
  return *reinterpret_cast<Member*>(static_cast<char*>(object) + offset);
}

std::string_view get_bytes(ceph::bufferlist& buffer) {
  return buffer.length() == 0 ? std::string_view() : std::string_view(buffer.c_str(), buffer.length());
}

// Stands for any polymorphic class of the OSD.
struct Polymorphic {
  virtual ~Polymorphic() = default;
};

class BlueStorePg : public scan::PgReader, private scan::PgReader::Object {
 public:
  explicit BlueStorePg(void* pg)
      : id_(get_member<PgId>(pg, osd_build->pg_id)),
        collection_(&get_member<void*>(pg, osd_build->pg_collection)),
        backend_(get_member<void*>(pg, osd_build->pg_backend)),
        store_(get_member<Polymorphic*>(backend_, osd_build->backend_store)) {
    if (typeid(*store_) != *osd.bluestore_type)
      throw store::StoreError("the store is not BlueStore", EOPNOTSUPP);
    // Until it has recovered, the OSD's own store lacks these objects or has old versions of them.
    if (!get_member<std::map<int, int>>(pg, osd_build->pg_missing_map).empty()) {
      throw store::StoreError("the PG has missing objects", EBUSY);
    }
    current_.shard = id_.shard;
  }

  store::PoolId get_pool() override { return id_.pool; }

  store::HashRange get_range() override {
    const int bit_count = osd.get_collection_bits(store_, collection_);
    if (bit_count < 0 || bit_count > 31) throw store::StoreError("the PG has no valid split bits", EBUSY);
    const uint32_t first_position = store::reverse_bits(id_.seed);
    return {first_position, first_position | (UINT32_MAX >> bit_count)};
  }

  void list_objects(uint32_t first_position, const std::function<bool(PgReader::Object&)>& consume) override {
    HashedObject next{
        .hash = store::reverse_bits(first_position), .position = first_position, .pool = id_.pool};
    std::vector<HashedObject> objects;
    while (!next.is_max) {
      objects.clear();
      const HashedObject begin = next;
      if (osd.list_objects(backend_, begin, kListingChunkSize, kListingChunkSize, &objects, &next) != 0) {
        throw store::StoreError("the PG cannot be listed", EIO);
      }
      for (HashedObject& object : objects) {
        if (object.snap_id != kHeadSnapId || object.rados_namespace == kInternalNamespace) continue;
        current_.object = std::move(object);
        position = current_.object.position;
        rados_namespace = current_.object.rados_namespace;
        name = current_.object.name;
        has_locator = !current_.object.locator.empty();
        if (!consume(*this)) return;
      }
    }
  }

 private:
  std::optional<std::string_view> find_attribute(const std::string& stored_name) const {
    const auto found = attributes_.find(stored_name);
    if (found == attributes_.end()) return std::nullopt;
    const ceph::bufferptr& value = found->second;
    return value.length() == 0 ? std::string_view() : std::string_view(value.c_str(), value.length());
  }

  std::optional<scan::ObjectAttributes> read_attributes() override {
    attributes_.clear();
    if (osd.get_attributes(store_, collection_, current_, attributes_) != 0) return std::nullopt;
    // The OSD stores its own record as "_", and a client's xattr with that prefix.
    const std::string prefix = "_";
    const auto info = store::decode_object_info(find_attribute(prefix).value_or(""));
    if (!info) return std::nullopt;
    return scan::ObjectAttributes{info->size,
                                  info->mtime_ns,
                                  info->truncate_sequence,
                                  find_attribute(prefix + cephfs::kBacktraceXattr),
                                  find_attribute(prefix + cephfs::kLayoutXattr),
                                  find_attribute(prefix + cephfs::kSymlinkXattr)};
  }

  std::optional<std::string_view> read_omap_header() override {
    omap_header_.clear();
    if (osd.get_omap_header(store_, collection_, current_, &omap_header_, false) != 0) return std::nullopt;
    return get_bytes(omap_header_);
  }

  bool read_omap(const std::function<bool(std::string_view, std::string_view)>& consume) override {
    const std::shared_ptr<void> iterator = osd.get_omap_iterator(store_, collection_, current_);
    if (!iterator) return false;
    for (; osd.is_iterator_valid(iterator.get()); osd.advance_iterator(iterator.get())) {
      ceph::bufferlist value = osd.get_iterator_value(iterator.get());
      if (!consume(osd.get_iterator_key(iterator.get()), get_bytes(value))) return false;
    }
    return true;
  }

  PgId id_;
  void* collection_;
  void* backend_;
  Polymorphic* store_;
  StoredObject current_;
  AttributeMap attributes_;
  ceph::bufferlist omap_header_;
};

// The first object that dl_iterate_phdr reports is the executable.
int copy_build_id(dl_phdr_info* executable, size_t, void* result) {
  const auto align_size = [](size_t size) { return (size + 3) & ~size_t{3}; };
  for (const ElfW(Phdr) & segment : std::span(executable->dlpi_phdr, executable->dlpi_phnum)) {
    if (segment.p_type != PT_NOTE) continue;
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader gives addresses as integers.
    std::string_view notes(reinterpret_cast<const char*>(executable->dlpi_addr + segment.p_vaddr),
                           segment.p_memsz);
    while (notes.size() >= sizeof(ElfW(Nhdr))) {
      const auto* note = reinterpret_cast<const ElfW(Nhdr)*>(notes.data());
      const size_t description_offset = std::min(notes.size(), sizeof(*note) + align_size(note->n_namesz));
      notes.remove_prefix(description_offset);
      if (note->n_type == NT_GNU_BUILD_ID)
        *static_cast<std::string*>(result) = notes.substr(0, note->n_descsz);
      notes.remove_prefix(std::min(notes.size(), align_size(note->n_descsz)));
    }
  }
  return 1;
}

}  // namespace

std::string read_build_id() {
  std::string bytes;
  dl_iterate_phdr(copy_build_id, &bytes);
  std::string text;
  boost::algorithm::hex_lower(bytes, std::back_inserter(text));
  return text;
}

bool bind_osd_internals(std::string_view build_id) {
  osd_build = std::find_if(std::begin(kTestedBuilds), std::end(kTestedBuilds),
                           [&](const OsdBuild& build) { return build.build_id == build_id; });
  if (osd_build == std::end(kTestedBuilds)) return false;
#define COLLECTION "ERN5boost13intrusive_ptrIN11ObjectStore14CollectionImplEEE"
  return bind_symbol(osd.list_objects,
                     "_ZN9PGBackend20objects_list_partialERK9hobject_tiiPSt6vectorIS0_SaIS0_EEPS0_") &&
         bind_symbol(osd.get_collection_bits, "_ZN9BlueStore15collection_bits" COLLECTION) &&
         bind_symbol(osd.get_attributes, "_ZN9BlueStore8getattrs" COLLECTION
                                         "RK10ghobject_tRSt3mapINSt7__cxx1112basic_stringIcSt11char_"
                                         "traitsIcESaIcEEEN4ceph6buffer7v15_2_03ptr"
                                         "ESt4lessISF_ESaISt4pairIKSF_SJ_EEE") &&
         bind_symbol(osd.get_omap_header, "_ZN9BlueStore15omap_get_header" COLLECTION
                                          "RK10ghobject_tPN4ceph6buffer7v15_2_04listEb") &&
         bind_symbol(osd.get_omap_iterator, "_ZN9BlueStore17get_omap_iterator" COLLECTION "RK10ghobject_t") &&
         bind_symbol(osd.is_iterator_valid, "_ZN9BlueStore16OmapIteratorImpl5validEv") &&
         bind_symbol(osd.advance_iterator, "_ZN9BlueStore16OmapIteratorImpl4nextEv") &&
         bind_symbol(osd.get_iterator_key, "_ZN9BlueStore16OmapIteratorImpl3keyB5cxx11Ev") &&
         bind_symbol(osd.get_iterator_value, "_ZN9BlueStore16OmapIteratorImpl5valueEv") &&
         bind_symbol(osd.bluestore_type, "_ZTI9BlueStore");
#undef COLLECTION
}

std::unique_ptr<scan::PgReader> open_pg(void* method_context) {
  void* operation_context = *static_cast<void**>(method_context);
  return std::make_unique<BlueStorePg>(get_member<void*>(operation_context, osd_build->context_pg));
}

}  // namespace nsrebuild::osd_class
