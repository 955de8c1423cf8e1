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
