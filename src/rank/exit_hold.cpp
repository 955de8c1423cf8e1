#include "rank/exit_hold.hpp"

#include <pthread.h>

#include <atomic>
#include <cstdlib>

namespace orrery::rank {
namespace {

std::atomic<int> holds = 0;

void await_all() {
  for (int seen = holds; seen != 0; seen = holds) holds.wait(seen);
}

}  // namespace

ExitHold::ExitHold() {
  [[maybe_unused]] static const int forking = ::pthread_atfork(nullptr, nullptr, [] { holds = 0; });
  // Each time, so that this comes before the destructors of all static objects made so far.
  static_cast<void>(std::atexit(await_all));
  ++holds;
}

ExitHold::~ExitHold() {
  --holds;
  holds.notify_all();
}

}  // namespace orrery::rank
