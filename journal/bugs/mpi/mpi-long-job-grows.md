# Windows and communicators don't grow a long job

**How it showed.** It has not. The case measures for MPI what [another](../limits/long-job-grows.md) does for the library.

**Found by.** The work on long jobs, by a model.

**Test.** The case of this name. It also holds without that work.
