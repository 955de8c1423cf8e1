# Breaking rerun, abort and the error deadline

Somebody who wrote none of `--on-failure rerun`, `orrery::abort` and `--error-deadline` tried about 75 scenarios, most of them once, on four cores of a busy host.
They had up to five machines, simulated or in network namespaces. The programs were a shell script that logs ten beats a second with its attempt's number, a loop of `MPI_Allreduce`, and a team's loop of barriers.
The beats show whether two attempts ever ran at once.

## Found and fixed

| What was done | What was seen |
|---|---|
| A lost machine comes back after the next attempt has finished | [Every launcher gave 143](bugs/launch/rerun-that-has-finished-fails-for-a-late-machine.md). |
| SIGTERM at one launcher | [The others stayed for three deadlines](bugs/launch/rerun-waits-for-the-launcher-that-had-a-signal.md). |
| A cut, and SIGSTOP to that machine's steward alone | [Two attempts ran at once](bugs/launch/stopped-steward-lets-two-attempts-run.md). |
| One real machine without `--on-failure rerun` | Its program ran as a rank of the stewards' job. The meeting now refuses that. |
| `-- app < input` | Attempt 2 read nothing, and the job gave 0. A file is now read anew. |
| `-- yes \| head -1` | The program ran again and again for its SIGPIPE. It now runs once. |

## Found and left

None of these has a case yet.

- **A signal was lost.** Under a deadline of 15, a spare was cut off for 5.7 s, which is harmless, and its launcher got SIGTERM early in the cut. That one gave 143, and the job went on.
- **A finished job lingers after a loss.** The manual's 15 s after a machine's death are three deadlines. Under a deadline of 15, the launchers of `rerun` and `recover` were still there 12 s after the work had ended. By the code that is up to two hours under 3,600.
- Under a deadline of 3,600, a killed steward or machine is followed by no attempt until its lease has ended. That is as designed, but no line says what the job waits for.
- After Ctrl-C at one real machine, the others say "another machine has failed with status 130".
- `--reruns` is accepted without `--on-failure rerun`, though `--rerun-command` is not.
- **Unexplained:** once, the ranks of `rerun-waits-for-the-launcher-that-had-a-signal` had not started after 25 s, and its output was not kept. Two minutes later the host's load was 1,300, which may be all there is to it.
  Then 96 such starts each took under 8 s, and the case held 24 times. A launcher, steward or agent that was 6 s late, on any of the three machines, hung nothing.

## What held

| Tried | Seen |
|---|---|
| Machine 0 cut off, both ways and one way; two halves; a cut between two of three; ranks that ignore SIGTERM | One side went on. After a full or one-way cut, the lost ranks had ended by 6.8 s, and the next attempt began after 8.1 s or later. |
| A machine frozen for 10 s and cut off | Its ranks ran for 0.3 s after it woke. |
| SIGKILL to a rank, a steward, its agent, an attempt's coordinator, launcher 0, all of machine 0; SIGSTOP to a steward or a coordinator; `--rejoin` and a second loss | The job finished with 0, no attempts overlapped, and no process was left. |
| No spare | 1 after `--meet-timeout`, or a rerun if the cut healed. |
| Ctrl-Z, and SIGSTOP to all for 12 s, with MPI | Attempt 1 went on. |
| INT at twelve moments of the first second; INT twice; INT or TERM at each launcher, at all processes, under Ctrl-Z and between attempts | 130 or 143, and no rerun. Ranks that took 12 s to save got their grace of 20 s. |
| Deadlines of 1 and 15, with a cut | A team recovered after 1.2 and 11 s, and a rerun began after 3.4 and 18.5 s, each counted from 0.5 s before the cut. MPI rode out a cut and a stopped rank of 5.5 s under 15. |
| Deadlines of 1, 15 and 3,600, with a killed rank | The next attempt or generation began within a second. |
| `orrery::abort` with 7, 0 and 256, from four threads at once or before joining, under all five policies; on real machines, alone, and under mpirun | The status was 7, or 1 for the other two, and unflushed output arrived. |
| Deadlines of 0, 3601, 1.5, 5s and -1, or unequal ones; a bad `--rerun-command` | A clear error, and the status 2. |

Not tried: `--hosts` with `rerun`, checkpoints on disk, the choice of the quickest machines, `orrery_abort` from C, and MPICH.
