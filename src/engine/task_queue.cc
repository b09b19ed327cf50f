#include "engine/task_queue.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

namespace nsrebuild::engine {
namespace {

constexpr size_t kMaxPiecesPerAttempt = 128;
constexpr size_t kMaxSplitCount = 16;

// Deals pieces to a set of threads in turn.
struct RoundRobin {
  std::vector<size_t> thread_indexes;
  size_t dealt_count = 0;
};

}  // namespace

TaskQueue::TaskQueue(const Stage& stage) : stage_(stage), tasks_(stage.task_count) {
  for (uint32_t index = 0; index < tasks_.size(); ++index)
    add_piece({index, stage.definition.tasks[index].range});
}

void TaskQueue::add_piece(const Piece& piece) {
  for (const KeyRange range : stage_.uncovered[piece.task_index].get_ranges()) {
    if (!do_ranges_overlap(range, piece.range)) continue;
    tasks_[piece.task_index].queued.add_range(
        {std::max(range.first, piece.range.first), std::min(range.last, piece.range.last)});
    queued_tasks_.insert(piece.task_index);
  }
}

void TaskQueue::remove_piece(const Piece& piece) {
  RangeSet& queued = tasks_[piece.task_index].queued;
  queued.remove_range(piece.range);
  if (queued.is_empty()) queued_tasks_.erase(piece.task_index);
}

std::vector<Piece> TaskQueue::list_pieces(size_t thread_count) const {
  const size_t split_count = std::clamp<size_t>(thread_count / queued_tasks_.size(), 1, kMaxSplitCount);
  std::vector<Piece> pieces;
  for (const uint32_t index : queued_tasks_) {
    const Task& task = tasks_[index];
    for (const KeyRange range : task.queued.get_ranges()) {
      for (const KeyRange part :
           split_range(range, task.is_splittable && !task.has_failed ? split_count : 1)) {
        pieces.push_back({index, part});
      }
    }
  }
  return pieces;
}

std::vector<std::vector<Piece>> TaskQueue::distribute_pieces(
    const std::vector<std::string_view>& thread_hosts) {
  const size_t thread_count = thread_hosts.size();
  const std::vector<Piece> pieces = list_pieces(thread_count);
  const size_t equal_share =
      std::min(kMaxPiecesPerAttempt, (pieces.size() + thread_count - 1) / thread_count);
  const size_t local_share =
      std::exchange(is_first_distribution_, false) ? kMaxPiecesPerAttempt : equal_share;
  absl::flat_hash_map<std::string_view, RoundRobin> threads_by_host;
  for (size_t index = 0; index < thread_count; ++index)
    threads_by_host[thread_hosts[index]].thread_indexes.push_back(index);

  std::vector<std::vector<Piece>> attempts(thread_count);
  std::vector<Piece> remote_pieces;
  std::vector<Piece> failed_pieces;
  for (const Piece& piece : pieces) {
    const std::string& host = stage_.definition.tasks[piece.task_index].preferred_host;
    const auto local = host.empty() ? threads_by_host.end() : threads_by_host.find(host);
    if (tasks_[piece.task_index].has_failed) {
      failed_pieces.push_back(piece);
    } else if (local != threads_by_host.end() &&
               local->second.dealt_count < local_share * local->second.thread_indexes.size()) {
      RoundRobin& threads = local->second;
      attempts[threads.thread_indexes[threads.dealt_count++ % threads.thread_indexes.size()]].push_back(
          piece);
    } else {
      remote_pieces.push_back(piece);
    }
  }
  auto remote = remote_pieces.begin();
  for (size_t share = 1; share <= equal_share; ++share) {
    for (std::vector<Piece>& attempt : attempts) {
      if (remote != remote_pieces.end() && attempt.size() < share) attempt.push_back(*remote++);
    }
  }
  auto failed = failed_pieces.begin();
  for (std::vector<Piece>& attempt : attempts) {
    if (failed != failed_pieces.end() && attempt.empty()) attempt.push_back(*failed++);
    for (const Piece& piece : attempt) remove_piece(piece);
  }
  return attempts;
}

}  // namespace nsrebuild::engine
