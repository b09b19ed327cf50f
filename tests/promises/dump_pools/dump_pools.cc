// Prints every object of the given pools, with librados alone: python3-rados cannot read an omap header.
//
//   dump-pools POOL...
//
// A line is `POOL/NAMESPACE/NAME`, the object's version and a JSON object, separated by tabs. Bytes are in
// hex. CEPH_CONF names the cluster. Operations have no timeout, so the program waits for unavailable PGs.
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <deque>
#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <rados/librados.hpp>
#include <system_error>

namespace {

constexpr size_t kMaxPendingReadCount = 64;
constexpr uint64_t kOmapPageSize = 1024;

using BufferMap = std::map<std::string, librados::bufferlist>;

void check_result(int result, const std::string& action) {
  if (result < 0) throw std::system_error(-result, std::generic_category(), "cannot " + action);
}

std::string encode_hex(const librados::bufferlist& bytes) { return absl::BytesToHexString(bytes.to_str()); }

nlohmann::json encode_map(const BufferMap& values) {
  nlohmann::json result = nlohmann::json::object();
  for (const auto& [key, value] : values) result[absl::BytesToHexString(key)] = encode_hex(value);
  return result;
}

class ObjectRead {
 public:
  ObjectRead(const librados::IoCtx& pool, const librados::ListObject& object) : name_(object.get_oid()) {
    pool_.dup(pool);
    pool_.set_namespace(object.get_nspace());
    operation_.stat2(nullptr, &mtime_, nullptr);
    operation_.read(0, 0, &data_, nullptr);
    operation_.getxattrs(&xattrs_, nullptr);
    operation_.omap_get_header(&header_, nullptr);
    operation_.omap_get_vals2("", kOmapPageSize, &omap_, &has_more_keys_, nullptr);
    check_result(pool_.aio_operate(name_, completion_.get(), &operation_, nullptr), "read " + name_);
  }

  void print_object(const std::string& pool_name) {
    completion_->wait_for_complete();
    if (completion_->get_return_value() == -ENOENT) return;
    check_result(completion_->get_return_value(), "read " + name_);
    while (has_more_keys_) {
      BufferMap page;
      check_result(pool_.omap_get_vals2(name_, omap_.rbegin()->first, kOmapPageSize, &page, &has_more_keys_),
                   "read the omap of " + name_);
      omap_.merge(page);
    }
    const nlohmann::json content = {{"mtime", fmt::format("{}.{:09}", mtime_.tv_sec, mtime_.tv_nsec)},
                                    {"data", encode_hex(data_)},
                                    {"xattrs", encode_map(xattrs_)},
                                    {"header", encode_hex(header_)},
                                    {"omap", encode_map(omap_)}};
    fmt::print("{}/{}/{}\t{}\t{}\n", pool_name, pool_.get_namespace(), name_, completion_->get_version64(),
               content.dump());
  }

 private:
  std::string name_;
  librados::IoCtx pool_;
  librados::ObjectReadOperation operation_;
  std::unique_ptr<librados::AioCompletion, void (*)(librados::AioCompletion*)> completion_{
      librados::Rados::aio_create_completion(),
      [](librados::AioCompletion* completion) { completion->release(); }};
  timespec mtime_{};
  librados::bufferlist data_;
  librados::bufferlist header_;
  BufferMap xattrs_;
  BufferMap omap_;
  bool has_more_keys_ = false;
};

void dump_pool(librados::Rados& rados, const std::string& pool_name) {
  librados::IoCtx pool;
  check_result(rados.ioctx_create(pool_name.c_str(), pool), "open pool " + pool_name);
  pool.set_namespace(librados::all_nspaces);
  std::deque<ObjectRead> reads;
  const auto print_oldest_read = [&] {
    reads.front().print_object(pool_name);
    reads.pop_front();
  };
  for (auto object = pool.nobjects_begin(); object != pool.nobjects_end(); ++object) {
    if (reads.size() == kMaxPendingReadCount) print_oldest_read();
    reads.emplace_back(pool, *object);
  }
  while (!reads.empty()) print_oldest_read();
}

}  // namespace

int main(int argc, char** argv) try {
  librados::Rados rados;
  check_result(rados.init(nullptr), "create a client");
  check_result(rados.conf_read_file(nullptr), "read CEPH_CONF");
  check_result(rados.connect(), "connect");
  check_result(rados.wait_for_latest_osdmap(), "read the OSD map");
  for (int index = 1; index < argc; ++index) dump_pool(rados, argv[index]);
  return 0;
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
