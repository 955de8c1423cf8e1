#include "rank/session/pin_notice.hpp"

#include <pthread.h>

#include <csignal>
#include <mutex>

#include "base/rebinding.hpp"
#include "base/spin_lock.hpp"

namespace orrery::rank {
namespace {

/// The child of a raw `clone` runs no handlers, and so must leave the list alone.
constinit std::atomic<pid_t> owner = 0;
constinit SpinLock lock;
constinit PinNotice* first = nullptr;
constinit bool has_pinned = false;

constexpr auto tell = [](auto original, auto... arguments) {
  PinNotice::tell_all();
  return original(arguments...);
};

constexpr auto tell_if_own = [](auto original, pid_t thread, auto... rest) {
  if (thread == 0 || ::tgkill(::getpid(), thread, 0) == 0) PinNotice::tell_all();
  return original(thread, rest...);
};

[[gnu::constructor]] void wrap_affinity_calls() {
  owner = ::getpid();
  // A child has neither the channels of the list, nor the thread that may hold its lock.
  ::pthread_atfork(nullptr, nullptr, [] {
    owner = ::getpid();
    lock.unlock();
    first = nullptr;
  });
  rebind_in_c_library(std::array{ORRERY_WRAPPER(sched_setaffinity, tell_if_own),
                                 ORRERY_WRAPPER(pthread_setaffinity_np, tell),
                                 ORRERY_WRAPPER(pthread_attr_setaffinity_np, tell)});
}

}  // namespace

PinNotice::PinNotice(ipc::Affinity& affinity) : affinity_(affinity) {
  const std::lock_guard held(lock);
  next_ = std::exchange(first, this);
  affinity_.is_pinned = has_pinned ? 1 : 0;
}

PinNotice::~PinNotice() {
  const std::lock_guard held(lock);
  PinNotice** link = &first;
  while (*link != nullptr && *link != this) link = &(*link)->next_;
  if (*link == this) *link = next_;
}

void PinNotice::tell_all() {
  if (owner != ::getpid()) return;
  const std::lock_guard held(lock);
  has_pinned = true;
  for (PinNotice* notice = first; notice != nullptr; notice = notice->next_)
    notice->affinity_.is_pinned = 1;
}

}  // namespace orrery::rank
