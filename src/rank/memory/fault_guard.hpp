// Access to an application's buffer that fails instead of crashing.
//
// It works as a kernel's exception table does. The accesses are a few assembly routines, and a
// handler for SIGSEGV and SIGBUS makes a routine that has faulted return false. Every other signal
// goes to the handler that was there before. Where that can't work, GuardWatch stands in.
// journal/the-fault-guard.md has the alternatives.
#pragma once

#include <functional>

#include "base/bytes.hpp"
#include "rank/memory/guard_watch.hpp"

extern "C" {
[[gnu::visibility("hidden")]] bool orrery_guarded_copy(void* to, const void* from, std::size_t n);
[[gnu::visibility("hidden")]] bool orrery_guarded_load(std::uintptr_t address);
[[gnu::visibility("hidden")]] bool orrery_guarded_store(std::uintptr_t address);
}

namespace orrery::rank {

using ipc::Use;

/// Installs the handler, once for each process. The functions below need it.
void install_fault_guard();
/// Whether a fault of the calling thread would reach that handler first. It makes system calls.
bool is_guard_in_action();

/// Returns false if either side faults, and some bytes may have been copied by then.
[[nodiscard]] inline bool guarded_copy(std::byte* target, ByteView source) {
  if (!guard_watch.allows(source, Use::read) ||
      !guard_watch.allows({target, source.size()}, Use::write))
    return false;
  return source.empty() || orrery_guarded_copy(target, source.data(), source.size());
}

/// Whether every page allows that use. It faults the pages in, but changes no byte, even one that
/// another thread is writing.
[[nodiscard]] inline bool guarded_touch(ByteView bytes, Use use) {
  if (!guard_watch.allows(bytes, use)) return false;
  // It stays within the buffer, since valgrind objects to any other byte.
  const auto start = reinterpret_cast<std::uintptr_t>(bytes.data());
  for (auto next = start; next - start < bytes.size(); next = round_up(next + 1, page_bytes)) {
    if (!(use == Use::write ? orrery_guarded_store(next) : orrery_guarded_load(next))) return false;
  }
  return true;
}

/// Calls `read`, and jumps out of it with false if it faults in `bytes`. So it must hold no lock or
/// resource. A fault resets the floating-point modes, so this is for the library's own threads.
[[nodiscard]] bool guarded_read(ByteView bytes, const std::function<void()>& read);

}  // namespace orrery::rank
