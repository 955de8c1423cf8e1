#include "rank/session/quiet_thread.hpp"

#include <link.h>

#include <utility>

#include "base/bytes.hpp"
#include "base/signal_sets.hpp"

namespace orrery::rank {
namespace {

/// The C library takes the program's thread-local variables out of every stack.
std::size_t thread_local_bytes() {
  const auto add = [](dl_phdr_info* module, std::size_t, void* sum) {
    for (const auto& segment : std::span{module->dlpi_phdr, module->dlpi_phnum}) {
      if (segment.p_type == PT_TLS)
        *static_cast<std::size_t*>(sum) += segment.p_memsz + 2 * segment.p_align;
    }
    return 0;
  };
  std::size_t sum = 0;
  ::dl_iterate_phdr(add, &sum);
  return sum;
}

}  // namespace

Outcome<> QuietThread::start(const char* name, std::function<void()> body,
                             std::size_t stack_bytes) {
  name_ = name;
  body_ = std::move(body);
  int error = create(stack_bytes + round_up(thread_local_bytes(), page_bytes));
  // The C library may have been told to keep more room than that for libraries yet to be loaded.
  if (error == EINVAL) error = create(0);
  if (error != 0) return system_failure("start a thread", error);
  return {};
}

void QuietThread::join() {
  if (thread_) ::pthread_join(*std::exchange(thread_, std::nullopt), nullptr);
}

void QuietThread::detach() {
  if (thread_) ::pthread_detach(*std::exchange(thread_, std::nullopt));
}

/// A `stack_bytes` of 0 is the default.
int QuietThread::create(std::size_t stack_bytes) {
  const sigset_t signals = all_signals_but_faults();
  pthread_attr_t attributes;
  ::pthread_attr_init(&attributes);
  ::pthread_attr_setsigmask_np(&attributes, &signals);
  if (stack_bytes != 0) ::pthread_attr_setstacksize(&attributes, stack_bytes);
  const auto enter = [](void* argument) -> void* {
    const auto& self = *static_cast<QuietThread*>(argument);
    ::pthread_setname_np(::pthread_self(), self.name_);
    self.body_();
    return nullptr;
  };
  pthread_t thread{};
  const int error = ::pthread_create(&thread, &attributes, enter, this);
  ::pthread_attr_destroy(&attributes);
  if (error == 0) thread_ = thread;
  return error;
}

}  // namespace orrery::rank
