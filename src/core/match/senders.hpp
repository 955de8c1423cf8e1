// The matcher's way back to the sends that wait for it, whichever way their envelopes came.
#pragma once

#include "core/match/pattern.hpp"
#include "wire/reports.hpp"

namespace orrery::core {

/// A message whose envelope a matcher has.
struct Message {
  Envelope envelope;
  Context context;
};

class Senders {
 public:
  virtual ~Senders() = default;

  /// Copies the payload from the sender, and then completes both ends. `report` is the receive's
  /// completion if all goes well.
  virtual void pull(const Message& message, const wire::CompletionReport& report,
                    wire::Extent buffer) = 0;
  /// Ends the send with this cause, which is `none` if its payload has been delivered.
  virtual void finish(const Message& message, Cause cause, std::uint64_t value) = 0;
};

}  // namespace orrery::core
