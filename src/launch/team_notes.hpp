// The local socket at which a machine's ranks tell their launcher of their team, or of an abort. It
// reaches a rank wherever its agent's socket does, as behind a wrapper that closes descriptors or
// hides /proc.
#pragma once

#include <list>
#include <optional>

#include "ipc/local_socket.hpp"
#include "launch/event_loop.hpp"
#include "wire/abort_note.hpp"
#include "wire/team_note.hpp"

namespace orrery::launch {

class TeamNotes {
 public:
  using Listener = std::function<void(const wire::TeamNote&)>;

  /// Whether the process that has sent the note should be dead by now.
  using IsStale = std::function<bool(const wire::TeamNote&)>;

  using OnAbort = std::function<void(const wire::AbortNote&)>;

  TeamNotes(EventLoop& loop, Listener listener, IsStale is_stale, OnAbort on_abort)
      : loop_(loop),
        listener_(std::move(listener)),
        is_stale_(std::move(is_stale)),
        on_abort_(std::move(on_abort)) {}

  Outcome<> listen();
  [[nodiscard]] const std::string& name() const { return name_; }
  /// Gives the listener every note that has been sent, without waiting for the loop's turn.
  /// A stale process is killed instead, as it would keep its successor out of the job.
  void read();

 private:
  struct Caller {
    Descriptor socket;
    std::optional<wire::TeamNote> last_note;
  };

  /// False once its process has closed it, or has been killed.
  bool read_from(Caller& caller);

  EventLoop& loop_;
  Listener listener_;
  IsStale is_stale_;
  OnAbort on_abort_;
  std::string name_;
  ipc::PublicSocket socket_;
  std::vector<wire::AbortNote> aborts_;
  std::list<Caller> callers_;  ///< One for each process that has a team.
};

}  // namespace orrery::launch
