// Writes the samples of the golden corpus to <output_directory>/<target>/, with one directory per fuzz
// target.
#include <fmt/format.h>

#include <filesystem>
#include <fstream>

#include "../unit/bluestore/decoder_checks.h"
#include "../unit/cephfs/corpus.h"
#include "cephfs/journal.h"

namespace nsrebuild::cephfs {
namespace {

void write_seed(const std::filesystem::path& directory, const std::string& bytes) {
  std::filesystem::create_directories(directory);
  std::ofstream file(directory / fmt::format("{:016x}", std::hash<std::string>()(bytes)), std::ios::binary);
  file.exceptions(std::ios::failbit | std::ios::badbit);
  file << bytes << std::flush;
}

void write_seeds(const std::filesystem::path& output_directory) {
  for (const int release : kCorpusReleases) {
    for (const auto& [target, samples] : get_corpus(release).samples) {
      for (const std::string& sample : samples) write_seed(output_directory / target, sample);
    }
  }
  for (const bluestore::DecoderCheck& check : bluestore::get_decoder_checks())
    write_seed(output_directory / check.name, check.make_sample());
  std::string stream;
  for (const char* payload : {"first", "", "!undecodable", "last"}) {
    stream += encode_journal_entry(stream.size(), payload);
    write_seed(output_directory / "journal_stream", stream + std::string(3, '\0'));
  }
}

}  // namespace
}  // namespace nsrebuild::cephfs

int main(int argument_count, char** arguments) try {
  if (argument_count != 2) throw std::invalid_argument("usage: write-seeds OUTPUT_DIRECTORY");
  nsrebuild::cephfs::write_seeds(arguments[1]);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "write-seeds: %s\n", error.what());
  return 1;
}
