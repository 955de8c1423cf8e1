#include "rank/memory/signal_calls.hpp"

#include <ucontext.h>

#include <array>
#include <csetjmp>
#include <csignal>

#include "base/rebinding.hpp"

// The obsolete functions are wrapped too, since old programs call them.
#pragma GCC diagnostic ignored "-Wdeprecated-declarations"

namespace orrery::rank {

constinit std::atomic<std::uint64_t> handler_changes = 0;
constinit thread_local std::atomic<bool> mask_has_changed = false;
constinit std::atomic<bool> signal_calls_are_wrapped = false;

namespace {

/// A context may be resumed by another thread, so the variable's address must not be kept.
[[gnu::noinline]] void note_mask() {
  mask_has_changed.store(true, std::memory_order_relaxed);
}

/// The count grows afterwards, or another thread could see it and still find the old handler.
constexpr auto count_handler = [](auto original, int signal, auto... rest) {
  const auto result = original(signal, rest...);
  if (signal == SIGSEGV || signal == SIGBUS) ++handler_changes;
  return result;
};

constexpr auto count_action = [](auto original, int signal, auto* action, auto* former) {
  return action != nullptr ? count_handler(original, signal, action, former)
                           : original(signal, action, former);
};

constexpr auto note_around = [](auto original, auto... arguments) {
  note_mask();
  const int result = original(arguments...);
  note_mask();
  return result;
};

constexpr auto note_set = [](auto original, int how, auto* set, auto* former) {
  return set != nullptr ? note_around(original, how, set, former) : original(how, set, former);
};

/// A jump restores a saved mask, or leaves the mask of the handler that it jumps out of.
constexpr auto note_jump = [](auto original, auto place, int value) {
  note_mask();
  original(place, value);
};

/// A build declares only one of these two, by whether it is fortified.
extern "C" void fortified_jump(sigjmp_buf, int) asm("__longjmp_chk");
extern "C" void plain_jump(sigjmp_buf, int) asm("siglongjmp");

/// The loader's lock is held here, so no other library is half loaded.
[[gnu::constructor]] void wrap_signal_calls() {
  // Each stands for its other names too, such as `bsd_signal` and `longjmp`.
  const std::array exports{
      ORRERY_WRAPPER(sigaction, count_action),
      ORRERY_WRAPPER(signal, count_handler),
      ORRERY_WRAPPER(sysv_signal, count_handler),
      ORRERY_WRAPPER(sigset, count_handler),
      ORRERY_WRAPPER(sigignore, count_handler),
      ORRERY_WRAPPER(pthread_sigmask, note_set),
      ORRERY_WRAPPER(sigprocmask, note_set),
      ORRERY_WRAPPER(sighold, note_around),
      ORRERY_WRAPPER(sigblock, note_around),
      ORRERY_WRAPPER(sigsetmask, note_around),
      ORRERY_WRAPPER(setcontext, note_around),
      ORRERY_WRAPPER(swapcontext, note_around),
      Wrapper<plain_jump, note_jump>::of("siglongjmp"),
      Wrapper<fortified_jump, note_jump>::of("__longjmp_chk"),
  };
  signal_calls_are_wrapped = rebind_in_c_library(exports);
}

}  // namespace
}  // namespace orrery::rank
