# Atomics on a shared word lose updates through agents with different users or /dev/shm

**How it showed.** Atomics on one word of a `MAP_SHARED` mapping lose updates if they come through two agents that belong to different users, or that see different `/dev/shm`. Each of them succeeds.

**Found by.** The author of a related fix, a model.

**Cause.** An atomic is a read and then a write, under a lock on a file of the user's in `/dev/shm`. These agents each have a file of their own.

**Fix.** The word's byte is also locked on an `eventfd` of the agent's own. Linux gives all of those one inode, so that lock holds among all users and containers of a host.

| Other options | Why not |
|---|---|
| A lock on the mapped file | `/proc/PID/map_files` takes a privilege, the file may have no name, and the application may lock it itself. |
| A lock on `/dev/zero`, or an abstract socket | Each container has its own. |
| The new lock alone | Any program can take it. With the user's file kept, a lock that is too long to be an agent's can be passed over. |

**Cost.** Two more system calls for an atomic on a shared mapping that is no `Allocation`. Another user who aims a lock at a word's very byte, or at its band, can hold up such atomics. Agents of two users can't keep each other out unless each can hold the other up.

**Test.** The case of this name.
