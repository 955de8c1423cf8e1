# A join under mpirun failed in the user's locale

**How it showed.** A native program that begins with `std::locale::global(std::locale(""))`, for a user with en_US.UTF-8, can't join under mpirun if a machine has two ranks or more. Every rank gets "PMIx doesn't list this rank among those of its machine". It joins under `orrery run`.

**Found by.** The independent test of assumptions about the host, by a model.

**Cause.** The library read the list "0,1" with a stream that had the program's locale, which took the comma for part of a number. Slurm's tasks and file locks were read in the same way, and the names of settings went through `toupper`, which in Turkish leaves `i` alone.

**Why the checks missed it.** Every test ran in the classic locale.

**Fix.** All of those use the classic locale, through `src/base/classic_text.hpp`. The libraries' imports were searched for others. In Turkish, libfabric itself still misspells `FI_PROVIDER_PATH`.

**Cost.** None.

**Test.** The case of this name, and the tests in `tests/guest`.
