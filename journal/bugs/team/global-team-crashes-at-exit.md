# A team that was kept in a global crashed at exit

**How it showed.** A program keeps its Team and Generation in globals, and returns from main without `finish`, as it would after bad input. It dies of SIGSEGV in their destructors, and the job gets the status 139 instead of the program's. So does one that opens an endpoint in a global's destructor.

**Found by.** The independent test of assumptions about the host, by a model.

**Cause.** `setting_descriptions` kept a static vector. It was made in the join, and so destroyed before the program's older globals, whose destructors then opened an endpoint and read it. Six more statics of the library had the same flaw.

**Why the checks missed it.** Every test destroyed its handles before `main` ended.

**Fix.** Nothing that a rank loads has a global, static or thread-local with a destructor. They are wrapped in `Lasting`, and a test reads the libraries' machine code to enforce that.

Linking with a `__cxa_atexit` that does nothing would have needed no wrapper. It was argued against and not built: it also drops the count that `<iostream>` keeps, and the program's `std::cout` would then not be flushed at exit.

**Cost.** A few KB are never freed.

**Test.** The case of this name, and `no_exit_time_destructors`.
