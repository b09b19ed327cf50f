#include "corpus.h"

#include <fmt/format.h>
#include <zstd.h>

#include <boost/algorithm/hex.hpp>
#include <fstream>
#include <iterator>

#include "cephfs/journal.h"

namespace nsrebuild::cephfs {
namespace {

constexpr char kMetadataPool[] = "cephfs_metadata";
constexpr size_t kMaxCorpusLength = 16 << 20;

nlohmann::json read_compressed_json(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  const std::string compressed(std::istreambuf_iterator<char>(file), {});
  std::string text(kMaxCorpusLength, '\0');
  const size_t length = ZSTD_decompress(text.data(), text.size(), compressed.data(), compressed.size());
  if (!file || ZSTD_isError(length)) throw Error("cannot read " + path);
  text.resize(length);
  return nlohmann::json::parse(text);
}

std::string decode_hex(const std::string& text) { return boost::algorithm::unhex(text); }

CorpusObject parse_object(const nlohmann::json& json) {
  CorpusObject object{json["pool"],
                      json["namespace"],
                      json["name"],
                      json["size"],
                      decode_hex(json.value("data", "")),
                      decode_hex(json.value("header", ""))};
  for (const auto& [name, value] : json["xattrs"].items()) object.xattrs[name] = decode_hex(value);
  const nlohmann::json omap = json.value("omap", nlohmann::json::object());
  for (const auto& [key, value] : omap.items()) object.omap[decode_hex(key)] = decode_hex(value);
  return object;
}

void add_inode_samples(const InodeStore& store, Corpus& corpus) {
  corpus.samples["inode_store"].push_back(encode_inode_store(store));
  if (!store.snap_blob.empty()) corpus.samples["snap_realm"].push_back(store.snap_blob);
}

void add_object_samples(const CorpusObject& object, Corpus& corpus) {
  auto& samples = corpus.samples;
  for (const auto& [name, value] : object.xattrs)
    samples[name == "parent" ? "backtrace" : name].push_back(value);
  if (parse_object_name(object.name)) {
    samples["object_name"].push_back(object.name);
    if (!object.header.empty()) samples["fnode"].push_back(object.header);
    for (const auto& [key, value] : object.omap) {
      samples["dentry_key"].push_back(key);
      samples["dentry"].push_back(value);
      const Dentry dentry = decode_dentry(value);
      if (dentry.is_primary()) add_inode_samples(dentry.store, corpus);
    }
  } else if (parse_base_inode_object_name(object.name)) {
    samples["object_name"].push_back(object.name);
    samples["base_inode"].push_back(object.data);
    add_inode_samples(decode_base_inode(object.data), corpus);
  } else if (object.name == kSnapTableObjectName) {
    samples["snap_table"].push_back(object.data);
  } else if (object.name.ends_with("_inotable")) {
    samples["inode_table"].push_back(object.data);
  } else if (object.name.ends_with("_sessionmap")) {
    samples["session_map_header"].push_back(object.header);
    for (const auto& [key, value] : object.omap) samples["session"].push_back(value);
  }
}

void add_log_samples(Rank rank, Corpus& corpus) {
  corpus.samples["journal_pointer"].push_back(corpus.logs.at(format_journal_pointer_object_name(rank)));
  for (const InodeNumber inode : {get_journal_inode(rank), get_purge_queue_inode(rank)}) {
    corpus.samples["journal_header"].push_back(corpus.logs.at(format_object_name(inode, 0)));
    for (std::string& payload : corpus.read_log(inode)) {
      corpus.samples[inode == get_journal_inode(rank) ? "journal_event" : "purge_item"].push_back(payload);
    }
  }
}

Corpus load_corpus(int release) {
  const nlohmann::json json =
      read_compressed_json(fmt::format("{}/ceph-{}.json.zst", NSREBUILD_TEST_DATA, release));
  Corpus corpus;
  for (const auto& object : json["objects"]) corpus.objects.push_back(parse_object(object));
  for (const auto& [name, data] : json["logs"].items()) corpus.logs[name] = decode_hex(data);
  for (const auto& file : json["files"]) corpus.files[decode_hex(file["path"])] = file;
  corpus.events = json["events"];
  for (const CorpusObject& object : corpus.objects) add_object_samples(object, corpus);
  for (Rank rank = 0; rank < corpus.events.size(); ++rank) add_log_samples(rank, corpus);
  return corpus;
}

}  // namespace

const CorpusObject& Corpus::get_metadata_object(const std::string& name) const {
  for (const CorpusObject& object : objects) {
    if (object.pool == kMetadataPool && object.name == name) return object;
  }
  throw std::out_of_range("the corpus has no metadata object " + name);
}

std::vector<std::string> Corpus::read_log(uint64_t inode) const {
  const JournalHeader header = decode_journal_header(logs.at(format_object_name(inode, 0)));
  std::vector<std::string> payloads;
  JournalParser parser(header.expire_position, [&](uint64_t /*position*/, std::string_view payload) {
    payloads.emplace_back(payload);
  });
  for (const auto& [name, data] : logs) {
    const std::optional<ObjectId> id = parse_object_name(name);
    if (id && id->inode == inode && id->index > 0)
      parser.add_chunk(id->index * header.layout.object_size, data);
  }
  if (!parser.finish(header.write_position).empty())
    throw Error(fmt::format("log {:x} has lost bytes", inode));
  return payloads;
}

const Corpus& get_corpus(int release) {
  static std::map<int, Corpus> corpora;
  if (!corpora.contains(release)) corpora[release] = load_corpus(release);
  return corpora[release];
}

}  // namespace nsrebuild::cephfs
