# Breaking the checkpoint folder and the replacement of slow machines

Somebody who had written neither [the folder](checkpoints-on-disk.md) nor [the replacement](replacing-slow-machines.md) listed their promises, read the code, and ran real jobs against both.
No job ever got a wrong state. The worst finds were two steps that `on_disk()` gave and a later job didn't resume from, and a deadlock of the two features together.

## The promises

- A later job of any size resumes. A step that `on_disk()` has given outlasts the job, and with `copies = 0` so does one that `confirmed()` has.
- A bad file, a full disk or a second job gives a clear error or an older checkpoint, and says which.
- SIGTERM and `finish()` wait for the last save, within the grace and the patience.
- A change repeats no step, keeps all promises of teams whoever dies in it, never follows from more work, and doesn't flap.
- Programs that were built for 39119017 keep working.

## How

One program checked every byte that it restored, and printed each start, each confirmed step and each step on disk. It could save in turn, where each rank passes a token on after its save, and could save once more after a handled SIGTERM.
`tests/team/faulty_disk.cpp` was preloaded to slow, hang or fail the disk.

The host was too busy for a real thief to give a change reliably, as the spare's core was taken too. So each machine had a launcher in a mount namespace of its own, with a mock `/proc/stat` that showed 70% of stolen time, and its trials were made to look calm.
That tests all from the agent's meter on, but not the trials. `wants_save()` first gave true 7 to 12 s after the theft began.

## What broke

| Find | Seen | Now |
|---|---|---|
| A leader froze just before its rename, and woke in the next generation. Its commit compared only the job of the claim. | `on_disk()` gave 800. The successor saved 700, and a later job resumed from that. | Fixed in 0f61b1ea. |
| With `copies = 0`, `finish()` succeeded after the last write had failed. | `confirmed()` gave 10, the disk had 5, and the status was 0. | Fixed there too. |
| With `copies = 0`, the pause for a change had no limit until the write was done, which needs all ranks. | Ranks that save in turn hung at the first change, under a real thief. | Fixed in 4ecddb89. |
| With copies, each rank had its own limit for that pause. | Nine ranks stood for 37 s under a patience of 10. | Fixed there too: only the first waits. |
| The empty file of the claim was removed, as by a purge of old files. | The job confirmed step 740, and wrote nothing after 15. | Fixed in 0f61b1ea. |
| That fix let a spare that lacked the mount create the folder on its own disk. | `on_disk()` gave 700, and a later job resumed from 60. | Fixed in 2859ca6d. |
| A damaged checkpoint was never removed while it was the newest. | A disk with room for two took no further one. | Fixed in 0f61b1ea. |
| A program handled SIGTERM, saved once more, and called `exit`. | It had saved 171, and resumed from 115. | Fixed in 2859ca6d. |
| The first fix of that made `save` wait, at ranks that had had the signal. | A rank that had heard only from the others left early in 2 runs of 12. Ranks that save in turn lost the save in all 12. | Fixed there too: 24 of 24. |
| With `copies = 0`, `finish()` ignored the patience on a hung disk. | It never returned. | Fixed in 0f61b1ea. |
| A rank was killed under `--on-failure stop`. | The others sat out the whole grace, wrote nothing and said nothing. | They end after 3 s, and a line names the step that has not reached the disk. |
| Launchers differed in `--checkpoint-folder`. | The job ended with "no quorum". | It ends with the reason. A spare that lacks the option fails only once it gets a slot. |
| A disk hung while the job resumed. | `next()` waited in silence. | It still waits, and says so. |
| galaxy was resumed with fewer steps or other stars. | It printed the checkpoint's answer, with the status 0. | It checks them. |
| The second fix for SIGTERM made every dropped generation wait for the disk. | A rank's own error reached the others after the grace of 15 s. | Fixed in 465f6808: after 2 s, and the final save still held in 24 of 24. |

Three of these came from fixes, so every fix was tried again.

## What held

| Trial | Jobs |
|---|---|
| Within 350 ms of a wanted change, with a slow disk and either plan: ranks, agents or machines killed or stopped, at the slow machine, its stand-in, both, machine 0 or all; SIGTERM to all; and a few with no fault | 36 before the fixes, and 32 after |
| The same with cuts of 1.5 or 8 s, also one way, and between just those two machines | 16 before |
| Chains of jobs in one folder, of 3 to 18 ranks, with random kills of ranks and agents. Each ended by SIGKILL, SIGTERM or `finish()`, and the next had to start from what it had reported. | 310 with 620 kills before, and 180 with 357 after |
| A flipped bit, a cut, zeros, swapped and foreign files, a renamed or emptied checkpoint, and a link, folder or pipe in a file's place | 120 before, and 120 after |
| Shards of 0 and 1 byte, around the 8 MiB of one write, and of 4.4 GB, which took 8.8 GB of memory with `copies = 0` | 19 before, each resumed on two sizes |
| Three jobs started at once in one folder, of which just one ran | 6 times |
| Changes with one copy, with empty shards, beside a hung disk, of four machines among 22, in C, and in a program built with the headers of 39119017 | 1 or 2 each |
| A fault that follows the work caused changes after 12, 27 and 91 s of 100. A rank with four times the work, or with all of the state, caused none on real cores. | 1 each |

Real power cuts, a network file system and slow links were not tried.

## The existing tests

No test or checker of `tests/team` or `tests/faults` was weakened for these features.
The planted bugs `SpeakerAcceptsForAll` and `NewcomerAccepts` moved from `--duels` to the new `--acceptors`, and must now be caught four times, not once. That takes 18 and 142 seeds. The old options still catch them, at the seeds 5252 and 3052, and 2,000 fresh seeds of the new mode pass on the real protocol.
