# Separate openings tear reads under a lock on the whole file

**How it showed.** Four ranks each opened one file on `MPI_COMM_SELF`, in atomic mode, and at times locked all of it with `fcntl`. Each rank had 68 to 287 torn reads in 0.8 s, on both paths.
There were none with one opening, with locks that have a length, or with Open MPI set to lock files as on NFS.

**Found by.** A review of [the fix that passes a program's locks](mpi-atomic-write-waits-for-another-ranks-own-lock.md), which brought it, and names it as a cost.

**Cause.** Such a lock covers the turns, which keep separate handles apart. Only the members of one opening have a side file in common.

**A limit, and no wrong answer.** MPI promises nothing between separate openings, and `mpirun` tears these reads too, so no further fix is planned. A second lock that all openings share was built in two ways, and neither was kept. It is in an empty file that is named after the data's device and inode.
Each access takes it last, on the same range. Every access has to, as the program's lock may come or go at any time. Both ways pass the case.

In the load, four ranks on one host opened the file separately, wrote and read 64 KB, and locked and unlocked all of it at random, for 2 or 3 s. The cores were crowded, so the rates are rough.

| | Without | In the machine's folder of the job | In `/dev/shm`, for each user |
|---|---|---|---|
| Who removes it | | The job, at its end | Each access that can then lock all of it |
| Torn reads, one machine | 41 | 0 | 0 |
| Torn reads, two and four simulated machines | 29, 108 | 8, 79 | 0, 0 |
| Torn reads, two jobs | 304 | 11 | 0 |
| Writes that waited for a stopped rank which uses other bytes | 0 of 300 | 0 of 100 | 23 of 300 |
| Accesses of 8 bytes in a second, by one rank, median of six runs | 27,000 | 14,000 | 9,000 |

- The first still tears between machines and between jobs. It also piles up files: 2,000 after a rank had opened, written and closed 2,000.
- The second ended the tearing, but broke two promises for programs that are right by MPI and take no lock. A rank that is stopped while it removes the file holds up every access, though
  [mpi.md](../../../docs/mpi.md#after-a-loss) lets only those wait that need its lock. And one of five jobs that were ended by a signal left its file, though [no file is left](../../../docs/running.md).
- Neither can keep apart two users, or two hosts on a shared file system where Open MPI takes no locks.

These ways were thought through, and not built.
- Removing that file when its last handle is closed would make the wait rare, but then every killed job would leave it. In the data's folder it would reach other hosts, with the same flaws.
- Waiting for the program's lock brings back the hang of a program that is right. One that relies on atomicity between openings is not right by MPI, and is torn under `mpirun` too.
- With `flock` as the second lock, an access would wait for a program's `flock`, which is the same hang.

**Test.** The case of this name, which is expected to fail.
