#include "team/disk/reprieve.hpp"

#include <semaphore.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <mutex>
#include <utility>

namespace orrery::team::disk {
namespace {

// A handler can reach only globals.
constinit sem_t woken{};
constinit std::atomic<pid_t> owner = 0;  ///< The process whose thread waits for the signal.
constinit std::atomic<bool> has_come = false;
constinit std::mutex mutex;
constinit struct sigaction programs_action {};

void on_signal(int /*number*/);

/// Returns whether the signal was ours. A handler that then puts ours back, as the one that it had
/// found, gets the default.
bool give_back() {
  struct sigaction present {};
  ::sigaction(SIGTERM, nullptr, &present);
  const struct sigaction action = std::exchange(programs_action, {});
  return present.sa_handler == on_signal && ::sigaction(SIGTERM, &action, nullptr) == 0;
}

void on_signal(int /*number*/) {
  const int error = errno;
  if (owner == ::getpid()) {
    has_come = true;
    ::sem_post(&woken);
  } else if (give_back()) {
    // This is a forked child, which has no such thread.
    ::raise(SIGTERM);
  }
  errno = error;
}

}  // namespace

Outcome<> Reprieve::start(std::function<void(bool)> use) {
  ::sem_init(&woken, 0, 0);
  const auto body = [use = std::move(use)] {
    while (::sem_wait(&woken) != 0) {
    }
    std::unique_lock lock(mutex);
    const bool is_handled = programs_action.sa_handler != SIG_DFL;
    lock.unlock();
    if (has_come) use(is_handled);
    lock.lock();
    give_back();
    owner = 0;
    if (has_come) ::kill(::getpid(), SIGTERM);
  };
  const std::lock_guard lock(mutex);
  return thread_.start("orrery-reprieve", body).map([] { owner = ::getpid(); });
}

void Reprieve::take_signal() {
  const std::lock_guard lock(mutex);
  struct sigaction action {};
  ::sigaction(SIGTERM, nullptr, &action);
  if (owner == 0 || action.sa_handler == on_signal || action.sa_handler == SIG_IGN) return;
  programs_action = std::exchange(action, {});
  action.sa_handler = on_signal;
  action.sa_flags = SA_RESTART;
  ::sigaction(SIGTERM, &action, nullptr);
}

void Reprieve::stop() {
  if (thread_.started()) ::sem_post(&woken);
  thread_.join();
}

}  // namespace orrery::team::disk
