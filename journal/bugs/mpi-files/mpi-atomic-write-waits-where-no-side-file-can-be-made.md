# An atomic write waits for a program's lock where no side file can be made

**How it showed.** Two machines opened a file in a folder that can't be written. Rank 0 kept a lock on it until both ranks had written in atomic mode, and rank 1's write never ended.

**Found by.** The developer, as what is left of [the same wait in any folder](mpi-atomic-write-waits-for-another-ranks-own-lock.md).

**Cause.** Under a program's lock only the side file keeps the members apart, and between machines that is in the file's folder.

**Fix.** A handle for writing then tries rank 0's working folder, and its home folder. One serves if every member finds the new file there under its random name, and sees a lock of rank 0's on it. The shared pointer then works too. [Where neither serves](mpi-atomic-write-waits-where-no-folder-can-be-written.md), a window's locks do.

**Cost.** A few more collectives in such an opening, and a hidden file in that folder, which stays if the last member is killed.

**Test.** The case of this name.
