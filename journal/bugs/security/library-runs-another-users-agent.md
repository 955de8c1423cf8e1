# The library ran another user's agent

**How it showed.** A user kept the library in `/tmp/job/lib`, and another made `/tmp/bin/orrery-agent`. The first user's program ran that file, with the job's
secret.

**Found by.** The audit of 99c9612.

**Cause.** The search climbed two folders from any file, though only the provider lies that deep, and checked no owner.

**Fix.** The prefix is one folder up, or two from `lib/libfabric`. That alone would leave a library that lies directly in `/tmp/job` exposed. So each step from
the prefix to the file, links included, must belong to root, this user or the owner of the library, and not be replaceable by just anybody. Otherwise the search
goes on to the `PATH`. The launcher finds its plug-ins for MPI in the same way.

**Cost.** An installation whose parts belong to different ordinary users, or that anybody can write to, needs the `PATH` or `ORRERY_AGENT`.

**Test.** `tests/bootstrap/installation_test.cpp`, and `tests/cases/library-runs-another-users-agent`.
