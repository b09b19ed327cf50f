#include "mount/listing.h"

#include <unistd.h>

#include "mount/errno_error.h"

namespace nsrebuild::mount {
namespace {

constexpr size_t kReadBytes = 64 << 10;
constexpr size_t kMaxEntryBytes = cephfs::kMaxNameLength + 16;

}  // namespace

void Listing::append_entry(const ListedEntry& entry) {
  append_serialized(buffer_, entry);
  if (buffer_.size() <= memory_limit_bytes_) return;
  if (!spill_file_) spill_file_.reset(std::tmpfile());
  if (!spill_file_ || std::fwrite(buffer_.data(), buffer_.size(), 1, spill_file_.get()) != 1 ||
      std::fflush(spill_file_.get()) != 0) {
    throw Error("cannot spill a directory listing to /tmp: " + std::generic_category().message(errno));
  }
  spilled_bytes_ += buffer_.size();
  buffer_.clear();
}

void Listing::read_entries(uint64_t offset,
                           const std::function<bool(const ListedEntry&, uint64_t)>& consume) const {
  std::string block;
  while (offset < spilled_bytes_ + buffer_.size()) {
    std::string_view input;
    size_t reserved_bytes = 0;  // A block may end inside an entry.
    if (offset >= spilled_bytes_) {
      input = std::string_view(buffer_).substr(offset - spilled_bytes_);
    } else {
      block.resize(std::min<uint64_t>(kReadBytes, spilled_bytes_ - offset));
      const ssize_t read_bytes = pread(fileno(spill_file_.get()), block.data(), block.size(), offset);
      if (read_bytes != std::ssize(block)) throw ErrnoError(EIO);
      input = block;
      if (offset + block.size() < spilled_bytes_) reserved_bytes = kMaxEntryBytes;
    }
    const uint64_t end_offset = offset + input.size();
    while (input.size() > reserved_bytes) {
      ListedEntry entry;
      consume_serialized(input, entry);
      offset = end_offset - input.size();
      if (!consume(entry, offset)) return;
    }
  }
}

}  // namespace nsrebuild::mount
