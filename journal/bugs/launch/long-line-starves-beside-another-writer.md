# A long line starved beside another writer

**How it showed.** A job of two machines with lines of 5 KB never printed or ended while another program kept its output's pipe over half full. It also hung if its reader had made the pipe 1 MB, and read 655 KB only after the job's end.

**Found by.** The independent test of the fixes, by a model.

**Cause.** [An attempt to keep long lines whole](long-freeze-of-a-machine-tears-long-lines.md) waited for room outside the kernel, where a writer has no place in the pipe's queue. It also had to assume that the pipe's pages were only half full.

**Why the checks missed it.** In each, the job was its pipe's only writer, and the pipe had the usual size.

**Fix.** That attempt was undone. A limit on the wait was argued against: it would delay every line beside such a writer, and tear lines again behind a slower reader.

**Cost.** A long freeze can tear a long line again.

**Test.** The case of this name.
