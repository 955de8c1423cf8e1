// The local socket at which a machine's ranks tell their launcher of their team. It reaches a rank
// wherever its agent's socket does, as behind a wrapper that closes descriptors or hides /proc.
#pragma once

#include <list>

#include "ipc/public_socket.hpp"
#include "launch/event_loop.hpp"
#include "wire/team_note.hpp"

namespace orrery::launch {

class TeamNotes {
 public:
  using Listener = std::function<void(const wire::TeamNote&)>;

  TeamNotes(EventLoop& loop, Listener listener) : loop_(loop), listener_(std::move(listener)) {}

  Outcome<> listen();
  [[nodiscard]] const std::string& name() const { return name_; }
  /// Gives the listener every note that has been sent, without waiting for the loop's turn.
  void read();

 private:
  /// False once its process has closed it.
  bool read_from(const Descriptor& caller);

  EventLoop& loop_;
  Listener listener_;
  std::string name_;
  ipc::PublicSocket socket_;
  std::list<Descriptor> callers_;  ///< One for each process that has a team.
};

}  // namespace orrery::launch
