# Under a limit on threads, couriers take those that a join needs

**How it showed.** Four ranks on four cores can't join under `ulimit -u` of 40 to 60, though they run under 40 with ORRERY_COURIERS=off. Likewise 64 MPI ranks under `ulimit -n 1024` start, but can't make a window, though they can without couriers. Either refusal is clear, but names no way out that needs no higher limit.

**Found by.** The independent test of stress and long jobs, by a model.

**Cause.** src/rank/session/attachment.cpp starts eight couriers for each endpoint before `Session::open` starts the two threads that it can't do without. `Sessions::couriers_per_rank` in src/agent/sessions.cpp deals out all spare descriptors as if each rank had one endpoint, but a first window opens a second.

**Fix.** The agent gives couriers only a quarter of the threads that `ulimit -u` and the container's `pids.max` leave beyond 16 for each rank. Of its descriptors, it first sets aside those of two more endpoints for each rank.

Starting a courier at its first use was not chosen: it would only take the application's threads later, and the first blocks would wait for the watchdog.

**Cost.** Under such limits, blocks take an extra copy sooner.

**Test.** The case of this name.
