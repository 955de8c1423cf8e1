# Two handles of a long name had one shared pointer

**How it showed.** With a name of about 240 characters, opening a file again still set back the pointer of its first handle. Every call succeeded, and the file had `Bb` for `AaBb`.

**Found by.** A tester of MPI's files.

**Cause.** The fix of [two handles with one pointer](mpi-two-files-share-one-pointer.md) made the side file's name longer, and ignored a renaming that failed for its length.

**Fix.** The new name is short: `pointer-HASH-NUMBER.lock`, in the same folder.
[Orrery's own component](mpi-threads-that-open-one-file-share-one-pointer.md) for the pointer has since replaced this.

**Cost.** None.

**Test.** `tests/cases/mpi-two-handles-of-a-long-name-share-one-pointer`.
