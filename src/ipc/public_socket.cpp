#include "ipc/public_socket.hpp"

#include <sched.h>
#include <semaphore.h>

#include <algorithm>

#include "base/quiet_thread.hpp"

namespace orrery::ipc {
namespace {

/// The kernel doesn't linger for a thread that is exiting, and nobody waits for one that has been
/// joined. So a new thread takes the last references to the sockets with it, in a table of
/// descriptors of its own. One lasting thread for all sockets could be held up for good.
class LastHolder {
 public:
  explicit LastHolder(std::vector<Descriptor> sockets) : sockets_(std::move(sockets)) {
    std::ranges::sort(sockets_, {}, [](const Descriptor& socket) { return socket.get(); });
    ::sem_init(&held_, 0, 0);
    ::sem_init(&released_, 0, 0);
  }

  void run() {
    // It must take no signal, since a handler would find the process's descriptors gone.
    QuietThread thread;
    if (thread.try_start("orrery-closer", [this] { hold(); }) != 0) return;
    TEMP_FAILURE_RETRY(::sem_wait(&held_));
    sockets_.clear();
    ::sem_post(&released_);
    thread.join();
  }

 private:
  void hold() {
    if (::close_range(static_cast<unsigned>(sockets_.back().get()) + 1, ~0U, CLOSE_RANGE_UNSHARE) !=
        0) {
      // Before Linux 5.9, the copies of the other descriptors last until the exit.
      ::unshare(CLONE_FILES);
    } else {
      close_the_gaps();
    }
    ::sem_post(&held_);
    TEMP_FAILURE_RETRY(::sem_wait(&released_));
  }

  void close_the_gaps() const {
    unsigned next = 0;
    for (const Descriptor& socket : sockets_) {
      const auto number = static_cast<unsigned>(socket.get());
      if (number > next) ::close_range(next, number - 1, 0);
      next = number + 1;
    }
  }

  std::vector<Descriptor> sockets_;
  sem_t held_{};
  sem_t released_{};
};

}  // namespace

void close_without_waiting(Descriptor socket) {
  if (!socket) return;
  std::vector<Descriptor> sockets;
  sockets.push_back(std::move(socket));
  close_without_waiting(std::move(sockets));
}

void close_without_waiting(std::vector<Descriptor> sockets) {
  if (!sockets.empty()) LastHolder(std::move(sockets)).run();
}

}  // namespace orrery::ipc
