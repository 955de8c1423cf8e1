# A dead member's lock kept a file from deletion

**How it showed.** [Another case](mpi-delete-on-close-leaves-its-file-after-a-loss.md) failed once on a busy host: with locks as on NFS, the last survivor closed the file and didn't delete it. It held in the next 16 runs.

**Found by.** A run of the existing cases, by a model.

**Likely cause.** The last member knows itself by the absence of the others' locks on the side file. A death can be known before the system has released that rank's locks. A child that keeps the descriptor shows the same in every run.

**Fix.** Each member locks a byte of its own, and those of ranks that are known to have died don't count. A member whose closing barrier fails looks once more, since it may only then have heard of the death.

**Cost.** One more opening of the side file after a loss.

**Test.** The case of this name.
