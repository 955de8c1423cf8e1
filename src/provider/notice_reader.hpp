// Turns the notices of peers' fi_writedata into completion entries.
//
// A notice that is still unmatched would be lost with its sender, though its write has succeeded.
// So the sender waits for the match, and a thread makes that, since the program may be computing.
#pragma once

#include <atomic>

#include "base/quiet_thread.hpp"
#include "provider/completion_queue.hpp"
#include "provider/peers.hpp"

namespace orrery::provider {

class NoticeReader {
 public:
  /// Without a queue, notices are only matched.
  NoticeReader(Domain& domain, const Group& notices, Peers& peers, CompletionQueue* queue)
      : domain_(domain), notices_(notices), peers_(peers), queue_(queue) {}
  /// The endpoint must have stopped receiving. Don't hold the domain's lock.
  ~NoticeReader();

  /// Returns an error number, or 0.
  int start();

 private:
  void run();
  void take(const Result<Completion>& notice);

  Domain& domain_;
  const Group& notices_;
  Peers& peers_;
  CompletionQueue* queue_;
  pid_t process_ = 0;  ///< A forked child has no thread to wait for.
  std::atomic<bool> stopping_ = false;
  QuietThread thread_;
};

}  // namespace orrery::provider
