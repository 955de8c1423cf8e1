#include "launch/signals.hpp"

#include <poll.h>
#include <sys/signalfd.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace orrery::launch {
namespace {

constexpr std::array ending_signals{SIGHUP, SIGINT, SIGQUIT, SIGTERM};

/// Leaves SIGHUP out under nohup.
sigset_t ending_set() {
  sigset_t set;
  ::sigemptyset(&set);
  for (const int number : ending_signals) ::sigaddset(&set, number);
  struct sigaction hangup {};
  ::sigaction(SIGHUP, nullptr, &hangup);
  if (hangup.sa_handler == SIG_IGN) ::sigdelset(&set, SIGHUP);
  return set;
}

}  // namespace

sigset_t handled_signals() {
  sigset_t set = ending_set();
  for (const int number : {SIGUSR1, SIGUSR2, SIGTSTP, SIGCONT, SIGCHLD}) ::sigaddset(&set, number);
  ::sigaddset(&set, no_more_grace());
  return set;
}

bool ends_job(int number) {
  return std::ranges::count(ending_signals, number) != 0;
}

std::string describe_signal(int number) {
  const char* name = ::sigabbrev_np(number);
  if (name == nullptr) return fmt::format("signal {}", number);
  return fmt::format("SIG{} ({})", name, ::sigdescr_np(number));
}

SignalWatcher::SignalWatcher(EventLoop& loop, std::function<void(int)> on_signal) : loop_(loop) {
  const sigset_t set = handled_signals();
  signals_ = Descriptor(::signalfd(-1, &set, SFD_CLOEXEC | SFD_NONBLOCK));
  loop.watch(signals_, [this, on_signal = std::move(on_signal)] {
    signalfd_siginfo taken{};
    while (::read(signals_.get(), &taken, sizeof(taken)) > 0) {
      on_signal(static_cast<int>(taken.ssi_signo));
    }
  });
}

GuardSignals::GuardSignals() {
  const sigset_t set = handled_signals();
  pending_ = Descriptor(::signalfd(-1, &set, SFD_CLOEXEC));
  ::signal(SIGTSTP, SIG_DFL);
}

int GuardSignals::await() const {
  constexpr int milliseconds_without_descriptor = 10;
  pollfd watched{pending_.get(), POLLIN};
  ::poll(&watched, 1, pending_ ? -1 : milliseconds_without_descriptor);
  sigset_t set = handled_signals();
  ::sigdelset(&set, SIGTSTP);
  const timespec at_once{};
  if (const int number = ::sigtimedwait(&set, nullptr, &at_once); number > 0) return number;
  ::sigpending(&set);
  return ::sigismember(&set, SIGTSTP) == 1 ? SIGTSTP : -1;
}

void GuardSignals::suspend() {
  sigset_t set;
  ::sigemptyset(&set);
  ::sigaddset(&set, SIGTSTP);
  ::pthread_sigmask(SIG_UNBLOCK, &set, nullptr);
  ::pthread_sigmask(SIG_BLOCK, &set, nullptr);
}

Interruptible::Interruptible() {
  const sigset_t set = ending_set();
  // A shell starts its background jobs with these two ignored.
  for (const int number : {SIGINT, SIGQUIT}) ::signal(number, SIG_DFL);
  ::pthread_sigmask(SIG_UNBLOCK, &set, &previous_);
}

Interruptible::~Interruptible() {
  ::pthread_sigmask(SIG_SETMASK, &previous_, nullptr);
}

}  // namespace orrery::launch
