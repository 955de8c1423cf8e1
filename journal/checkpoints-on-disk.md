# Checkpoints on disk

A team's checkpoints ended with its job, and took six times the state. [The manual](../docs/recovery.md#checkpoints-on-disk) says what `--checkpoint-folder` does about that. This page says why it is done so.

## Figures

Two ranks with 1 GB each computed without pause on the only two cores that the job had, and saved to ext4 on a virtual disk. Others loaded the host and the disk, so the runs
alternated with two `dd bs=1M conv=fsync` of the same size, which took 0.9 to 2.1 s, with a median of 1.35 s. The cost is the time that a run of fixed steps lost to one save. The plan had no copies.

| Writer | From `save` to `on_disk()` | Cost of a save |
|---|---|---|
| Through the page cache, with `sync_file_range` (37141de6) | 1.6 to 2.3 s, median 2.05 | 0.95 to 2.2 s, median 1.2 |
| **`O_DIRECT` from a buffer of 8 MB** | 1.6 to 3.5 s, median 2.05 | 0.3 to 2.5 s, median 0.6 |
| The same with 32 MB, while the load doubled | 1.9 to 6.2 s | 0.8 s or more |

That is two thirds of the plain rate, and as much as `dd oflag=direct` got (1.8 to 2.2 s). A save every ten minutes costs 0.1%. The first save of a process also takes its pages, for 1 s more, and so has half of the plain rate.
Huge pages made that call slower here, at 2 to 3 s, and were dropped. With two copies in memory, a save cost 0.8 to 4.3 s (1.5 to 7.2 s with the first writer), against 1.5 to 5.0 s with no folder.
A rank with no copies peaked at 2.01 GB, after a resume and two saves. NFS and Lustre were not at hand, so all that is said of them is argued.

## Choices, all argued

- **A file for each shard.** One shared file takes fewer metadata operations, but needs offsets, and has one stripe and contended locks on Lustre. A checkpoint costs a create and an unlink for each rank, and about twenty calls at slot 0. Nobody polls.
- **A rename commits.** With a manifest, a missing manifest looks like a write that never ended.
- **The slots agree by collectives,** on a thread of their own. Riding on the protocol's tree would have tied confirmations to the disk. Files alone can't tell which step to write when saves outrun the disk. The price is that a revocation abandons a write, and the next generation starts it again.
- **With no copies, the protocol confirms empty shards** after the write. So counting deaths, repairs and replacing slow machines work unchanged. `copies = 0` leaves the plan's layout alone.
- **The library puts SIGTERM off,** not the launcher, since Slurm signals every process. A write that has begun is finished first, as the next may not fit into the grace.
- **Every process that has used the folder holds its lock.** With only slot 0's, a second job could slip in during a recovery and displace the first. The price is that one frozen process keeps a new job out, with an error that says what to do.
- **Safety doesn't rest on that lock.** Names are ordered by claim, generation and step, and nobody removes a greater name than its own.
- **A finished job leaves its checkpoints,** and the next resumes. A mark that refused it would break a requeued job, and a run that is extended.
- **The program's name is compared.** A renamed program gets an error and loses nothing, where another program's state would be a wrong answer.

## What was wrong at first

- A commit checked the claim before its rename, and only by job. A frozen leader of a plan with no copies could wake, and call a step safe that its successor had started before. Now a commit checks after the rename, and a claim lists after its mark, so one of the two sees the other.
- `finish` confirmed a last step whose write had failed.
- A damaged checkpoint kept its room, a purge of the claim's file ended all writing, and a stopped job sat out its whole grace.
- For a program that saves once more after its handler, `save` waited for the disk. That blocked ranks that save in turn, and missed a rank that had heard of the signal only from another. Now `exit` and dropping the generation wait, signal or not.
- The first cure for a purge let a machine without the shared file system make a folder of its own.
- Spares didn't put SIGTERM off, and their deaths revoked the generation that was writing.

`tests/team/power_cuts.py` models unsynced writes. Leaving out any one of a commit's three syncs fails its test.
