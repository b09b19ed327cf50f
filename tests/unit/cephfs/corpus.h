// The objects that real MDS daemons wrote, as tests/data/capture_corpus.py captured them.
#pragma once

#include <array>
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace nsrebuild::cephfs {

constexpr std::array<int, 3> kCorpusReleases = {16, 18, 20};

struct CorpusObject {
  std::string pool;
  std::string pool_namespace;
  std::string name;
  uint64_t size = 0;
  std::string data;
  std::string header;
  std::map<std::string, std::string> xattrs;
  std::map<std::string, std::string> omap;
};

struct Corpus {  // NOLINT(bugprone-exception-escape): the destructor of nlohmann::json allocates.
  std::vector<CorpusObject> objects;
  std::map<std::string, std::string> logs;      // Journal and purge queue objects by name.
  std::map<std::string, nlohmann::json> files;  // What a client saw, by path.
  nlohmann::json events;                        // The output of cephfs-journal-tool, by rank.
  // The inputs that the corpus has for each decoder, by DecoderCheck::name.
  std::map<std::string, std::vector<std::string>> samples;

  // Throws std::out_of_range if the metadata pool has no object `name`.
  const CorpusObject& get_metadata_object(const std::string& name) const;
  // Returns the payloads of the journal or purge queue `inode`. Throws if part of it is lost.
  std::vector<std::string> read_log(uint64_t inode) const;
};

const Corpus& get_corpus(int release);

}  // namespace nsrebuild::cephfs
