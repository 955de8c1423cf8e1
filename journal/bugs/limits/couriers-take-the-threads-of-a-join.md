# Under a limit on threads, couriers take those that a join needs

**How it showed.** Four ranks on four cores can't join under `ulimit -u` of 40 to 60, though they run under 40 with ORRERY_COURIERS=off. Likewise 64 MPI ranks under `ulimit -n 1024` start, but can't make a window, though they can without couriers. Either refusal is clear, but names no way out that needs no higher limit.

**Found by.** The independent test of stress and long jobs, by a model.

**Likely cause.** src/rank/session/attachment.cpp starts eight couriers for each endpoint before `Session::open` starts the two threads that it can't do without. `Sessions::couriers_per_rank` in src/agent/sessions.cpp deals out all spare descriptors as if each rank had one endpoint, but a first window opens a second.

**Fix.** None has been tried. The finder's idea: Start a courier when the agent first wants it, as the pager is. Have the agent take idle couriers' pipes back for an applicant that finds no descriptor.

**Test.** The case of this name, which is marked as open.
