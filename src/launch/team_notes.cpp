#include "launch/team_notes.hpp"

#include <sys/socket.h>
#include <unistd.h>

#include <csignal>

#include "bootstrap/agent_process.hpp"
#include "ipc/local_socket.hpp"
#include "launch/children.hpp"

namespace orrery::launch {

Outcome<> TeamNotes::listen() {
  name_ = "team-notes-" + bootstrap::random_phrase();
  return ipc::listen_locally(name_).map([this](Descriptor socket) {
    socket_ = ipc::PublicSocket(std::move(socket));
    loop_.watch(socket_, [this] { read(); });
  });
}

void TeamNotes::read() {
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

bool TeamNotes::read_from(Caller& caller) {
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

}  // namespace orrery::launch
