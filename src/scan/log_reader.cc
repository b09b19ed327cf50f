#include "scan/log_reader.h"

#include <algorithm>

#include "cephfs/purge_queue.h"
#include "scan/encoding_refusal.h"

namespace nsrebuild::scan {
namespace {

constexpr size_t kObjectsPerRead = 2;
constexpr uint64_t kMaxHeaderBytes = 4096;

// What an entry says about the bounds of its stream.
struct EntryFacts {
  std::optional<cephfs::Time> stamp;
  bool is_reset = false;
  uint64_t expire_position = 0;
};

EntryFacts get_entry_facts(std::string_view payload, bool is_purge_queue) {
  if (is_purge_queue) return {cephfs::decode_purge_item(payload).stamp};
  const cephfs::JournalEvent event = cephfs::decode_journal_event(payload);
  EntryFacts facts;
  std::visit(
      [&](const auto& body) {
        if constexpr (requires { body.stamp; }) facts.stamp = body.stamp;
        if constexpr (requires { body.expire_position; }) facts.expire_position = body.expire_position;
      },
      event.body);
  facts.is_reset = std::holds_alternative<cephfs::ResetJournalEvent>(event.body);
  return facts;
}

// Finds the live entries among entries that no header vouches for.
class StreamSurvey {
 public:
  // With a header, `write_position` is known to be within the live stream.
  explicit StreamSurvey(std::optional<uint64_t> write_position)
      : has_header_(write_position.has_value()), live_end_(write_position.value_or(0)) {}

  void add_entry(cephfs::ByteRange entry, const EntryFacts& facts) {
    if (has_ended_) return;
    if (entry.begin > live_end_ && is_leftover(facts)) {
      has_ended_ = true;
      return;
    }
    if (facts.is_reset) live_begin_ = entry.begin;
    if (facts.expire_position <= entry.begin) live_begin_ = std::max(live_begin_, facts.expire_position);
    if (facts.stamp) previous_stamp_ = facts.stamp;
    is_previous_reset_ = facts.is_reset;
    live_end_ = std::max(live_end_, entry.end);
  }

  uint64_t get_live_begin() const { return live_begin_; }
  uint64_t get_live_end() const { return live_end_; }
  bool has_leftovers() const { return has_ended_; }

 private:
  // A forced reset restarts the stream at a low offset, and leaves the old objects at higher offsets.
  bool is_leftover(const EntryFacts& facts) const {
    if (facts.is_reset) return has_header_;
    if (!previous_stamp_) return has_header_;
    return is_previous_reset_ || (facts.stamp && *facts.stamp < *previous_stamp_);
  }

  bool has_header_;
  uint64_t live_begin_ = 0;
  uint64_t live_end_;
  std::optional<cephfs::Time> previous_stamp_;
  bool is_previous_reset_ = false;
  bool has_ended_ = false;
};

}  // namespace

LogReader::LogReader(store::ObjectReader& reader, engine::DatasetReader& datasets,
                     store::PoolId metadata_pool, cephfs::Rank rank, bool is_purge_queue)
    : reader_(reader), pool_(metadata_pool), rank_(rank), is_purge_queue_(is_purge_queue) {
  const auto inode = is_purge_queue ? cephfs::get_purge_queue_inode(rank) : read_pointer();
  is_pointer_lost_ = !inode;
  select_log(datasets, inode.value_or(cephfs::get_journal_inode(rank)));
  if (is_pointer_lost_ && !header_ && object_indexes_.empty()) {
    select_log(datasets, cephfs::get_backup_journal_inode(rank));
  }
  delimit_live_entries();
}

store::ObjectId LogReader::get_object(cephfs::InodeNumber inode, uint64_t index) const {
  return {pool_, "", cephfs::format_object_name(inode, index)};
}

std::optional<cephfs::InodeNumber> LogReader::read_pointer() const {
  const store::ObjectId object = get_object(cephfs::get_journal_pointer_inode(rank_), 0);
  const std::string data = reader_.read_object({object, store::ByteRange{0, kMaxHeaderBytes}}).data;
  cephfs::InodeNumber front = 0;
  try_decode_object(object, [&] { front = cephfs::decode_journal_pointer(data).front; });
  if (front == cephfs::get_journal_inode(rank_) || front == cephfs::get_backup_journal_inode(rank_))
    return front;
  return std::nullopt;
}

std::optional<cephfs::JournalHeader> LogReader::read_header(cephfs::InodeNumber inode) const {
  const store::ObjectId object = get_object(inode, 0);
  const std::string data = reader_.read_object({object, store::ByteRange{0, kMaxHeaderBytes}}).data;
  cephfs::JournalHeader header;
  if (!try_decode_object(object, [&] { header = cephfs::decode_journal_header(data); })) return std::nullopt;
  // No supported release stripes a log or writes the old entry framing.
  if (header.layout.stripe_count != 1 || header.stream_format != 1) return std::nullopt;
  return header;
}

void LogReader::select_log(engine::DatasetReader& datasets, cephfs::InodeNumber inode) {
  inode_ = inode;
  header_ = read_header(inode);
  const uint64_t key = merge::get_inode_key(inode);
  for (auto cursor = datasets.open_cursor(kLogObjectsDataset, {key, key}); cursor->is_valid();
       cursor->advance()) {
    const auto index = deserialize<uint64_t>(cursor->get_payload());
    if (index != 0 && index < UINT64_MAX / get_object_size() / 2) object_indexes_.push_back(index);
  }
  std::sort(object_indexes_.begin(), object_indexes_.end());
}

void LogReader::delimit_live_entries() {
  const uint64_t object_size = get_object_size();
  const uint64_t first_position = object_indexes_.empty() ? 0 : object_indexes_.front() * object_size;
  live_range_.begin = header_ ? header_->expire_position : first_position;

  // The entries just before write_position date the live stream.
  uint64_t survey_begin = live_range_.begin;
  if (header_) survey_begin = std::max(survey_begin + object_size, header_->write_position) - object_size;
  StreamSurvey survey(header_ ? std::optional(header_->write_position) : std::nullopt);
  cephfs::JournalParser parser(survey_begin, guard_handler([&](uint64_t position, std::string_view payload) {
                                 survey.add_entry(
                                     {position, position + payload.size() + cephfs::kJournalEntryOverhead},
                                     get_entry_facts(payload, is_purge_queue_));
                               }));
  feed_parser(parser, {survey_begin, UINT64_MAX});
  parser.finish(0);
  if (!header_) live_range_.begin = std::max(live_range_.begin, survey.get_live_begin());
  if (survey.has_leftovers()) live_range_.end = survey.get_live_end();
  committed_end_ = survey.get_live_end();
}

void LogReader::feed_parser(cephfs::JournalParser& parser, cephfs::ByteRange range) const {
  const uint64_t object_size = get_object_size();
  auto next = std::lower_bound(object_indexes_.begin(), object_indexes_.end(), range.begin / object_size);
  const auto end = std::upper_bound(next, object_indexes_.end(), (range.end - 1) / object_size);
  while (next != end) {
    std::vector<store::ReadRequest> requests;
    std::vector<uint64_t> positions;
    for (; next != end && requests.size() < kObjectsPerRead; ++next) {
      positions.push_back(*next * object_size);
      requests.push_back({get_object(inode_, *next),
                          store::ByteRange{0, std::min(object_size, range.end - positions.back())}});
    }
    const std::vector<store::ReadResult> results = reader_.read_batch(requests);
    for (size_t index = 0; index < results.size(); ++index)
      parser.add_chunk(positions[index], results[index].data);
  }
}

LogReader::EntryHandler LogReader::guard_handler(const EntryHandler& handler) const {
  return [this, handler](uint64_t position, std::string_view payload) {
    try {
      handler(position, payload);
    } catch (const cephfs::IncompatibleEncodingError& error) {
      refuse_encoding(get_object(inode_, position / get_object_size()), error);
    }
  };
}

merge::JournalReport LogReader::read_entries(const EntryHandler& handler) const {
  cephfs::JournalParser parser(live_range_.begin, guard_handler(handler));
  feed_parser(parser, live_range_);
  merge::JournalReport report{rank_, is_purge_queue_, is_pointer_lost_ || !header_};
  for (const cephfs::ByteRange& range : parser.finish(header_ ? header_->write_position : 0)) {
    report.lost_ranges.emplace_back(range.begin, range.end);
  }
  report.entry_count = parser.get_entry_count();
  return report;
}

void LogReader::reread_entries(const std::vector<uint64_t>& positions, const EntryHandler& handler) const {
  if (positions.empty()) return;
  cephfs::JournalParser parser(positions.front(),
                               guard_handler([&](uint64_t position, std::string_view payload) {
                                 if (std::binary_search(positions.begin(), positions.end(), position)) {
                                   handler(position, payload);
                                 }
                               }));
  feed_parser(parser, {positions.front(), live_range_.end});
  parser.finish(0);
}

bool LogReader::has_loss_from(const merge::JournalReport& report, uint64_t position) const {
  if (!header_) return true;
  return std::any_of(report.lost_ranges.begin(), report.lost_ranges.end(), [&](const auto& range) {
    return range.second > position && range.first < committed_end_;
  });
}

}  // namespace nsrebuild::scan
