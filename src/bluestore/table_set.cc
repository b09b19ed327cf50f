#include "bluestore/table_set.h"

#include <rocksdb/file_system.h>
#include <rocksdb/table.h>
#include <rocksdb/wal_filter.h>

#include <algorithm>

#include "bluestore/table_checksum.h"
#include "bluestore/wal_format.h"

namespace nsrebuild::bluestore {
namespace {

using rocksdb::FileOptions;
using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

// RocksDB sees only this WAL file, which is empty. WalIndex replays the real ones in less time and memory.
constexpr std::string_view kEmptyWalName = "999999999999.log";
constexpr uint64_t kManifestReadBytes = 1 << 20;
// The index of a table of 64 MiB, which stays in memory while the table is open.
constexpr uint64_t kTableIndexBytes = 512 << 10;
constexpr uint64_t kMinOpenFileCount = 20;  // RocksDB's minimum, of which 10 are tables.

template <class Function>
IOStatus record_failure(ReadFailure& failure, Function read) {
  try {
    read();
    return IOStatus::OK();
  } catch (const std::exception& error) {
    failure.record_current_exception();
    return IOStatus::IOError(error.what());
  }
}

class TableFile : public rocksdb::FSRandomAccessFile {
 public:
  TableFile(ReadAheadCache& cache, ReadFailure& failure, uint64_t number, const File& file)
      : cache_(cache), failure_(failure), number_(number), file_(file) {
    if (file.fnode.size < kTableFooterSize) throw_damage(file.path, "has no footer");
    std::array<char, kTableFooterSize> footer{};
    cache.read_table(number, file, file.fnode.size - footer.size(), footer);
    checksum_type_ = decode_table_footer({footer.data(), footer.size()});
  }

  IOStatus Read(uint64_t offset, size_t length, const IOOptions&, rocksdb::Slice* result, char* scratch,
                IODebugContext*) const override {
    *result = {};
    return record_failure(failure_, [&] {
      length = std::min(length, file_.fnode.size - std::min(offset, file_.fnode.size));
      cache_.read_table(number_, file_, offset, {scratch, length});
      // RocksDB reads the footer, exactly one block, or all partitions of an index or a filter.
      const bool is_footer = length <= kTableFooterSize && offset + length == file_.fnode.size;
      if (!is_footer && !has_valid_checksum({scratch, length}, checksum_type_)) {
        if (starts_with_block({scratch, length}, checksum_type_))
          throw store::StoreError(file_.path + " has a partitioned index, which is unsupported", EOPNOTSUPP);
        throw store::StoreError(
            file_.path + " has a wrong checksum in the block at offset " + std::to_string(offset), EBADMSG);
      }
      *result = {scratch, length};
    });
  }

  // Otherwise RocksDB reads ahead into buffers of its own.
  IOStatus Prefetch(uint64_t, size_t, const IOOptions&, IODebugContext*) override { return IOStatus::OK(); }

 private:
  ReadAheadCache& cache_;
  ReadFailure& failure_;
  uint64_t number_;
  const File& file_;
  TableChecksum checksum_type_;
};

class SequentialFile : public rocksdb::FSSequentialFile {
 public:
  SequentialFile(BlueFs& bluefs, ReadFailure& failure, const File& file)
      : bluefs_(bluefs), failure_(failure), file_(file) {}

  IOStatus Read(size_t length, const IOOptions&, rocksdb::Slice* result, char* scratch,
                IODebugContext*) override {
    *result = {};
    return record_failure(failure_, [&] {
      size_t copied_length = 0;
      while (copied_length < length && (!unread_bytes_.empty() || read_next_buffer())) {
        const size_t count = unread_bytes_.copy(scratch + copied_length, length - copied_length);
        unread_bytes_.remove_prefix(count);
        copied_length += count;
      }
      *result = {scratch, copied_length};
    });
  }

  IOStatus Skip(uint64_t) override { return IOStatus::NotSupported("Skip"); }

 private:
  bool read_next_buffer() {
    const uint64_t length = std::min(kManifestReadBytes, file_.fnode.size - offset_);
    if (length == 0) return false;
    buffer_ = bluefs_.read_file(file_, offset_, length);
    unread_bytes_ = buffer_.get_view().substr(0, length);
    offset_ += length;
    if (file_.path.find("MANIFEST") != std::string::npos) check_manifest_records();
    return true;
  }

  // RocksDB takes a record with a damaged length for a torn tail, and opens the earlier state before it.
  void check_manifest_records() {
    try {
      parser_.parse_bytes(unread_bytes_, [](std::string_view /*record*/) {});
    } catch (const store::StoreError&) {
      throw_damage(file_.path, "has an invalid record at offset " + std::to_string(parser_.get_offset()));
    }
    if (offset_ == file_.fnode.size && !parser_.is_finished())
      throw_damage(file_.path, "ends inside the record at offset " + std::to_string(parser_.get_offset()));
  }

  BlueFs& bluefs_;
  ReadFailure& failure_;
  const File& file_;
  uint64_t offset_ = 0;
  BlockBuffer buffer_;
  std::string_view unread_bytes_;
  WalFileParser parser_{0, file_.fnode.size};  // A manifest has the format of a WAL file.
};

// Shows `files` as one directory, and refuses every change.
class ReadOnlyFileSystem : public rocksdb::FileSystem {
 public:
  ReadOnlyFileSystem(BlueFs& bluefs, ReadAheadCache& cache, ReadFailure& failure, const FileSet& files)
      : bluefs_(bluefs), cache_(cache), failure_(failure), files_(files) {}

  const char* Name() const override { return "BlueFS"; }

  IOStatus NewSequentialFile(const std::string& path, const FileOptions&,
                             std::unique_ptr<rocksdb::FSSequentialFile>* result, IODebugContext*) override {
    const File* file = find_file(path);
    if (file == nullptr) return IOStatus::PathNotFound(path);
    *result = std::make_unique<SequentialFile>(bluefs_, failure_, *file);
    return IOStatus::OK();
  }

  IOStatus NewRandomAccessFile(const std::string& path, const FileOptions&,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* result,
                               IODebugContext*) override {
    const File* file = find_file(path);
    if (file == nullptr) return IOStatus::PathNotFound(path);
    return record_failure(failure_, [&] {
      *result = std::make_unique<TableFile>(cache_, failure_, parse_file_number(get_name(path)), *file);
    });
  }

  IOStatus FileExists(const std::string& path, const IOOptions&, IODebugContext*) override {
    return find_file(path) != nullptr ? IOStatus::OK() : IOStatus::NotFound(path);
  }

  IOStatus GetChildren(const std::string&, const IOOptions&, std::vector<std::string>* names,
                       IODebugContext*) override {
    *names = {std::string(kEmptyWalName)};
    for (const auto& [name, file] : files_) {
      if (!name.ends_with(kWalSuffix)) names->push_back(name);
    }
    return IOStatus::OK();
  }

  IOStatus GetFileSize(const std::string& path, const IOOptions&, uint64_t* size, IODebugContext*) override {
    const File* file = find_file(path);
    if (file == nullptr) return IOStatus::PathNotFound(path);
    *size = file->fnode.size;
    return IOStatus::OK();
  }

  IOStatus GetAbsolutePath(const std::string& path, const IOOptions&, std::string* result,
                           IODebugContext*) override {
    *result = "/" + path;
    return IOStatus::OK();
  }

#define NSREBUILD_REFUSE(method, ...) \
  IOStatus method(__VA_ARGS__, IODebugContext*) override { return IOStatus::NotSupported(#method); }
  using Path = const std::string&;
  NSREBUILD_REFUSE(NewWritableFile, Path, const FileOptions&, std::unique_ptr<rocksdb::FSWritableFile>*)
  NSREBUILD_REFUSE(NewDirectory, Path, const IOOptions&, std::unique_ptr<rocksdb::FSDirectory>*)
  NSREBUILD_REFUSE(DeleteFile, Path, const IOOptions&)
  NSREBUILD_REFUSE(CreateDir, Path, const IOOptions&)
  NSREBUILD_REFUSE(CreateDirIfMissing, Path, const IOOptions&)
  NSREBUILD_REFUSE(DeleteDir, Path, const IOOptions&)
  NSREBUILD_REFUSE(GetFileModificationTime, Path, const IOOptions&, uint64_t*)
  NSREBUILD_REFUSE(RenameFile, Path, Path, const IOOptions&)
  NSREBUILD_REFUSE(LockFile, Path, const IOOptions&, rocksdb::FileLock**)
  NSREBUILD_REFUSE(UnlockFile, rocksdb::FileLock*, const IOOptions&)
  NSREBUILD_REFUSE(GetTestDirectory, const IOOptions&, std::string*)
  NSREBUILD_REFUSE(IsDirectory, Path, const IOOptions&, bool*)
#undef NSREBUILD_REFUSE

 private:
  static std::string_view get_name(std::string_view path) { return path.substr(path.rfind('/') + 1); }

  const File* find_file(std::string_view path) const {
    if (get_name(path) == kEmptyWalName) return &empty_wal_;
    const auto found = files_.find(get_name(path));
    return found == files_.end() ? nullptr : &found->second;
  }

  BlueFs& bluefs_;
  ReadAheadCache& cache_;
  ReadFailure& failure_;
  const FileSet& files_;
  File empty_wal_;
};

// The only public interface that tells which WAL files a column family needs.
struct WalNumberRecorder : rocksdb::WalFilter {
  const char* Name() const override { return "WalNumberRecorder"; }
  void ColumnFamilyLogNumberMap(const std::map<uint32_t, uint64_t>& numbers,
                                const std::map<std::string, uint32_t>&) override {
    first_wal_numbers = numbers;
  }

  std::map<uint32_t, uint64_t> first_wal_numbers;  // By column family id.
};

struct NullLogger : rocksdb::Logger {
  NullLogger() : Logger(rocksdb::InfoLogLevel::NUM_INFO_LOG_LEVELS) {}
  using Logger::Logv;
  void Logv(const char*, va_list) override {}
};

// A column family is named "O", or "O-2" if its key space has several.
char get_key_space(std::string_view family_name) {
  const bool names_key_space = family_name.size() == 1 || family_name.find('-') == 1;
  return names_key_space ? family_name[0] : kNoKeySpace;
}

bool is_read_family(std::string_view name) {
  constexpr char kKeySpaces[] = {kOnodeKeySpace,      kPerPgOmapKeySpace,  kPerPoolOmapKeySpace,
                                 kGlobalOmapKeySpace, kPgMetadataKeySpace, kCollectionKeySpace};
  return name == rocksdb::kDefaultColumnFamilyName || std::ranges::count(kKeySpaces, get_key_space(name)) > 0;
}

rocksdb::ColumnFamilyOptions make_family_options() {
  rocksdb::BlockBasedTableOptions table_options;
  table_options.no_block_cache = true;
  table_options.max_auto_readahead_size = 0;
  rocksdb::ColumnFamilyOptions options;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));
  return options;
}

// RocksDB appends to the manifest, or starts another one, whenever the tables change.
std::vector<std::pair<std::string, uint64_t>> list_manifests(const FileSet& files) {
  std::vector<std::pair<std::string, uint64_t>> manifests;
  for (const auto& [name, file] : files) {
    if (name.starts_with("MANIFEST")) manifests.emplace_back(name, file.fnode.size);
    if (name == "CURRENT") manifests.emplace_back(name, file.fnode.inode);
  }
  return manifests;
}

}  // namespace

void ReadFailure::record_current_exception() {
  std::call_once(once_, [&] {
    error_ = std::current_exception();
    has_occurred_.store(true, std::memory_order_release);
  });
}

TableSet::TableSet(BlueFs& bluefs, ReadAheadCache& cache, std::shared_ptr<const FileSet> files,
                   uint64_t index_memory_bytes)
    : files_(std::move(files)),
      environment_(
          rocksdb::NewCompositeEnv(std::make_shared<ReadOnlyFileSystem>(bluefs, cache, failure_, *files_))) {
  auto wal_numbers = std::make_unique<WalNumberRecorder>();
  const std::map<uint32_t, uint64_t>& first_wal_numbers = wal_numbers->first_wal_numbers;
  wal_filter_ = std::move(wal_numbers);
  rocksdb::DBOptions options;
  options.env = environment_.get();
  options.info_log = std::make_shared<NullLogger>();
  options.wal_filter = wal_filter_.get();
  options.max_open_files =
      std::min<uint64_t>(kMinOpenFileCount + index_memory_bytes / kTableIndexBytes, 1000);
  options.table_cache_numshardbits = 0;
  options.max_file_opening_threads = 1;
  options.skip_stats_update_on_db_open = true;
  options.skip_checking_sst_file_sizes_on_db_open = true;

  std::vector<std::string> names;
  check_status(rocksdb::DB::ListColumnFamilies(options, "db", &names));
  std::vector<rocksdb::ColumnFamilyDescriptor> descriptors;
  const rocksdb::ColumnFamilyOptions family_options = make_family_options();
  for (const std::string& name : names) {
    if (is_read_family(name)) descriptors.emplace_back(name, family_options);
  }
  std::vector<rocksdb::ColumnFamilyHandle*> handles;
  rocksdb::DB* database = nullptr;
  const rocksdb::Status status =
      rocksdb::DB::OpenForReadOnly(options, "db", descriptors, &handles, &database);
  database_.reset(database);
  for (rocksdb::ColumnFamilyHandle* handle : handles) handles_.emplace_back(handle);
  check_status(status);
  for (const auto& handle : handles_) {
    const uint32_t id = handle->GetID();
    families_.push_back({id, get_key_space(handle->GetName()), first_wal_numbers.at(id)});
  }
}

TableSet::~TableSet() = default;

bool TableSet::is_current(const FileSet& files) const {
  return !failure_.has_occurred() && list_manifests(files) == list_manifests(*files_);
}

std::unique_ptr<rocksdb::Iterator> TableSet::create_iterator(size_t family_index,
                                                             const rocksdb::Slice& end_key) const {
  rocksdb::ReadOptions options;
  options.iterate_upper_bound = &end_key;
  options.verify_checksums = false;  // TableFile has done that.
  // RocksDB 7.8 frees an iterator over range deletions twice if a table of level 0 fails to open. This
  // iterator has none, and keeps those tables open for the next.
  options.ignore_range_deletions = true;
  const std::unique_ptr<rocksdb::Iterator> table_holder(
      database_->NewIterator(options, handles_[family_index].get()));
  check_status(table_holder->status());
  options.ignore_range_deletions = false;
  return std::unique_ptr<rocksdb::Iterator>(database_->NewIterator(options, handles_[family_index].get()));
}

void TableSet::check_status(const rocksdb::Status& status) const {
  failure_.rethrow_if_occurred();
  if (!status.ok())
    throw store::StoreError("RocksDB: " + status.ToString(), status.IsNotSupported() ? EOPNOTSUPP : EIO);
}

}  // namespace nsrebuild::bluestore
