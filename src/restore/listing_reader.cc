#include "restore/listing_reader.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <csv.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>

#include "base/text.h"
#include "report/audit_log.h"
#include "restore/line_reader.h"

namespace nsrebuild::restore {
namespace {

using Consumer = std::function<void(const ListingEntry&)>;
using Row = std::vector<std::string>;

constexpr uint64_t kMaxHeaderLineNumber = 50;
constexpr char kGetfaclFilePrefix[] = "# file: ";

std::string trim_text(const std::string& text) { return std::string(absl::StripAsciiWhitespace(text)); }

[[noreturn]] void reject_line(const std::string& message) { throw Error(message, ExitCode::kUsage); }

// Splits lines into the fields of RFC 4180. Spaces stay, because a file name can end with one.
class RowParser {
 public:
  explicit RowParser(char delimiter) {
    csv_init(&parser_, 0);
    csv_set_delim(&parser_, delimiter);
    csv_set_space_func(&parser_, [](unsigned char /*character*/) { return 0; });
    csv_set_term_func(&parser_, [](unsigned char character) { return character == '\n' ? 1 : 0; });
  }
  RowParser(const RowParser&) = delete;
  RowParser& operator=(const RowParser&) = delete;
  ~RowParser() { csv_free(&parser_); }

  // Returns nullopt if `line` ends within quotes, so that the row continues.
  std::optional<Row> parse_line(std::string line) {
    is_complete_ = line.empty() && row_length_ == 0;
    row_length_ += (line += '\n').size();
    if (row_length_ > LineReader::kMaxLineLength) reject_line("a quote is not closed");
    if (csv_parse(&parser_, line.data(), line.size(), append_field, end_row, this) != line.size())
      reject_line(csv_strerror(csv_error(&parser_)));
    if (!is_complete_) return std::nullopt;
    row_length_ = 0;
    return std::exchange(row_, {});
  }

 private:
  static void append_field(void* bytes, size_t length, void* parser) {
    static_cast<RowParser*>(parser)->row_.emplace_back(length == 0 ? "" : static_cast<char*>(bytes), length);
  }
  static void end_row(int /*terminator*/, void* parser) {
    static_cast<RowParser*>(parser)->is_complete_ = true;
  }

  csv_parser parser_{};
  Row row_;
  size_t row_length_ = 0;
  bool is_complete_ = false;
};

enum Column { kPath, kInode, kOwner, kGroup, kMode, kType, kMtime, kLinkTarget, kEscapedLinkTarget, kAcl };

std::optional<Column> find_column(std::string name) {
  static const std::map<std::string, Column> columns = {{"path", kPath},
                                                        {"file", kPath},
                                                        {"filename", kPath},
                                                        {"filepath", kPath},
                                                        {"inode", kInode},
                                                        {"ino", kInode},
                                                        {"inodenumber", kInode},
                                                        {"owner", kOwner},
                                                        {"user", kOwner},
                                                        {"uid", kOwner},
                                                        {"group", kGroup},
                                                        {"gid", kGroup},
                                                        {"mode", kMode},
                                                        {"permissions", kMode},
                                                        {"perms", kMode},
                                                        {"type", kType},
                                                        {"mtime", kMtime},
                                                        {"modified", kMtime},
                                                        {"target", kLinkTarget},
                                                        {"linktarget", kLinkTarget},
                                                        {"symlinktarget", kLinkTarget},
                                                        {"acl", kAcl},
                                                        {"escapedlinktarget", kEscapedLinkTarget}};
  std::erase_if(name, [](char character) { return !absl::ascii_isalpha(character); });
  const auto found = columns.find(absl::AsciiStrToLower(name));
  return found == columns.end() ? std::nullopt : std::optional(found->second);
}

struct Header {
  char delimiter = ',';
  Row names;
  std::map<Column, size_t> indexes;
};

std::optional<Header> parse_header(const std::string& line) {
  for (const char delimiter : {',', '\t', ';', '|'}) {
    Header header{delimiter, RowParser(delimiter).parse_line(line).value_or(Row{})};
    std::optional<size_t> repeated_index;
    for (size_t index = 0; index < header.names.size(); ++index) {
      const std::optional<Column> column = find_column(header.names[index]);
      if (!column || header.indexes.emplace(*column, index).second) continue;
      // An id beside a name is the same value, and needs no lookup.
      const auto is_id = [&](size_t other) {
        return absl::AsciiStrToLower(trim_text(header.names[other])).ends_with("id");
      };
      if (is_id(index) == is_id(header.indexes[*column])) repeated_index = index;
      if (is_id(index)) header.indexes[*column] = index;
    }
    const auto has_column = [&](Column column) { return header.indexes.contains(column); };
    if (!(has_column(kPath) || has_column(kInode)) || !has_column(kOwner) || !has_column(kGroup) ||
        !has_column(kMode))
      continue;
    if (repeated_index)
      reject_line(fmt::format("the column '{}' repeats another", escape_name(header.names[*repeated_index])));
    return header;
  }
  return std::nullopt;
}

void parse_row(const Row& row, const Header& header, uint64_t line_number, const Consumer& consume) {
  const auto is_blank = [](const std::string& field) { return trim_text(field).empty(); };
  if (std::ranges::all_of(row, is_blank) || row == header.names) return;
  const auto get_field = [&](Column column) {
    const auto found = header.indexes.find(column);
    return found == header.indexes.end() || found->second >= row.size() ? "" : row[found->second];
  };
  // A program that reads a column with blank cells as floating point saves 1001 as 1001.0.
  const auto get_integer_field = [&](Column column) {
    return std::string(absl::StripSuffix(trim_text(get_field(column)), ".0"));
  };
  const auto is_cut = [&](Column column) { return header.indexes.at(column) >= row.size(); };
  if (is_cut(kOwner) || is_cut(kGroup) || is_cut(kMode) ||
      !std::all_of(row.begin() + std::min(row.size(), header.names.size()), row.end(), is_blank)) {
    reject_line(fmt::format("it has {} fields, and the header has {}; a path with the delimiter needs quotes",
                            row.size(), header.names.size()));
  }
  ListingEntry entry{.line_number = line_number,
                     .owner = get_integer_field(kOwner),
                     .group = get_integer_field(kGroup),
                     .mtime = trim_text(get_field(kMtime)),
                     .link_target = get_field(kLinkTarget)};
  const std::string mode = get_integer_field(kMode);
  if (entry.owner.empty() && entry.group.empty() && mode.empty()) return;
  if (entry.owner.empty() || entry.group.empty() || mode.empty())
    reject_line("it needs all of owner, group and mode, or none of them");
  entry.mode = parse_mode(mode);
  if (entry.mode.file_type == 0) entry.mode.file_type = parse_file_type(trim_text(get_field(kType)));
  if (const std::string inode = get_integer_field(kInode); !inode.empty()) {
    entry.inode = report::parse_inode(inode);
    if (!entry.inode)
      throw_invalid_value("inode", inode, "all digits of a number; format the column as text");
  }
  if (const std::string path = get_field(kPath); !is_blank(path))
    entry.path = normalize_listed_path(std::string(absl::StripLeadingAsciiWhitespace(path)));
  if (!entry.inode && entry.path.empty()) reject_line("it has neither a path nor an inode");
  if (entry.link_target.empty()) entry.link_target = unescape_name(get_field(kEscapedLinkTarget));
  if (is_blank(entry.link_target)) entry.link_target.clear();
  if (header.indexes.contains(kAcl))
    entry.acl_entries = Row(absl::StrSplit(get_field(kAcl), absl::ByAnyChar(", "), absl::SkipWhitespace()));
  consume(entry);
}

// `line_number` is that of the line that an exception concerns, or 0 for the reader's latest line.
void read_table(LineReader& reader, const Header& header, uint64_t& line_number, const Consumer& consume) {
  RowParser parser(header.delimiter);
  for (std::string line; reader.read_line(line);) {
    if (line_number == 0) line_number = reader.get_line_number();
    if (const std::optional<Row> row = parser.parse_line(std::move(line))) {
      for (const std::string& field : *row) {
        if (field.find('\n') != std::string::npos &&
            std::cmp_greater_equal(std::ranges::count(field, header.delimiter) + 1, header.names.size()))
          reject_line("a quote is closed only in a later row; quote the field, and double the quotes in it");
      }
      parse_row(*row, header, line_number, consume);
      line_number = 0;
    }
  }
  if (line_number != 0) reject_line("a quote is not closed");
}

void parse_getfacl_line(const std::string& line, ListingEntry& entry) {
  absl::string_view text = absl::StripAsciiWhitespace(line);
  if (absl::ConsumePrefix(&text, "# owner: ")) {
    entry.owner = unescape_name(std::string(text));
  } else if (absl::ConsumePrefix(&text, "# group: ")) {
    entry.group = unescape_name(std::string(text));
  } else if (absl::ConsumePrefix(&text, "# flags: ")) {
    if (text.size() != 3) throw_invalid_value("flags", std::string(text), "three characters such as -s-");
    entry.mode.permissions =
        (text[0] == 's' ? S_ISUID : 0) | (text[1] == 's' ? S_ISGID : 0) | (text[2] == 't' ? S_ISVTX : 0);
  } else if (const std::string acl_entry = trim_text(line.substr(0, line.find('#')));
             !acl_entry.empty() && !acl_entry.starts_with("getfacl: ")) {
    if (std::ranges::count(acl_entry, ':') < 2 || entry.acl_entries.value().size() > UINT16_MAX)
      throw_invalid_value("ACL entry", acl_entry, "an entry such as group:core:r-x");
    entry.acl_entries.value().push_back(acl_entry);
  }
}

// `line` is the first one with a file name.
void read_getfacl(LineReader& reader, std::string line, uint64_t& line_number, const Consumer& consume) {
  for (bool has_line = true; has_line;) {
    ListingEntry entry{
        .line_number = reader.get_line_number(),
        .path = normalize_listed_path(unescape_name(line.substr(sizeof(kGetfaclFilePrefix) - 1))),
        .has_mode = false,
        .acl_entries = Row{}};
    while ((has_line = reader.read_line(line)) && !line.starts_with(kGetfaclFilePrefix))
      parse_getfacl_line(line, entry);
    line_number = entry.line_number;
    if (entry.owner.empty() || entry.group.empty() || entry.acl_entries.value().empty())
      reject_line("this file lacks '# owner:', '# group:' or its ACL entries");
    consume(entry);
    line_number = 0;
  }
}

}  // namespace

std::string normalize_listed_path(std::string_view path) {
  std::string normal;
  for (const absl::string_view name :
       absl::StrSplit(absl::string_view(path.data(), path.size()), '/', absl::SkipEmpty())) {
    if (name != ".") normal.append("/").append(name.data(), name.size());
  }
  return normal.empty() ? "/" : normal;
}

void read_listing(const std::string& path, const Consumer& consume) {
  LineReader reader(path);
  uint64_t line_number = 0;
  try {
    for (std::string line; reader.get_line_number() < kMaxHeaderLineNumber && reader.read_line(line);) {
      if (line.starts_with(kGetfaclFilePrefix)) return read_getfacl(reader, line, line_number, consume);
      if (const std::optional<Header> header = parse_header(line))
        return read_table(reader, *header, line_number, consume);
    }
  } catch (const Error& error) {
    if (error.get_exit_code() != ExitCode::kUsage) throw;
    throw Error(fmt::format("{}, line {}: {}", escape_name(path),
                            line_number == 0 ? reader.get_line_number() : line_number, error.what()),
                ExitCode::kUsage);
  }
  throw Error(
      fmt::format("{} is not the output of getfacl, and none of its first {} lines is a header with the "
                  "columns owner, group, mode, and path or inode",
                  escape_name(path), kMaxHeaderLineNumber),
      ExitCode::kUsage);
}

}  // namespace nsrebuild::restore
