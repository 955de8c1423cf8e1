# Reaching a rank's memory

**This was decided by argument.** The helper thread was never built, and the two ways in were not timed against each other for it.

## Where `process_vm_readv` is denied

The agent moves ordinary heap and stack memory with `process_vm_readv` and `process_vm_writev`. Many containers forbid those calls,
and Orrery must work there, still without the application's help.

- **Allow only the allocator's memory.** MPI programs don't use our allocator.
- **A helper thread in the rank, which copies through shared memory.** This was the first plan. But the agent would then wait for
  a rank. If that is stopped, or its core is busy with the compute, either the control thread blocks, and every other rank with it, or each access in the
  core becomes asynchronous, with a state and an abort path of its own. The copies would also be taken from the compute's core.
- **Chosen: the rank opens `/proc/self/mem`, and passes the descriptor when it attaches.** The kernel checks permission at the
  open, and a process may open its own. The agent then uses `pread` and `pwrite`, which no ordinary filter forbids.

So every access is one call, though that [may take long](bugs/memory/slow-page-of-one-rank-kills-the-agent.md), and `RankMemory` hides which call. The agent tries the fast way
on one byte at attachment, and keeps the descriptor only if that fails. `ORRERY_CROSS_MEMORY=off` forces the fallback.

The price: the kernel copies a page at a time through a buffer of its own, and small payloads can't share a call. It can also write through a
page's protection, as a debugger does, so a receive into read-only private memory may succeed where it should give `bad_buffer`. With neither
way open, attaching fails and says so.

## A process id that has been reused

`process_vm_writev` names its target by number. If the rank dies and another process gets that number, the agent would write into a stranger.

- **Check a process handle before each copy.** It doubles the system calls, and leaves the race: the agent can be paused between the check and the copy,
  for any length of time.
- **Keep the dead rank unreaped.** Only its parent can, and that may be mpirun or Slurm.
- **Always use the descriptor,** which is bound to the address space. That makes everyone pay the fallback's price.
- **Chosen: a guard page.** The rank maps one page at a random address, which children don't inherit. Each copy touches one byte of it first,
  in the same call. The kernel looks the process up once for the call, and stops at the first piece that fails. In any other process that page is
  missing, so nothing is touched.

It costs one more page lookup for each call. It is a matter of odds and not a proof: a stranger that the agent may write to would need both the
number and a mapping at that very address.
