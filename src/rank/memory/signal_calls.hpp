// Learns of the calls with which a program can put the fault guard out of action.
//
// Linux gives no notice of a new handler or mask. So when this library is loaded, it wraps the
// functions of the C library that set either. A wrapper only takes note, and changes no call.
#pragma once

#include <atomic>
#include <cstdint>

namespace orrery::rank {

/// Grows after each call that may have set a handler for SIGSEGV or SIGBUS.
extern constinit std::atomic<std::uint64_t> handler_changes;

/// Set by each call that may have changed the thread's mask.
[[gnu::tls_model("initial-exec")]] extern constinit thread_local std::atomic<bool> mask_has_changed;

/// False where the wrappers would miss the program's calls, as behind a sanitizer's own.
extern constinit std::atomic<bool> signal_calls_are_wrapped;

}  // namespace orrery::rank
