# The fault guard

## The problem

A bad buffer must give `bad_buffer` and take no message, and nothing tells the library when memory is unmapped. So each post asked the kernel about each page with a futex call, and so did each placing of a payload.
A small message made three system calls, of 0.35 to 0.7 us each. By profile they cost the full step 7 to 9 ms.

## The options

| Option | |
|---|---|
| Remember good pages | It was once so, and crashed on a page that had been good. |
| A cheaper system call | There is none: an empty one takes 190 ns. |
| Check nothing, as MPI does | It breaks a documented promise. |
| `memcpy` between `sigsetjmp` and a handler that jumps back | It is portable. But the kernel resets the floating-point modes for a handler, and only a return restores them, so a bad buffer would change a Fortran program's rounding. And the sanitizers intercept `memcpy`, and report or crash on the address before any fault. Argued. |
| **Assembly routines, and a handler that moves the program counter** | Chosen. It is what a kernel does for `copy_from_user`, and arming it costs nothing. It takes 40 lines for each of x86-64 and AArch64. |

| In cache, on one core of a busy EPYC | Guarded | `memcpy` |
|---|---:|---:|
| 16 B | 4 ns | 4 ns |
| 256 B | 9 ns | 6 ns |
| 4 KB | 115 ns | 65 ns |
| The touch of a page for writing | 10 ns | |

A receive's touch is an atomic "or" with zero, so it changes nothing even while the agent fills an overlapping buffer.
Code that isn't ours, such as a checksum, can't lie in the guarded range. `guarded_read` jumps out of that, and is kept to the library's own threads.

## Living with other handlers

The handler is installed once, with the mask and flags of the one that it displaces, and calls that for every other signal. Without one it restores the default and lets the fault recur, so a core dump is as before.
Installing it again after the program has replaced it was rejected: the program's handler may pass signals back, and the two would call each other for ever.
Where the program has replaced it, [the kernel stands in](bugs/memory/bad-buffer-crashes-beside-a-handler-or-a-mask.md).

## What failed

**Under valgrind the first version crashed on a bad buffer.** Two routines began with their access. Valgrind translates a call and its target together, and reported the fault at the call's address, outside the guarded range. An instruction in front cures it.

**Under ThreadSanitizer a program's own crash lost its stack trace.** That tool wraps any handler given to `sigaction`, and then objects to its own report's `malloc`, as a call in a signal handler. The guard is installed through `__sigaction`, which it leaves alone.

The routines for AArch64 have run under qemu only.

## Learning of a new handler or mask

The guard is out of action in a thread that blocks SIGSEGV, or once the program has installed another handler, and Linux gives no notice of either. These are the one-way times of a local `send` of 16 B.

| Option | us | |
|---|---|---|
| Ask the kernel once in a tick, and for pages not used lately (39119017) | as the chosen one | A change and a bad buffer within one tick [crash the program](bugs/memory/bad-buffer-crashes-right-after-a-new-handler.md). |
| Ask at each use (deff5fe8) | 3.5, 4.5, 4.9 | It misses nothing. |
| Export `sigaction` and the like from the library | Argued | They are reached only if the library comes before the C library in the search order. That fails under MPI, in Python, and for a program whose own shared library links Orrery. |
| Put a jump into the C library's code | Argued | It would also see the C library's own calls, but changes code that other threads may be running, and only on x86-64. |
| A seccomp filter that traps the two system calls | Argued | It sees raw calls too. But it needs `no_new_privs`, can't be removed, and passes to every child. |
| **Rebind the C library's functions, and ask after each, or once in a tick** | 0.59, 0.66, 1.55 | Chosen. |

The figures are of three alternating runs on a busy host.

The library's constructor puts a wrapper's address into the C library's table of symbols, and into each table that the dynamic linker has filled already. The MPI components had that code, and it has moved to `base/rebinding`.
It runs under the loader's lock, so no library is half loaded. A wrapper of a handler counts after the call, since another thread could otherwise see the count and still find the old handler. A wrapper of a mask sets a flag of its thread.
The jumps are wrapped because a jump out of a handler leaves that handler's mask in force.

If the program's calls reach some other wrapper first, such as a sanitizer's, that one may have kept the C library's address. The library then asks at each use, which is slow and right.

**What is lost.** Asking at each use also saw [a raw system call](bugs/memory/bad-buffer-crashes-right-after-a-raw-system-call.md), and a call from within a handler. Those now wait for the tick. `syscall` itself is not wrapped: a frame around it breaks a raw `clone`, and inline assembly would pass it anyway.
