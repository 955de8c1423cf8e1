// What a network has to provide. `core::Network` is the half that the engine calls, and this adds
// the half that the agent's loop calls. tests/net/conformance_test.cpp holds every backend to both.
//
// All calls, in either direction, are made under the engine lock.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "base/secret.hpp"
#include "net/listener.hpp"
#include "os/poller.hpp"
#include "os/socket.hpp"

namespace orrery::net {

class BulkLanes;

class Backend : public core::Network {
 public:
  /// Comes once, before any other call but `properties`. The lanes make the copies within this
  /// machine, and have the threads for a backend that needs the processor to move its bytes.
  virtual void attach(Listener& listener, Client& client, BulkLanes& lanes) = 0;

  /// The poller has reported one of the backend's descriptors. Returns true if that was traffic,
  /// rather than housekeeping.
  virtual bool on_ready(os::Token token, std::uint32_t events, Instant now) = 0;
  /// Passes on the completions that have queued up, and returns false if there were none. It is
  /// called in every round, and so should make no system call.
  virtual bool poll() = 0;
  /// Returns false if `poll` has work. Otherwise the poller becomes ready when it has.
  [[nodiscard]] virtual bool prepare_to_sleep() = 0;
  /// Comes whenever the loop has read the clock.
  virtual void advance(Instant now) = 0;
  /// Comes at each tick of the engine.
  virtual void tick(Instant now) = 0;

  /// One for each card that may lead to that agent.
  virtual std::vector<os::Route> routes_to(const wire::NetworkAddress& agent) = 0;
  /// One of these is readable while a datagram waits that should be answered at once.
  [[nodiscard]] virtual std::vector<const Descriptor*> datagram_sockets() const = 0;
  /// Reads those datagrams, and tells the listener of nothing. A card may have failed unseen, so
  /// until the next tick, datagrams leave by all routes.
  virtual void divert_datagrams(absl::FunctionRef<void(ByteView)> accept) = 0;
};

struct BackendConfig {
  Settings settings;
  Secret secret;
  wire::AgentId self;
  os::AgentSockets sockets;        ///< They are bound to the address in `self`.
  std::vector<wire::Cards> cards;  ///< As in the job's table.
};

/// Returns the backend that the setting `network` asks for, or says why this host can't have it.
Outcome<std::unique_ptr<Backend>> open_backend(BackendConfig config, const os::Poller& poller);

}  // namespace orrery::net
