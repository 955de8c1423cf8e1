// The notices about a message whose payload is still with its sender: the payload itself, and the
// sender's recall.
#pragma once

#include "core/match/claims.hpp"
#include "core/match/contexts.hpp"

namespace orrery::core {

class WaitingSends {
 public:
  WaitingSends(Credits& credits, Contexts& contexts, KeptMessages& messages, Deliveries& deliveries,
               Claims& claims)
      : credits_(credits),
        contexts_(contexts),
        messages_(messages),
        deliveries_(deliveries),
        claims_(claims) {}

  void apply(const wire::PayloadNotice& notice, ByteView payload);
  /// A message that has been claimed counts as matched.
  void apply(const wire::RecallNotice& notice);

 private:
  struct Found {
    UnexpectedQueue* queue = nullptr;  ///< Null if the message is in neither of its context's.
    PoolIndex index = no_index;
  };

  Found find(Context context, const wire::Ticket& ticket);

  Credits& credits_;
  Contexts& contexts_;
  KeptMessages& messages_;
  Deliveries& deliveries_;
  Claims& claims_;
  /// The recalls that wait for the end of a collection, by which the send may yet succeed.
  reserve::Set<MessageKey> recalled_;
};

}  // namespace orrery::core
