# Serving PMI on the PMIx port

**The problem.** [MPICH's ranks ran alone](bugs/mpi/mpich-ranks-run-alone.md). The launcher can't see which library a script, an interpreter or a static program will use, so the cure
must be there for every such program. Those that aren't MPI must not get slower or open more ports.

| Option | Outcome |
|---|---|
| Refuse a program that links MPICH | Argued only. It misses scripts, `dlopen` and static libraries. |
| Make MPICH fail everywhere, by a bad `PMI_PORT` | Tried with 3.2, 4.0 and 5.0, and it works. It is kept for jobs without a server. Running the job is better. |
| `PMI_FD`, a socket pair for each rank, as MPICH's own launcher does | Argued only. Python's `subprocess` closes the descriptor, and MPICH then writes to whatever has that number. Every rank of every job would hold one more descriptor. |
| A port of its own | Argued only. Each script would gain a second port, which needs a second guard against other users. |
| **The PMIx server's port** | Chosen. The launcher already sees each connection before libpmix does, to check its user. PMI-1 starts with `cmd=`, and PMIx with a binary header, so four bytes tell them apart. |

A barrier of PMI is a fence of the hub, as PMIx's is. Each part names its protocol, so that ranks of two libraries stop the job and don't parse each other's data.

**Seen to run as one job,** on two machines of two ranks, directly, behind `sh -c` and behind Python's `subprocess`: MPICH 3.2.1, 4.0.2 (shared and static) and 5.0.2, and Open MPI 3.1.4, 4.1.4 (two builds) and 5.0.11.
So did a Fortran program on MPICH 4, mpi4py on MPICH 5, MPICH 4 and Open MPI 4 under valgrind, and MPICH's `mpiexec` both inside and around `orrery run`. conda-forge's Intel MPI did on a host with a network interface. With loopback alone it fails, as it can't resolve 127.0.0.1.

**Wrong guesses.** Setting both protocols' variables looked harmless, but [MPICH 5 refuses that](bugs/mpi/mpich-5-refuses-a-launcher-with-two-protocols.md).

**What was left,** until the launcher learnt to [find singletons](finding-singletons.md). A wrapper that clears the environment, such as `env -i`, leaves a library nothing by which to know its launcher, and the program runs alone, as under `mpirun`.
The launcher could search its descendants' memory maps for MPI libraries. That would miss short programs and static ones, blame those that load MPI and never start it, and cost every other job.
An MPICH that speaks PMIx looks like Open MPI from behind a script, so the launcher's line about the transport would be wrong for it. No such build was tried.

**The cost for other programs.** `orrery run --machines 2`, unbound on four cores of a busy host, 40 runs of each version in turn. The figures are the median and the range, in ms.
A script's job has as many listening sockets as before, and its rank as many descriptors.

| Program | Before | After |
|---|---|---|
| `sh -c true` | 152 (123 to 245) | 140 (122 to 195) |
| `true`, with `--pmix off` | 79 (66 to 91) | 77 (67 to 101) |
