# Open MPI 5

**The problem.** The components fitted only Open MPI 4.1.4, and current distributions ship 5.0. On Debian 13 Orrery did not even configure.

## How to build and test it

| Option | Outcome |
|---|---|
| Unpack Debian 13's Open MPI beside Debian 12's, and build both sets of components | Not tried. Its libraries need their own loader, so every test program would be patched, and no user builds that way. |
| **Build against the one Open MPI of the system, and test in a Debian 13 under `build/`** | Chosen. It also tries g++ 14 and PMIx 5. Installing it took two minutes on a busy host. |

Debian 13 leaves out three headers for POSIX threads. Fetching them from the source package would make every build need the network, so `posix_threads.h` defines the few names that the others use.
Two headers open a block of C and never close it, one opens none, and one has a conversion that C++ refuses. After that, the 11,000 lines had only twenty compile errors.

## What the tests found

The first run failed at least 15 of the 212 tests of MPI and the launcher. With those mended, 7 of 108 cases failed, and a dozen more could not finish. These were the causes.

| Symptom | Cause in Open MPI 5.0.7 | Cure |
|---|---|---|
| **A send of shorts with a stride of 13 bytes had wrong data.** | Probably its quick copy of short blocks, which steps by whole elements. | On commit, such blocks are described as bytes. |
| **`MPI_REAL16` in a derived type lost bits,** as in `MPI_Reduce_scatter_block`. | The same copy goes through `long double`. | The same. |
| After a loss, making a communicator of survivors sometimes hung. | A making that fails amid its search for a number keeps the process's turn, in a static variable. | A search that fails at its very start does free the turn, so one is started after each failure. |
| Fatal errors were never printed. | It sends them to the PMIx server. | The launcher prints them. |
| Under `--on-failure continue`, survivors aborted. | `ob1` treats a closed socket as fatal. | Its handler is replaced under such a policy. |
| Atomic mode crashed, and then hung. | It calls a new function of the table, and takes a lock of its own within Orrery's. | Orrery fills that entry, and hides the mode during the access. |
| A failed nonblocking collective aborted the job. | The error handler now comes from the request's communicator, which Orrery had left null. | It is set. |
| A failed `MPI_Sendrecv` crashed. | It now cancels its receive, and so did Orrery. | The repair is for version 4 only. |

`MPI_Finalize` now calls PMIx directly, and ignores a component's error. Both are wrapped through the global offset table.

## Left open

Communicators from sessions are refused, with Open MPI's own message. They need groups in the launcher's PMIx server, and identifiers of 128 bits in the messaging component.
MPICH's test suite and the real programs have not been run on version 5, and nothing has been timed there.
