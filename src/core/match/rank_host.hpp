// Everything that the part of the core in a rank does to the world. The library implements this
// with real memory and system calls, and the simulation with pretended ones.
#pragma once

#include <optional>

#include "wire/reports.hpp"

namespace orrery::core {

/// No method may call back into the core.
class RankHost {
 public:
  virtual ~RankHost() = default;

  /// Every request ends here, once, and only when nothing can touch its buffer any more.
  virtual void complete(const wire::CompletionReport& report) = 0;
  /// Tells the application that a peer is lost or back.
  virtual void announce(const wire::PeerReport& report) = 0;
  /// Tells where a region of this machine lies. It is a hint, which the host may ignore.
  virtual void describe(const wire::RegionReport& /*report*/) {}

  /// Commands reach the agent in order. The host takes each at once, however full its ring is.
  virtual void submit(ByteView command) = 0;
  /// The same for a send, whose payload the host may add.
  virtual void forward(const wire::SendCommand& command) = 0;

  /// The application's memory, or nothing if it isn't there.
  virtual std::optional<ByteView> readable(wire::Extent memory) = 0;
  virtual std::optional<ByteSpan> writable(wire::Extent memory) = 0;

  /// Whether the peer has a place in the job's table.
  [[nodiscard]] virtual bool is_rank(wire::PeerId peer) const = 0;
  /// It only gives ages to `orrery status`. It may lag, but must be cheap and never go back.
  [[nodiscard]] virtual Instant coarse_now() const = 0;
};

}  // namespace orrery::core
