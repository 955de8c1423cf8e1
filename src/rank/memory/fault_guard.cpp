#include "rank/memory/fault_guard.hpp"

#include <ucontext.h>

#include <algorithm>
#include <atomic>
#include <csetjmp>
#include <csignal>

// The guarded routines lie between `orrery_guarded_copy` and `orrery_guarded_failure`. They use no
// stack, so that the latter can return from any of them. The copy takes at least one byte.
// None begins with its access, since valgrind would report a fault there at the caller's address.
//
// On x86-64, `rep movsb` fills whole lines without first fetching them from the core that has read
// them last, which saves a third of a long copy into a ring. It is slower than the loop for a
// target that is not aligned, and on some processors for one that lies just past the source within
// its page.
extern "C" {
[[gnu::visibility("hidden")]] bool orrery_guarded_failure();

/// The C library's other name for `sigaction`, which ThreadSanitizer doesn't wrap. Called from
/// within a handler that it has wrapped, its own handler can't print the stack of a crash.
int unwrapped_sigaction(int, const struct sigaction*, struct sigaction*) asm("__sigaction");
}

asm(R"(
  .pushsection .text
  .macro orrery_routine name
  .globl \name
  .hidden \name
  .type \name, %function
  \name:
  .endm
  .p2align 6
  .cfi_startproc
)"
#if defined(__x86_64__)
    R"(
orrery_routine orrery_guarded_copy
  mov $1, %eax
  cmp $32, %rdx
  jb 2f
  cmp $4096, %rdx
  jb 4f
  test $63, %dil
  jnz 4f
  mov %edi, %ecx
  sub %esi, %ecx
  test $0xfc0, %ecx
  jz 4f
  mov %rdx, %rcx
  rep movsb
  ret
4:lea -32(%rsi,%rdx), %r8
  lea -32(%rdi,%rdx), %r9
1:movups (%rsi), %xmm0
  movups 16(%rsi), %xmm1
  movups %xmm0, (%rdi)
  movups %xmm1, 16(%rdi)
  add $32, %rsi
  add $32, %rdi
  cmp %r8, %rsi
  jb 1b
  movups (%r8), %xmm0
  movups 16(%r8), %xmm1
  movups %xmm0, (%r9)
  movups %xmm1, 16(%r9)
  ret
2:cmp $8, %rdx
  jb 3f
  mov -8(%rsi,%rdx), %rcx
  mov %rcx, -8(%rdi,%rdx)
  sub $8, %rdx
  jnz 2b
  ret
3:movzbl -1(%rsi,%rdx), %ecx
  mov %cl, -1(%rdi,%rdx)
  dec %rdx
  jnz 3b
  ret
orrery_routine orrery_guarded_load
  mov $1, %eax
  movzbl (%rdi), %ecx
  ret
orrery_routine orrery_guarded_store
  mov $1, %eax
  lock orb $0, (%rdi)
  ret
orrery_routine orrery_guarded_failure
  xor %eax, %eax
  ret
)"
#elif defined(__aarch64__)
    R"(
orrery_routine orrery_guarded_copy
  cmp x2, 32
  b.lo 2f
  sub x2, x2, 32
  add x3, x1, x2
  add x4, x0, x2
1:ldp q0, q1, [x1], 32
  stp q0, q1, [x0], 32
  cmp x1, x3
  b.lo 1b
  ldp q0, q1, [x3]
  stp q0, q1, [x4]
  b 4f
2:cmp x2, 8
  b.lo 3f
  subs x2, x2, 8
  ldr x3, [x1, x2]
  str x3, [x0, x2]
  b.ne 2b
  b 4f
3:subs x2, x2, 1
  ldrb w3, [x1, x2]
  strb w3, [x0, x2]
  b.ne 3b
4:mov w0, 1
  ret
orrery_routine orrery_guarded_load
  mov x1, x0
  ldrb w1, [x1]
  mov w0, 1
  ret
orrery_routine orrery_guarded_store
1:mov x3, x0
  ldxrb w1, [x3]
  stxrb w2, w1, [x3]
  cbnz w2, 1b
  mov w0, 1
  ret
orrery_routine orrery_guarded_failure
  mov w0, 0
  ret
)"
#else
#error "The guarded routines are written for x86-64 and AArch64 only."
#endif
    R"(
  .cfi_endproc
  .purgem orrery_routine
  .popsection
)");

namespace orrery::rank {
namespace {

/// What the process did about one of the two signals before the guard came.
struct Displaced {
  struct sigaction action {};
  std::atomic<bool> used = false;  ///< For a handler that has asked to be called only once.
};
Displaced displaced_for_segv;
Displaced displaced_for_bus;

/// A `guarded_read` that is under way.
struct Reading {
  ByteView bytes;
  sigjmp_buf escape;
};
/// With any other model, the handler's first look at this could allocate memory.
[[gnu::tls_model("initial-exec")]] thread_local Reading* reading = nullptr;

Displaced& displaced_for(int signal) {
  return signal == SIGSEGV ? displaced_for_segv : displaced_for_bus;
}

bool is_handler(const struct sigaction& action) {
  return action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN;
}

auto& program_counter(void* context) {
#if defined(__x86_64__)
  return static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_RIP];
#else
  return static_cast<ucontext_t*>(context)->uc_mcontext.pc;
#endif
}

/// Whether the interrupted instruction caused the signal, and so would cause it again.
bool is_fault(const siginfo_t& info) {
  return info.si_code > 0 && !(info.si_signo == SIGBUS && info.si_code == BUS_MCEERR_AO);
}

/// Vector code may load from the aligned address before the first byte.
bool is_near(ByteView bytes, const void* address) {
  const auto start = reinterpret_cast<std::uintptr_t>(bytes.data());
  const std::size_t lead = start % cache_line_bytes;
  return reinterpret_cast<std::uintptr_t>(address) - (start - lead) < lead + bytes.size();
}

/// Does what the kernel would have done without the guard.
void pass_on(int signal, siginfo_t* info, void* context) {
  Displaced& displaced = displaced_for(signal);
  const struct sigaction& action = displaced.action;
  const bool once = (action.sa_flags & SA_RESETHAND) != 0;
  if (is_handler(action) && !(once && displaced.used.exchange(true))) {
    return (action.sa_flags & SA_SIGINFO) != 0 ? action.sa_sigaction(signal, info, context)
                                               : action.sa_handler(signal);
  }
  if (action.sa_handler == SIG_IGN && !is_fault(*info)) return;
  std::signal(signal, SIG_DFL);
  // A fault is left to recur, so that a core dump shows its instruction and address.
  if (!is_fault(*info)) std::raise(signal);
}

/// For the guarded routines it returns to the kernel instead of jumping, which restores the
/// thread's signal mask, alternate stack and floating-point modes.
void on_signal(int signal, siginfo_t* info, void* context) {
  auto& counter = program_counter(context);
  using Counter = std::remove_reference_t<decltype(counter)>;
  const auto first = reinterpret_cast<Counter>(&orrery_guarded_copy);
  const auto failure = reinterpret_cast<Counter>(&orrery_guarded_failure);
  if (is_fault(*info) && counter >= first && counter < failure) {
    counter = failure;
  } else if (is_fault(*info) && reading != nullptr && is_near(reading->bytes, info->si_addr)) {
    ::pthread_sigmask(SIG_SETMASK, &static_cast<ucontext_t*>(context)->uc_sigmask, nullptr);
    ::siglongjmp(reading->escape, 1);
  } else {
    pass_on(signal, info, context);
  }
}

/// The guard takes over the mask and flags of a handler, which then runs as it has asked to.
void take_over(int signal) {
  struct sigaction& displaced = displaced_for(signal).action;
  ::unwrapped_sigaction(signal, nullptr, &displaced);
  struct sigaction own {};
  own.sa_flags = SA_ONSTACK | SA_RESTART;
  if (is_handler(displaced)) {
    own.sa_mask = displaced.sa_mask;
    own.sa_flags = displaced.sa_flags & (SA_ONSTACK | SA_RESTART | SA_NODEFER);
  }
  own.sa_flags |= SA_SIGINFO;
  own.sa_sigaction = on_signal;
  ::unwrapped_sigaction(signal, &own, nullptr);
}

}  // namespace

/// A second installation could displace a handler that passes signals back to the guard.
void install_fault_guard() {
  [[maybe_unused]] static const bool installed = [] {
    take_over(SIGSEGV);
    take_over(SIGBUS);
    return true;
  }();
}

bool is_guard_in_action() {
  sigset_t blocked;
  ::pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
  return std::ranges::all_of(std::array{SIGSEGV, SIGBUS}, [&](int signal) {
    struct sigaction action {};
    ::unwrapped_sigaction(signal, nullptr, &action);
    // A program that saves and restores the handler with `signal` drops the flag.
    return ::sigismember(&blocked, signal) == 0 && action.sa_sigaction == on_signal &&
           (action.sa_flags & SA_SIGINFO) != 0;
  });
}

bool guarded_read(ByteView bytes, const std::function<void()>& read) {
  guard_watch.note_buffer();
  if (!guard_watch.allows(bytes, Use::read)) return false;
  Reading own{bytes};
  if (sigsetjmp(own.escape, 0) != 0) {
    reading = nullptr;
    return false;
  }
  reading = &own;
  read();
  reading = nullptr;
  return true;
}

}  // namespace orrery::rank
