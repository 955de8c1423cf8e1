// Has declined payloads collected shortly before their receives come.
//
// A sender that needs no outcome can get a million messages ahead of a full budget. If each of them
// were fetched after its match, its receive would take a round trip, and the sender would stay
// ahead for good. So while many are left with their senders, new messages leave a part of the
// budget free, and that goes to those which follow the ones that are being received.
#pragma once

#include "core/match/context_queues.hpp"
#include "core/match/kept_messages.hpp"

namespace orrery::core {

class ReadAhead {
 public:
  explicit ReadAhead(KeptMessages& messages) : messages_(messages) {}

  /// For an unexpected message that a receive or a claim with that pattern has got, and that is
  /// still in its queue.
  void note_match(ContextQueues& queues, PoolIndex message, const Pattern& pattern);

 private:
  /// Collects for the next messages that the pattern accepts. False if it has found none.
  bool collect_after(ContextQueues& queues, PoolIndex message, const Pattern& pattern);
  /// What the message takes of a window, which thus has a limit in messages too.
  [[nodiscard]] std::uint64_t share_of(const Envelope& envelope) const;
  [[nodiscard]] std::uint64_t window_bytes() const { return messages_.read_ahead_bytes() / 2; }

  KeptMessages& messages_;
  std::uint64_t matched_bytes_ = 0;  ///< The shares of those matched since the last look.
  std::size_t steps_ = 0;            ///< A look may pass half as many envelopes.
};

}  // namespace orrery::core
