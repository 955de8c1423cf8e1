// Ending the whole job from one thread, while the others may be anywhere.
#include <csignal>
#include <cstdio>
#include <thread>

#include "bootstrap/environment.hpp"
#include "ipc/local_socket.hpp"
#include "orrery/orrery.hpp"
#include "wire/abort_note.hpp"

namespace orrery {
namespace {

constexpr Duration patience = 100ms;

void tell_launcher(int code) noexcept try {
  const char* name = std::getenv(wire::abort_notes_variable);
  if (name == nullptr) return;
  const wire::AbortNote note{bootstrap::launched_rank(), code};
  if (const auto socket = ipc::connect_locally(name, patience))
    (void)ipc::send_packet(*socket, bytes_of(note));
} catch (const std::bad_alloc&) {
  // The exit status still tells of a failure.
}

/// Another thread may hold the stream for ever.
void flush_if_free(std::FILE* stream) {
  for (Duration waited{}; ::ftrylockfile(stream) != 0; waited += 1ms) {
    if (waited >= patience) return;
    std::this_thread::sleep_for(1ms);
  }
  std::fflush(stream);
  ::funlockfile(stream);
}

}  // namespace

/// The launcher is told first, since a flush waits for its reader. Its SIGTERM must not cut the
/// flush short, and it kills this process after the grace.
void abort(int status) noexcept {
  for (const int number : {SIGTERM, SIGPIPE}) std::signal(number, SIG_IGN);
  tell_launcher(status);
  flush_if_free(stderr);
  flush_if_free(stdout);
  std::_Exit(wire::status_of_abort(status));
}

}  // namespace orrery
