# Join fails under MPIrun in the users locale

**How it showed.** A native program that begins with `std::locale::global(std::locale(""))`, for a user with en_US.UTF-8, can't join under mpirun if a machine has two ranks or more. Every rank gets "PMIx doesn't list this rank among those of its machine". It joins under `orrery run`.

**Found by.** The independent test of assumptions about the host, by a model.

**Likely cause.** Session::local_ranks (src/bootstrap/pmix_client.cpp) reads "0,1" with a stream, which has the program's locale and takes the comma for a separator of thousands. srun goes through the same function, but was not tried.

**Fix.** None has been tried. The finder's idea: Use from_chars. The library also reads numbers with such streams in bootstrap/slurm_tasks.cpp and mpi/io/open_file_locks.cpp, where a locale that groups by spaces, such as fr_FR, might get in the way. SettingDescription::variable (base/settings.cpp) uses toupper, so in tr_TR.UTF-8 a join fails under `orrery run` too: "ORRERY_COURIERS is not a setting; did you mean ORRERY_COURiERS?".

**Test.** The case of this name, which is marked as open.
