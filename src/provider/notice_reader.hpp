// Turns the notices of peers' fi_writedata into completion entries.
//
// A notice that is still unmatched would be lost with its sender, though its write has succeeded.
// So the sender waits for the match, and a thread makes that, since the program may be computing.
#pragma once

#include <unistd.h>

#include <atomic>
#include <thread>

#include "base/quiet_thread.hpp"
#include "provider/completion_queue.hpp"
#include "provider/offer.hpp"
#include "provider/peers.hpp"

namespace orrery::provider {

class NoticeReader {
 public:
  /// Without a queue, notices are only matched.
  NoticeReader(Domain& domain, const Group& notices, Peers& peers, CompletionQueue* queue)
      : domain_(domain), notices_(notices), peers_(peers), queue_(queue) {}

  /// The endpoint must have stopped receiving. Don't hold the domain's lock.
  ~NoticeReader() {
    stopping_ = true;
    if (process_ == ::getpid()) thread_.join();
  }

  /// Returns an error number, or 0.
  int start() {
    process_ = ::getpid();
    return thread_.try_start("orrery-notices", [this] { run(); });
  }

 private:
  static constexpr Duration pause_after_failure = 20ms;
  /// An endpoint that has lost its agent may fail to stop receiving, and so to end the wait.
  static constexpr Duration longest_wait = 1s;

  void run() {
    sleep_in_waits();
    Request request;
    while (!stopping_) {
      try {
        if (!request.valid()) request = notices_.receive(any_source, any_tag, {});
        const Result<Completion> notice = request.wait(longest_wait);
        if (!notice && notice.error().cause == Cause::timed_out) continue;
        take(notice);
        request = {};
        if (!notice) std::this_thread::sleep_for(pause_after_failure);
      } catch (const std::bad_alloc&) {
        std::this_thread::sleep_for(pause_after_failure);
      }
    }
  }

  void take(const Result<Completion>& notice) {
    const Domain::Lock held = domain_.lock_urgently();
    if (!notice) return peers_.acknowledge_silently(notice.error());
    if (queue_ == nullptr) return;
    queue_->push({.entry = {.flags = FI_RMA | FI_REMOTE_WRITE | FI_REMOTE_CQ_DATA,
                            .len = notice->tag.value,
                            .data = static_cast<RemoteData>(notice->immediate)},
                  .source = peers_.position_of(notice->peer)});
  }

  Domain& domain_;
  const Group& notices_;
  Peers& peers_;
  CompletionQueue* queue_;
  pid_t process_ = 0;  ///< A forked child has no thread to wait for.
  std::atomic<bool> stopping_ = false;
  QuietThread thread_;
};

}  // namespace orrery::provider
