#include "engine/task_queue.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace nsrebuild::engine {
namespace {

constexpr size_t kMaxPiecesPerAttempt = 128;
constexpr size_t kMaxSplitCount = 16;

// Assigns pieces to a set of threads in turn.
struct RoundRobin {
  std::vector<size_t> thread_indexes;
  size_t assigned_count = 0;
};

size_t compute_share(size_t piece_count, size_t thread_count) {
  return std::min(kMaxPiecesPerAttempt, (piece_count + thread_count - 1) / thread_count);
}

}  // namespace

TaskQueue::TaskQueue(const Stage& stage) : stage_(stage), tasks_(stage.task_count) {
  absl::flat_hash_set<std::string_view> hosts;
  for (uint32_t index = 0; index < tasks_.size(); ++index) {
    add_piece({index, stage.definition.tasks[index].range});
    hosts.insert(stage.definition.tasks[index].preferred_host);
  }
  host_count_ = hosts.size();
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

size_t TaskQueue::count_usable_threads(size_t thread_count, const HostLoad& load) const {
  absl::flat_hash_set<std::string_view> hosts;
  size_t usable_count = 0;
  for (const uint32_t index : queued_tasks_) {
    const std::string_view host = stage_.definition.tasks[index].preferred_host;
    if (hosts.insert(host).second) usable_count += std::min(load.count_free_slots(host), thread_count);
    if (usable_count >= thread_count) return thread_count;
  }
  return std::max<size_t>(1, usable_count);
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

std::vector<Piece> TaskQueue::assign_local_pieces(const std::vector<std::string_view>& thread_hosts,
                                                  size_t usable_thread_count,
                                                  std::vector<std::vector<Piece>>& attempts) const {
  absl::flat_hash_map<std::string_view, RoundRobin> threads_by_host;
  for (size_t index = 0; index < thread_hosts.size(); ++index) {
    if (!thread_hosts[index].empty()) threads_by_host[thread_hosts[index]].thread_indexes.push_back(index);
  }
  const std::vector<Piece> pieces = list_pieces(usable_thread_count);
  std::vector<Piece> other_pieces;
  for (const Piece& piece : pieces) {
    const Task& task = tasks_[piece.task_index];
    // A host that has yielded must not get all of that work back.
    const size_t share =
        task.was_assigned ? compute_share(pieces.size(), usable_thread_count) : kMaxPiecesPerAttempt;
    const auto local = threads_by_host.find(get_preferred_host(piece));
    if (task.has_failed || local == threads_by_host.end() ||
        local->second.assigned_count >= share * local->second.thread_indexes.size()) {
      other_pieces.push_back(piece);
      continue;
    }
    RoundRobin& threads = local->second;
    attempts[threads.thread_indexes[threads.assigned_count++ % threads.thread_indexes.size()]].push_back(
        piece);
  }
  return other_pieces;
}

void TaskQueue::assign_remote_pieces(std::span<const Piece> pieces, const HostLoad& load,
                                     std::span<std::vector<Piece>*> attempts) const {
  std::map<std::string_view, std::vector<Piece>> pieces_by_host;
  for (const Piece& piece : pieces) pieces_by_host[get_preferred_host(piece)].push_back(piece);
  // The preferred hosts' agents may be about to join, so a thread takes no more than an average host's share.
  const size_t share = compute_share(pieces.size(), std::max(attempts.size(), pieces_by_host.size()));
  size_t next_attempt = 0;
  for (const auto& [host, host_pieces] : pieces_by_host) {
    const size_t attempt_count = std::min(
        {load.count_free_slots(host), attempts.size() - next_attempt,
         (host_pieces.size() * attempts.size() + pieces.size() - 1) / pieces.size(), host_pieces.size()});
    for (size_t index = 0; index < std::min(host_pieces.size(), share * attempt_count); ++index) {
      attempts[next_attempt + index % attempt_count]->push_back(host_pieces[index]);
    }
    next_attempt += attempt_count;
  }
}

std::vector<std::vector<Piece>> TaskQueue::distribute_pieces(
    const std::vector<std::string_view>& thread_hosts, HostLoad load) {
  std::vector<std::vector<Piece>> attempts(thread_hosts.size());
  std::vector<Piece> pieces =
      assign_local_pieces(thread_hosts, count_usable_threads(attempts.size(), load), attempts);
  std::vector<std::vector<Piece>*> empty_attempts;
  for (size_t index = 0; index < attempts.size(); ++index) {
    if (attempts[index].empty()) {
      empty_attempts.push_back(&attempts[index]);
    } else {
      load.add_attempt(thread_hosts[index]);
    }
  }
  const auto failed_begin = std::stable_partition(
      pieces.begin(), pieces.end(), [&](const Piece& piece) { return !tasks_[piece.task_index].has_failed; });
  if (!empty_attempts.empty()) assign_remote_pieces({pieces.begin(), failed_begin}, load, empty_attempts);
  auto failed = failed_begin;
  for (std::vector<Piece>& attempt : attempts) {
    if (failed != pieces.end() && attempt.empty()) attempt.push_back(*failed++);
    for (const Piece& piece : attempt) {
      remove_piece(piece);
      tasks_[piece.task_index].was_assigned = true;
    }
  }
  return attempts;
}

}  // namespace nsrebuild::engine
