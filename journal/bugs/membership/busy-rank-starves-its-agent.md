# A rank that computes in thousands of threads starves its agent

**How it showed.** [`busy-rank-is-declared-stopped`](busy-rank-is-declared-stopped.md) failed in one run of two on a crowded host, with "its machine cannot be reached". The bug that it was written for gives `peer_stopped`.

**Cause.** That case pinned the rank and left the agents' cores to the kernel. With no core idle, an agent can be placed behind the rank's 2,500 threads, and its heartbeats stop for longer than a lease.
The failed run was not traced. With the whole job on one core, the same error came in two runs of two, after 5.1 and 5.2 s.

The kernel's counts showed that an idle agent uses 2 ms of each second. Beside the threads it ran for about 0.6 ms at a time, with over a second between.

**Fix.** When a tick is 100 ms late and the host has 400 runnable threads, the agent gives each of its ranks that has 200 threads the niceness 19 (`StarvationGuard`). A thread then weighs a 68th as much.
One call does that for the rank's process group, since a call for each thread would itself take a starved agent seconds.

Raising the agent's own priority needs a privilege. A session of its own helps only where the kernel groups by session, and would undo the niceness by which ranks give way to it. Neither was tried.

**Cost.** Such a rank keeps the lowest priority, also against other programs. `ORRERY_GIVE_WAY=off` prevents it. Nothing is gained in a job that runs at that priority already,
or for a rank whose process group is not its own under another launcher.

**Test.** The case of this name. For a while the older case kept the agents off the rank's core, and it no longer does.
