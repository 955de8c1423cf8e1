# An atomic write waits for a program's lock where no shared folder can be written

**How it showed.** Two machines opened a file in a folder that can't be written, nor could their working and home folders. Rank 0 kept a lock on it until both ranks had written in atomic mode, and rank 1's write never ended.

**Found by.** The developer, as what is left of [the same wait where only the file's folder can't be written](mpi-atomic-write-waits-where-no-side-file-can-be-made.md).

**Cause.** Under a program's lock only the side file keeps the members apart, and between machines that needs a folder which they share.

**Still open.** A lock on the whole file leaves no byte of it to lock, and no other place is known to be shared. Passing would turn the wait into torn reads. A lock by messages would need a server
at one member that answers while it computes, and that was not built. `flock` on the data or its folder was argued against: some shared file systems keep that to one machine, which would tear reads unnoticed.

**Test.** The case of this name, which is expected to fail.
