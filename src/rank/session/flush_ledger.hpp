// Which flush reports the loss of which buffer-only send.
#pragma once

#include <atomic>
#include <map>
#include <optional>
#include <vector>

#include "rank/api/errors.hpp"
#include "rank/memory/node_reserve.hpp"

namespace orrery::rank {

/// Sends are numbered in the order of their calls. A flush covers those that came before it, and
/// fails if one of them is lost, unless another flush had reported that before it began. A thread
/// hears of its own send's loss even then. The caller holds the session's lock.
class FlushLedger {
 public:
  /// Unlike the system's ids, this is never used again.
  enum class Thread : std::uint64_t { none };

  using Peer = std::uint32_t;  ///< As in a PeerEvent.

  static Thread this_thread() {
    static std::atomic<std::uint64_t> count = 0;
    thread_local const Thread own{++count};
    return own;
  }

  struct Flush {
    std::uint64_t count = 0;  ///< Of the sends that it covers.
    Thread thread{};
    std::optional<Error> loss;
    std::atomic<bool> failed = false;  ///< Whether there is a `loss`, to be read without the lock.
  };

  FlushLedger() { under_way_.reserve(usual_threads); }

  void begin(Flush& flush) {
    under_way_.push_back(&flush);
    if (first_) fail(flush, first_->error);
    if (const auto own = owed_.find(flush.thread); own != owed_.end()) fail(flush, own->second);
  }

  /// There is no `peer` if its return has been acknowledged since the send.
  void note_loss(std::uint64_t send, const Error& error, Thread sender = Thread::none,
                 std::optional<Peer> peer = Peer{}) {
    if (sender != Thread::none) owed_.try_emplace(sender, copy_of(error));
    if (sender != Thread::none && peer) note_unrecovered(sender, *peer, error);
    for (Flush* flush : under_way_) {
      if (send < flush->count) fail(*flush, error);
    }
    if (!first_) first_ = {send, copy_of(error)};
    if (!youngest_ || send > youngest_->send) youngest_ = {send, copy_of(error)};
  }

  /// The application has acknowledged that peer's return.
  void note_recovery(Peer peer) {
    for (const auto& [thread, error] : owed_) unrecovered_.erase({thread, peer});
  }

  /// A leave repeats another flush's report only if the application has not recovered from that
  /// loss.
  void prepare_to_leave(Thread thread) {
    const auto own = owed_.find(thread);
    if (own == owed_.end() || has_missed_a_peer_) return;
    const auto rest = unrecovered_.lower_bound({thread, 0});
    if (rest != unrecovered_.end() && rest->first.first == thread) {
      own->second = copy_of(rest->second);
    } else {
      owed_.erase(own);
    }
  }

  /// The flush must return its `loss`, which stands for all that it covers.
  void end(const Flush& flush) {
    std::erase(under_way_, &flush);
    if (owed_.erase(flush.thread) > 0)
      std::erase_if(unrecovered_,
                    [&](const auto& loss) { return loss.first.first == flush.thread; });
    if (youngest_ && youngest_->send < flush.count) youngest_.reset();
    if (first_ && first_->send < flush.count) {
      first_.reset();
      if (youngest_) first_ = {youngest_->send, copy_of(youngest_->error)};
    }
  }

 private:
  /// So many can flush, as they do to leave, or be owed a loss when there is no memory to be had.
  static constexpr std::size_t usual_threads = 64;

  struct Loss {
    std::uint64_t send = 0;
    Error error;
  };

  /// Without memory, it lacks the detail.
  static Error copy_of(const Error& error) {
    const auto& [operation, cause, peer, matched, detail] = error;
    return {operation, cause, peer, matched, detail_of(detail)};
  }

  static void fail(Flush& flush, const Error& error) {
    if (flush.loss) return;
    flush.loss = copy_of(error);
    flush.failed.store(true, std::memory_order_release);
  }

  void note_unrecovered(Thread sender, Peer peer, const Error& error) {
    try {
      unrecovered_.try_emplace({sender, peer}, error);
    } catch (const std::bad_alloc&) {
      has_missed_a_peer_ = true;
    }
  }

  std::vector<Flush*> under_way_;  ///< At most one for each thread.
  /// Of the losses that no flush has reported: the first to be noted, and that of the latest send.
  std::optional<Loss> first_;
  std::optional<Loss> youngest_;
  NodeReserve<sizeof(Error) + 64> reserve_{usual_threads};
  /// For each thread, the first loss of its own sends since it last flushed.
  std::pmr::map<Thread, Error> owed_{&reserve_};
  /// The same for each peer, until its return is acknowledged.
  std::map<std::pair<Thread, Peer>, Error> unrecovered_;
  bool has_missed_a_peer_ = false;  ///< For want of memory.
};

}  // namespace orrery::rank
