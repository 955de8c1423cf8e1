#include "base/quiet_thread.hpp"

#include <dlfcn.h>

#include <algorithm>
#include <cfenv>
#include <csignal>
#include <utility>

#include "base/loaded_library.hpp"

namespace orrery {
namespace {

/// This counts what the C library has been told to keep for libraries yet to be loaded. No header
/// declares it. It is looked up at once, since a later look-up would wait for any `dlopen`.
const auto least_stack = reinterpret_cast<std::size_t (*)(const pthread_attr_t*)>(
    ::dlsym(RTLD_DEFAULT, "__pthread_get_minstack"));

/// The C library takes the program's thread-local variables out of every stack.
std::size_t thread_local_bytes(const pthread_attr_t& attributes) {
  std::size_t sum = 0;
  LoadedLibrary::for_each([&](const LoadedLibrary& library) {
    for (const auto& segment : library.segments()) {
      if (segment.p_type == PT_TLS) sum += segment.p_memsz + 2 * segment.p_align;
    }
  });
  return least_stack == nullptr ? sum : std::max(sum, least_stack(&attributes));
}

/// The library's fault guard needs SIGSEGV and SIGBUS, since the kernel kills a process that faults
/// while it blocks them.
sigset_t all_signals_but_faults() {
  sigset_t signals;
  ::sigfillset(&signals);
  ::sigdelset(&signals, SIGSEGV);
  ::sigdelset(&signals, SIGBUS);
  return signals;
}

}  // namespace

Outcome<> QuietThread::start(const char* name, std::function<void()> body,
                             std::size_t stack_bytes) {
  const int error = try_start(name, std::move(body), stack_bytes);
  if (error != 0) return system_failure("start a thread", error);
  return {};
}

void QuietThread::join() {
  if (thread_) ::pthread_join(*std::exchange(thread_, std::nullopt), nullptr);
}

void QuietThread::detach() {
  if (thread_) ::pthread_detach(*std::exchange(thread_, std::nullopt));
}

int QuietThread::try_start(const char* name, std::function<void()> body, std::size_t stack_bytes) {
  name_ = name;
  body_ = std::move(body);
  const sigset_t signals = all_signals_but_faults();
  pthread_attr_t attributes;
  ::pthread_attr_init(&attributes);
  ::pthread_attr_setsigmask_np(&attributes, &signals);
  ::pthread_attr_setstacksize(&attributes,
                              stack_bytes + round_up(thread_local_bytes(attributes), page_bytes));
  const auto enter = [](void* argument) -> void* {
    const auto& self = *static_cast<QuietThread*>(argument);
    ::pthread_setname_np(::pthread_self(), self.name_);
    std::fesetenv(FE_DFL_ENV);
    self.body_();
    return nullptr;
  };
  pthread_t thread{};
  const int error = ::pthread_create(&thread, &attributes, enter, this);
  ::pthread_attr_destroy(&attributes);
  if (error == 0) thread_ = thread;
  return error;
}

}  // namespace orrery
