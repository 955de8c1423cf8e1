# Rings offered to held ranks keep endpoints from opening

**How it showed.** An ordinary user, with the kernel's own hard limit of 4,096 files, holds 50 of 100 ranks in a debugger while the others send to them. From then on no endpoint can be opened: "cannot send a local packet: Too many references". The kernel counts by user, so that should also go for a first MPI window, a restart and the user's other jobs.

**Found by.** The independent test of stress and long jobs, by a model.

**Cause.** `Session::share_ring_to` in src/agent/sessions.cpp sends two descriptors for each ring to a receiver that doesn't read its socket. Once a user has more in flight than a sender's RLIMIT_NOFILE, sendmsg gives ETOOMANYREFS. The agent goes on until it meets that itself. Root is exempt.

**Fix.** `Session::hand_over`, which rings and direct connections both pass, asks the kernel how much is unread in the endpoint's socket. Each endpoint has an equal share of a quarter of the limit. Past that, the pair goes through the agent, and asks again later.

**Cost.** One system call for each hand-over. Under a low limit, many senders to one rank get their rings a little later.

**Test.** The case of this name.
