# Breaking answered reads, threads' posts, and the start on many hosts

A review of three new parts against [the contract](../docs/contract.md), by reading and with real jobs. The jobs had two or three cores of a host whose load was about 80.
No sanitizer was used, and the throwaway programs were not kept.

## What broke

| Part | Bug |
|---|---|
| Reads | [They crawled while their reader computed](bugs/progress/reads-crawl-while-the-reader-computes.md). |
| Hosts | [A suspension lost input](bugs/launch/suspension-loses-input-on-many-hosts.md). |
| Hosts | [A login's daemon hung the job](bugs/launch/daemon-of-a-login-hangs-the-job.md). |
| Hosts | [A rank's output could set the status](bugs/launch/rank-prints-the-jobs-status.md). |
| Hosts | [A job could run in the home folder](bugs/launch/job-runs-in-the-home-folder.md). |
| Packages | [`make` ran an ssh server for a while](bugs/launch/make-runs-an-ssh-server.md). |

The worst of four bursts of 256 reads between two machines, in ms, in three alternating runs:

| Each read | Before | After |
|---|---|---|
| 4 KB | 23, 17, 25 | 15, 15, 15 |
| 16 KB | 38, 89, 57 | 13, 17, 13 |
| 64 KB | 50, 44, 74 | 22, 24, 22 |

Handing the reads over whenever no thread of the application had looked for a tick was argued against. A program that tests a little more often would still crawl.

## What held

[Reads that the owner answers](reads-that-the-owner-answers.md), each within a machine and between two:

- Reads of 8 B to 64 KB straight after a write or an atomic, behind older reads of the same bytes, from one and three threads. None was stale.
- Those older reads cancelled and dropped. No late answer reached their buffers.
- 600 withdrawals by a second thread under a stream of reads, each followed by a store. No read succeeded with the later bytes.
- An unmapped page and a protected one in the region, also after the owner had put in its own handler for SIGSEGV, or blocked all signals. The read failed, and the owner lived.
- An owner that was killed, stopped, or left from another thread. The errors came after at most 8 ms, 3.5 s and 5 ms.
- A reader that left with reads under way and came back, 120 times, so that its serials began again. No answer went to the wrong read.
- MPI, on three ranks: 6,000 gets after a fence, a post, a flush, an unlock and the owner's own exclusive lock, with ranks that lag at random.

Threads in MPI, 3 and 36 of them on each of two ranks:

- Bursts of all kinds of sends and sizes, with wildcards and gaps, ended by each kind of wait and test. Among them were collectives, cancels, freed sends, matched probes and sends to itself. Order and bytes held.
- A receive that one thread waited for throughout, and another cancelled.
- A peer killed under six threads. All had returned within 20 ms.

[Many hosts](starting-on-many-hosts.md), with a real sshd:

- Names with a leading dash, quotes, `;`, `$(...)`, or a bad or huge range are refused. ssh itself refuses `root@-n1`.
- A secret from a file was on no command line, and in no file of `/dev/shm` or the login's folder.
- INT, TERM, HUP, KILL and USR1 at seven moments of the start gave the right status, and left no process.
- A crash, and the policies `continue` and `restart`, gave the right status.
- A reader that stalled and a Ctrl-Z, each for longer than a host waits out a silence, lost nothing.

## Not tried, or left

- srun, and reads or threads under cuts and lost packets. The fault plans have those.
- What a login prints on standard output is part of the job's output, as with any command through ssh. That was read, not run.
- In `--hosts n1,2` the 2 counts as slots, as in a host file.
