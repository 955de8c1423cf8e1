# An atomic write waited for a program's lock where no shared folder can be written

**How it showed.** Two machines opened a file in a folder that can't be written, nor could their working and home folders. Rank 0 kept a lock on it until both ranks had written in atomic mode, and rank 1's write never ended.

**Found by.** The developer, as what is left of [the same wait where only the file's folder can't be written](mpi-atomic-write-waits-where-no-side-file-can-be-made.md).

**Cause.** Under a program's lock only the side file keeps the members apart, and between machines that needs a folder which they share.

**Fix.** A lock on the whole file leaves no byte of it to lock, so the members need a lock by messages, whose holder answers while it computes. A window has that. Where there is no side file, `MPI_File_set_atomicity` makes an empty one.
An access shares the lock of its own part, and takes the file's locks as before. If a program's lock is in its way, it takes every member's part exclusively, and then goes around. Handles that only read need no window, and just go around.

One lock at rank 0 would be simpler, but all accesses would queue there, and none could go on after that rank's loss. `flock` on the data or its folder was argued against: some shared file systems keep that to one machine, which would tear reads unnoticed.

Four ranks on two machines wrote and read 256 KB for 2 s, and locked all of the file at random. None of 27,000 accesses was a torn read, against 6,774 of 170,000 outside atomic mode.

**Cost.** Such a handle takes a window, with its endpoint and thread, and an access that goes around takes a round trip to each member. Once a member is lost, no access goes around any more, since that one may be stopped in the middle of a write under its own lock. It fails once it has waited 2 s for a program's.
If it was lost while it went around, the others' accesses in atomic mode fail for good on that handle.

**Test.** The case of this name. It also reads in the middle of a write, under several kinds of lock.
