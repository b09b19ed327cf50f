#include "cephfs/types.h"

#include <fmt/compile.h>

#include <algorithm>

#include "cephfs/wire_fields.h"

namespace nsrebuild::cephfs {
namespace {

constexpr uint32_t kMinimumStripeUnit = 65536;
constexpr uint32_t kDefaultObjectSize = 4 << 20;
constexpr size_t kObjectIndexWidth = 8;
constexpr std::string_view kBaseInodeSuffix = ".00000000.inode";

}  // namespace

bool is_valid_layout(const FileLayout& layout) {
  return layout.stripe_unit != 0 && layout.stripe_unit % kMinimumStripeUnit == 0 &&
         layout.stripe_count != 0 && layout.object_size != 0 && layout.object_size % layout.stripe_unit == 0;
}

FileLayout make_default_layout(int64_t pool) { return {kDefaultObjectSize, 1, kDefaultObjectSize, pool}; }

ObjectPosition map_file_offset(const FileLayout& layout, uint64_t file_offset) {
  const uint64_t stripes_per_object = layout.object_size / layout.stripe_unit;
  const uint64_t block = file_offset / layout.stripe_unit;
  const uint64_t stripe = block / layout.stripe_count;
  return {stripe / stripes_per_object * layout.stripe_count + block % layout.stripe_count,
          stripe % stripes_per_object * layout.stripe_unit + file_offset % layout.stripe_unit};
}

uint64_t get_object_end_offset(const FileLayout& layout, uint64_t index, uint64_t length) {
  if (length == 0) return 0;
  using Wide = __uint128_t;
  const Wide unit = layout.stripe_unit;
  const Wide count = layout.stripe_count;
  const Wide object_set_start = index / layout.stripe_count * count * layout.object_size;
  const Wide stripe_start = (length - 1) / layout.stripe_unit * unit * count;
  const Wide block_start = index % layout.stripe_count * unit;
  return std::min<Wide>(object_set_start + stripe_start + block_start + (length - 1) % layout.stripe_unit + 1,
                        UINT64_MAX);
}

uint64_t get_object_count(const FileLayout& layout, uint64_t file_size) {
  const uint64_t period = uint64_t{layout.stripe_count} * layout.object_size;
  const uint64_t remainder = file_size % period;
  const uint64_t block_count = (remainder + layout.stripe_unit - 1) / layout.stripe_unit;
  return file_size / period * layout.stripe_count + std::min<uint64_t>(block_count, layout.stripe_count);
}

FileLayout decode_layout(std::string_view bytes) { return wire::decode_prefix<FileLayout>(bytes, "layout"); }

std::string encode_layout(const FileLayout& layout) { return wire::encode(layout); }

std::string format_stray_directory_name(InodeNumber stray_directory) {
  return fmt::format("stray{}", (stray_directory - get_stray_inode(0, 0)) % kStrayDirectoriesPerRank);
}

std::string format_stray_dentry_name(InodeNumber inode) { return fmt::format("{:x}", inode); }

std::string format_object_name(InodeNumber inode, uint64_t index) {
  return fmt::format(FMT_COMPILE("{:x}.{:08x}"), inode, index);
}

std::optional<ObjectId> parse_object_name(std::string_view name) {
  const size_t dot = name.find('.');
  if (dot == std::string_view::npos) return std::nullopt;
  const std::optional<uint64_t> inode = wire::parse_hex(name.substr(0, dot), 1);
  const std::optional<uint64_t> index = wire::parse_hex(name.substr(dot + 1), kObjectIndexWidth);
  if (!inode || !index) return std::nullopt;
  return ObjectId{*inode, *index};
}

std::string format_base_inode_object_name(InodeNumber inode) {
  return fmt::format("{:x}{}", inode, kBaseInodeSuffix);
}

std::optional<InodeNumber> parse_base_inode_object_name(std::string_view name) {
  if (!name.ends_with(kBaseInodeSuffix)) return std::nullopt;
  name.remove_suffix(kBaseInodeSuffix.size());
  return wire::parse_hex(name, 1);
}

std::string format_journal_pointer_object_name(Rank rank) {
  return format_object_name(get_journal_pointer_inode(rank), 0);
}

std::string format_inode_table_object_name(Rank rank) { return fmt::format("mds{}_inotable", rank); }

std::string format_session_map_object_name(Rank rank) { return fmt::format("mds{}_sessionmap", rank); }

bool is_valid_dentry_name(std::string_view name) {
  return !name.empty() && name.size() <= kMaxNameLength && name != "." && name != ".." &&
         name.find('/') == std::string_view::npos && name.find('\0') == std::string_view::npos;
}

}  // namespace nsrebuild::cephfs
