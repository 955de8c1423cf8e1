// What an endpoint's direct connections need of the world. The library implements this, and so does
// the simulation.
#pragma once

#include "wire/direct_protocol.hpp"

namespace orrery::core {

/// Has a bit for each of an endpoint's places for a connection.
using DirectPlaces = std::uint32_t;
static_assert(wire::direct_limit <= 8 * sizeof(DirectPlaces));

/// The sockets, each known by its place. None of these calls waits.
class DirectSockets {
 public:
  /// For `opened`. False if the socket can't be had, and the pair then does without.
  virtual bool open(const wire::DirectNotice& notice) = 0;
  virtual void close(std::size_t place) = 0;
  /// How many bytes have moved, or nothing if the connection has ended.
  virtual std::optional<std::size_t> send(std::size_t place, ByteView head, ByteView tail) = 0;
  virtual std::optional<std::size_t> receive(std::size_t place, ByteSpan room) = 0;
  /// Whether the network has yet to deliver more than one packet, whose answer TCP may put off.
  virtual bool is_behind(std::size_t place) = 0;
  /// At least those at which something has arrived since the last call.
  virtual DirectPlaces take_arrivals() = 0;

 protected:
  ~DirectSockets() = default;
};

class DirectHost {
 public:
  /// These two are as in a MatcherHost.
  virtual void submit(ByteView command) = 0;
  virtual void complete(const wire::CompletionReport& report) = 0;
  /// The memory in which the agent finds what a connection keeps.
  virtual wire::KeptSends& kept_sends(std::size_t place) = 0;
  /// From now on the host polls and calls `DirectConnections::tick` at its interval, until that
  /// returns false. After that it need poll only when something has arrived.
  virtual void start_polling() = 0;

 protected:
  ~DirectHost() = default;
};

}  // namespace orrery::core
