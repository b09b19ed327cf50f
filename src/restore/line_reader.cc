#include "restore/line_reader.h"

#include <fmt/format.h>

#include <system_error>

#include "base/error.h"
#include "base/text.h"

namespace nsrebuild::restore {
namespace {

constexpr size_t kBlockSize = size_t{1} << 16;

}  // namespace

LineReader::LineReader(const std::string& path) : file_(std::fopen(path.c_str(), "rbe"), std::fclose) {
  if (file_) read_block();
  if (!file_ || std::ferror(file_.get()) != 0) {
    throw Error(fmt::format("cannot read {}: {}", escape_name(path), std::generic_category().message(errno)),
                ExitCode::kUsage);
  }
  if (input_.starts_with("\xff\xfe") || input_.starts_with("\xfe\xff"))
    converter_.reset(iconv_open("UTF-8", "UTF-16"));
  if (input_.starts_with("\xef\xbb\xbf")) input_.erase(0, 3);
  decode_input();
  if (text_.find('\n') == std::string::npos && text_.find('\r') != std::string::npos) terminator_ = '\r';
}

bool LineReader::read_block() {
  const size_t length = input_.size();
  input_.resize(length + kBlockSize);
  input_.resize(length + std::fread(&input_[length], 1, kBlockSize, file_.get()));
  return input_.size() > length;
}

void LineReader::decode_input() {
  text_.erase(0, offset_);
  offset_ = 0;
  size_t remaining_length = 0;
  if (converter_) {
    std::string decoded(input_.size() * 2, '\0');
    char* source = input_.data();
    char* target = decoded.data();
    size_t free_length = decoded.size();
    remaining_length = input_.size();
    if (iconv(converter_.get(), &source, &remaining_length, &target, &free_length) == SIZE_MAX &&
        errno != EINVAL)
      throw Error("the text after this line is not valid UTF-16", ExitCode::kUsage);
    text_.append(decoded.data(), target);
  } else {
    text_ += input_;
  }
  input_.erase(0, input_.size() - remaining_length);
}

bool LineReader::read_line(std::string& line) {
  size_t end = text_.find(terminator_, offset_);
  while (end == std::string::npos && text_.size() - offset_ <= kMaxLineLength && read_block()) {
    decode_input();
    end = text_.find(terminator_, offset_);
  }
  if (std::ferror(file_.get()) != 0) throw Error("cannot read beyond this line", ExitCode::kUsage);
  if (offset_ == text_.size()) return false;
  ++line_number_;
  line.assign(text_, offset_, end - offset_);
  if (line.size() > kMaxLineLength)
    throw Error(fmt::format("the line has more than {} bytes", kMaxLineLength), ExitCode::kUsage);
  offset_ = std::min(offset_ + line.size() + 1, text_.size());
  if (line.ends_with('\r')) line.pop_back();
  return true;
}

}  // namespace nsrebuild::restore
