#include "backup/archive.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <filesystem>

#include "backup/segment.h"
#include "base/text.h"
#include "engine/envelope.h"

namespace nsrebuild::backup {
namespace {

constexpr std::string_view kSignature = "nsrebuild backup\n";
// More than an OSD stores in one object by default.
constexpr uint64_t kMaxObjectBytes = 256 << 20;

using File = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

void check_call(bool has_succeeded, std::string_view action, const std::string& path) {
  if (!has_succeeded) throw fmt::system_error(errno, "cannot {} {}", action, escape_name(path));
}

class ArchiveReader {
 public:
  explicit ArchiveReader(const std::string& path)
      : path_(path), file_(std::fopen(path.c_str(), "rbe"), std::fclose) {
    check_call(file_ != nullptr, "open", path);
  }

  void require_condition(bool condition, std::string_view problem) const {
    if (!condition)
      throw Error(fmt::format("{} {}, and is not imported", escape_name(path_), problem), ExitCode::kRefused);
  }

  // Returns fewer bytes at the end of the file.
  std::string read_bytes(uint64_t count) const {
    require_condition(count <= kMaxObjectBytes, "is damaged");
    std::string bytes(count, '\0');
    bytes.resize(std::fread(bytes.data(), 1, count, file_.get()));
    check_call(std::ferror(file_.get()) == 0, "read", path_);
    return bytes;
  }

  bool read_signature() const { return read_bytes(kSignature.size()) == kSignature; }

  // It follows the signature. Returns nullopt if it is damaged.
  std::optional<Manifest> read_manifest() const {
    uint64_t length = 0;
    read_bytes(sizeof(length)).copy(reinterpret_cast<char*>(&length), sizeof(length));
    return length <= kMaxObjectBytes ? decode_manifest(read_bytes(length)) : std::nullopt;
  }

 private:
  std::string path_;
  File file_;
};

void sync_parent_directory(const std::string& path) {
  const std::string directory = std::filesystem::absolute(path).parent_path();
  const File file(std::fopen(directory.c_str(), "re"), std::fclose);
  check_call(file != nullptr && fsync(fileno(file.get())) == 0, "synchronize", directory);
}

}  // namespace

void export_backup(const BackupPool& pool, const Manifest& manifest, const std::string& path) {
  if (const auto status = std::filesystem::symlink_status(path); exists(status) && !is_regular_file(status))
    throw Error(fmt::format("{} exists, and is no regular file", escape_name(path)), ExitCode::kUsage);
  std::string temporary_path = path + ".XXXXXX";
  const int descriptor = mkostemp(temporary_path.data(), O_CLOEXEC);
  check_call(descriptor >= 0, "create", path);
  absl::Cleanup remove_file = [&] { unlink(temporary_path.c_str()); };
  const File file(fdopen(descriptor, "wb"), std::fclose);
  check_call(file != nullptr, "open", path);
  const auto write_bytes = [&](std::string_view bytes) {
    check_call(std::fwrite(bytes.data(), 1, bytes.size(), file.get()) == bytes.size(), "write", path);
  };
  const std::string stored_manifest = engine::encode_record(manifest);
  const uint64_t length = stored_manifest.size();
  write_bytes(kSignature);
  write_bytes({reinterpret_cast<const char*>(&length), sizeof(length)});
  write_bytes(stored_manifest);
  const std::vector<SegmentInfo> segments = manifest.list_segments();
  for (size_t first = 0; first < segments.size(); first += kSegmentBatchSize) {
    const auto batch =
        std::span(segments).subspan(first, std::min(kSegmentBatchSize, segments.size() - first));
    for (const std::optional<std::string>& stored : pool.read_segments(manifest.get_id(), batch)) {
      if (!stored)
        throw Error(fmt::format("backup {} has a damaged segment, and is not exported", manifest.get_id()),
                    ExitCode::kRefused);
      write_bytes(*stored);
    }
  }
  check_call(std::fflush(file.get()) == 0 && fsync(descriptor) == 0, "write", path);
  check_call(std::rename(temporary_path.c_str(), path.c_str()) == 0, "replace", path);
  std::move(remove_file).Cancel();
  sync_parent_directory(path);
}

std::optional<Manifest> read_exported_manifest(const std::string& path) {
  if (!is_regular_file(std::filesystem::symlink_status(path))) return std::nullopt;
  const ArchiveReader reader(path);
  return reader.read_signature() ? reader.read_manifest() : std::nullopt;
}

std::string link_export(const std::string& path, const Manifest& manifest) {
  std::string link_path = path + "." + manifest.get_id();
  check_call(link(path.c_str(), link_path.c_str()) == 0 ||
                 (errno == EEXIST && std::filesystem::equivalent(path, link_path)),
             "create", link_path);
  sync_parent_directory(link_path);
  return link_path;
}

Manifest import_backup(const BackupPool& pool, const FilesystemIdentity& filesystem,
                       const std::string& path) {
  const ArchiveReader reader(path);
  reader.require_condition(reader.read_signature(), "is no export of `nsrebuild backup`");
  std::optional<Manifest> decoded = reader.read_manifest();
  reader.require_condition(decoded.has_value(), "has a damaged manifest");
  Manifest manifest = std::move(decoded).value();
  reader.require_condition(
      manifest.filesystem.matches(filesystem),
      fmt::format("is a backup of another filesystem, named '{}'", escape_name(manifest.filesystem_name)));
  const uint64_t manifest_version = pool.begin_backup(manifest.get_id());
  for (const SegmentInfo& segment : manifest.list_segments()) {
    std::string stored = reader.read_bytes(segment.byte_count);
    reader.require_condition(is_segment_intact(segment, stored), "is damaged or truncated");
    pool.write_segment(manifest.get_id(), segment, std::move(stored));
  }
  pool.commit_backup(manifest, manifest_version);
  return manifest;
}

}  // namespace nsrebuild::backup
