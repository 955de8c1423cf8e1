// Linked into an agent, this makes some of its calls on the ranks' memory sleep, before or after.
#include <sys/uio.h>

#include <atomic>
#include <chrono>
#include <thread>

using Call = ssize_t(pid_t, const iovec*, unsigned long, const iovec*, unsigned long,
                     unsigned long);
extern "C" Call __real_process_vm_readv, __real_process_vm_writev;

namespace {

template <typename... Arguments>
ssize_t slowly(Call* call, Arguments... arguments) {
  constexpr std::chrono::milliseconds delay{12};
  static std::atomic<unsigned> count = 0;
  const unsigned place = ++count % 61;
  if (place == 0) std::this_thread::sleep_for(delay);
  const ssize_t result = call(arguments...);
  if (place == 30 && result >= 0) std::this_thread::sleep_for(delay);
  return result;
}

}  // namespace

extern "C" ssize_t __wrap_process_vm_readv(pid_t process, const iovec* here, unsigned long locals,
                                           const iovec* there, unsigned long remotes,
                                           unsigned long flags) {
  return slowly(__real_process_vm_readv, process, here, locals, there, remotes, flags);
}

extern "C" ssize_t __wrap_process_vm_writev(pid_t process, const iovec* here, unsigned long locals,
                                            const iovec* there, unsigned long remotes,
                                            unsigned long flags) {
  return slowly(__real_process_vm_writev, process, here, locals, there, remotes, flags);
}
