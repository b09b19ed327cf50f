// Reads a text file or a pipe of any size, line by line.
#pragma once

#include <iconv.h>

#include <cstdint>
#include <cstdio>
#include <memory>
#include <string>

namespace nsrebuild::restore {

// A byte order mark selects UTF-16, which becomes UTF-8. Other bytes stay as they are, like file names.
class LineReader {
 public:
  static constexpr size_t kMaxLineLength = size_t{1} << 20;

  // Both throw Error(kUsage).
  explicit LineReader(const std::string& path);
  bool read_line(std::string& line);  // Without its terminator. Returns false at the end.

  uint64_t get_line_number() const { return line_number_; }  // Of the latest line, from 1.

 private:
  bool read_block();
  void decode_input();

  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_;
  std::unique_ptr<void, int (*)(iconv_t)> converter_{nullptr, iconv_close};
  std::string input_;  // Not yet decoded.
  std::string text_;
  size_t offset_ = 0;  // Of the next line in `text_`.
  char terminator_ = '\n';
  uint64_t line_number_ = 0;
};

}  // namespace nsrebuild::restore
