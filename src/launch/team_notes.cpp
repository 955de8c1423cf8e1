#include "launch/team_notes.hpp"

#include <sys/socket.h>

#include "bootstrap/agent_process.hpp"
#include "ipc/local_socket.hpp"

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
    loop_.watch(callers_.emplace_back(std::move(caller)), [this] { read(); });
  }
  callers_.remove_if([this](const Descriptor& caller) {
    if (read_from(caller)) return false;
    loop_.forget(caller);
    return true;
  });
}

bool TeamNotes::read_from(const Descriptor& caller) {
  wire::TeamNote note;
  ssize_t length = 0;
  while ((length = ::recv(caller.get(), &note, sizeof(note), MSG_DONTWAIT)) == sizeof(note)) {
    note.text.back() = '\0';
    if (note.fate <= wire::TeamFate::finished) listener_(note);
  }
  return length < 0 && errno == EAGAIN;
}

}  // namespace orrery::launch
