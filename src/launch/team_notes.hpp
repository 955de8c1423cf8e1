// The local socket at which a machine's ranks tell their launcher of their team, or of an abort. It
// reaches a rank wherever its agent's socket does, as behind a wrapper that closes descriptors or
// hides /proc.
#pragma once

#include <sys/socket.h>
#include <unistd.h>

#include <csignal>
#include <list>
#include <optional>

#include "bootstrap/agent_process.hpp"
#include "ipc/local_socket.hpp"
#include "launch/children.hpp"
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

  Outcome<> listen() {
    name_ = "team-notes-" + bootstrap::random_phrase();
    return ipc::listen_locally(name_).map([this](Descriptor socket) {
      socket_ = ipc::PublicSocket(std::move(socket));
      loop_.watch(socket_, [this] { read(); });
    });
  }

  [[nodiscard]] const std::string& name() const { return name_; }

  /// Gives the listener every note that has been sent, without waiting for the loop's turn.
  /// A stale process is killed instead, as it would keep its successor out of the job.
  void read() {
    if (!socket_) return;
    while (Descriptor caller = ipc::accept_past_strangers(socket_).first) {
      loop_.watch(callers_.emplace_back(Caller{.socket = std::move(caller)}).socket,
                  [this] { read(); });
    }
    callers_.remove_if([this](Caller& caller) {
      if (read_from(caller)) return false;
      loop_.forget(caller.socket);
      return true;
    });
    for (const wire::AbortNote& note : std::exchange(aborts_, {})) on_abort_(note);
  }

 private:
  struct Caller {
    Descriptor socket;
    std::optional<wire::TeamNote> last_note;
  };

  /// False once its process has closed it, or has been killed.
  bool read_from(Caller& caller) {
    wire::TeamNote note;
    ssize_t length = 0;
    while ((length = ::recv(caller.socket.get(), &note, sizeof(note), MSG_DONTWAIT)) ==
           sizeof(note)) {
      note.text.back() = '\0';
      caller.last_note = note;
      if (note.fate <= wire::TeamFate::finished && !is_stale_(note)) listener_(note);
    }
    if (length == sizeof(wire::AbortNote)) {
      ByteView bytes = bytes_of(note);
      // A stop reads the notes again, which must not happen in the middle of this list.
      aborts_.push_back(*take<wire::AbortNote>(bytes));
    }
    if (length >= 0 || errno != EAGAIN) return false;
    if (!caller.last_note || !is_stale_(*caller.last_note)) return true;
    if (const auto process = ipc::trusted_peer(caller.socket))
      signal_descendant(::getpid(), *process, SIGKILL);
    return false;
  }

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
