# Atomics through two agents lost updates

**How it showed.** A process that ran without a launcher opened an endpoint and then joined, and so had two agents. It exposed one counter through both. All of 200,000 additions succeeded, and the counter was lower.
Ranks of two simulated machines that exposed one `MAP_SHARED` word lost updates too.

**Found by.** The independent test of transfers between machines, by a model.

**Cause.** An atomic was a read and then a write, and only a list within the agent kept others off the word.

**Why the checks missed it.** In the simulation and the fault tests each word belongs to one endpoint, and the executor's test had one executor for all its threads.

**Fix.** There are two kinds of memory.

| Memory | What keeps two agents apart |
|---|---|
| A process's private memory, and an `Allocation` | A lock on the word's address in `/proc/PID/mem`, of which each session has an opening of its own. |
| Any other shared mapping | Also a lock on one byte of an empty file of the user's in `/dev/shm`, chosen by a hash of the word's inode and offset. The file is made at the first such atomic. |

| Other options | Why not |
|---|---|
| One agent for each process | It does nothing for shared mappings. |
| A thread of the rank makes the atomic | It is right for all memory, but a stopped rank's regions must stay usable. |
| A robust mutex in the arena | It needs no system call, but the C library follows pointers in it, which the rank could overwrite. |
| A lock by the word's place in its page alone, as within an agent | A paused machine, or another job under Ctrl-Z, would hold up atomics that have nothing to do with it. |
| Locks on `/dev/zero`, which needs no file | Any user could take them all. They serve [where the file can't be made](atomic-on-a-shared-mapping-needs-dev-shm.md). |
| The processor's own atomics on an `Allocation` | This one was built, and [lost updates](atomics-lose-updates-if-one-agent-maps-the-arena.md). |

Agents of different users, or with different `/dev/shm`, still share no lock. Nor do two agents that know one file by two inodes.

**Cost.** Two more system calls for an atomic on ordinary memory, and four on a shared mapping. Two for each batch on an `Allocation`. An atomic waits while another agent is paused amid one on the same word.

**Test.** The case of this name, `CopyExecutor.TwoAgentsOfOneProcessLoseNoUpdate` and `CopyExecutor.TwoAgentsLoseNoUpdateOfAWordThatIsMappedTwice`.
