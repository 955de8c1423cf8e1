#include "rank/session/fork_guard.hpp"

#include <pthread.h>

namespace orrery::rank {

ForkGuard::ForkGuard() {
  [[maybe_unused]] static const int watching = ::pthread_atfork(nullptr, nullptr, [] { ++forks; });
}

}  // namespace orrery::rank
