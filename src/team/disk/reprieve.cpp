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
constinit sem_t settled{};
constinit std::atomic<pid_t> owner = 0;  ///< The process that has the thread.
constinit std::atomic<bool> awaits_signal = false;
constinit std::atomic<bool> is_exiting = false;
constinit Duration exit_limit{};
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
  if (owner == ::getpid() && awaits_signal) {
    has_come = true;
    ::sem_post(&woken);
  } else if (give_back()) {
    // This is a forked child, which has no such thread.
    ::raise(SIGTERM);
  }
  errno = error;
}

/// The caller may be a handler that has interrupted the library, so it takes no lock itself.
/// It comes after the program's own destructors and exit handlers, which may still use the team.
[[gnu::destructor]] void put_off_exit() {
  if (owner != ::getpid()) return;
  is_exiting = true;
  ::sem_post(&woken);
  timespec until{};
  ::clock_gettime(CLOCK_REALTIME, &until);
  until.tv_sec += exit_limit / 1s + 1;
  while (::sem_timedwait(&settled, &until) != 0 && errno == EINTR) {
  }
}

}  // namespace

Outcome<> Reprieve::start(std::function<void(bool)> use, std::function<void()> before_exit,
                          Duration limit) {
  ::sem_init(&woken, 0, 0);
  ::sem_init(&settled, 0, 0);
  exit_limit = limit;
  const auto body = [use = std::move(use), before_exit = std::move(before_exit)] {
    while (::sem_wait(&woken) != 0) {
    }
    std::unique_lock lock(mutex);
    const bool is_handled = programs_action.sa_handler != SIG_DFL;
    lock.unlock();
    if (has_come) use(is_handled);
    lock.lock();
    give_back();
    awaits_signal = false;
    lock.unlock();
    if (has_come) ::kill(::getpid(), SIGTERM);
    while (owner != 0 && !is_exiting) ::sem_wait(&woken);
    if (is_exiting) before_exit();
    ::sem_post(&settled);
  };
  const std::lock_guard lock(mutex);
  return thread_.start("orrery-reprieve", body).map([] {
    owner = ::getpid();
    awaits_signal = true;
  });
}

void Reprieve::take_signal() {
  const std::lock_guard lock(mutex);
  struct sigaction action {};
  ::sigaction(SIGTERM, nullptr, &action);
  if (!awaits_signal || action.sa_handler == on_signal || action.sa_handler == SIG_IGN) return;
  programs_action = std::exchange(action, {});
  action.sa_handler = on_signal;
  action.sa_flags = SA_RESTART;
  ::sigaction(SIGTERM, &action, nullptr);
}

void Reprieve::stop() {
  if (!thread_.started()) return;
  owner = 0;
  ::sem_post(&woken);
  thread_.join();
}

}  // namespace orrery::team::disk
