# `wait_any` hung beside a thread that probed

**How it showed.** One thread waits for a receive with wait_any, while another thread of the endpoint probes (or claims) without a timeout, for any tag at all. The receive finishes, and wait_any never notices: it hangs until something else is reported to the endpoint, or says timed_out for a request that finished seconds ago. It needs a sender on the same machine, with a pair ring, and shows within some hundred messages.

**Found by.** The independent test of matching and local paths, by a model.

**Cause.** Each path that could finish a request had to publish the news and wake the sleepers by itself. A probe that doesn't wait reads the pair rings, and did neither.

**Why the checks missed it.** The tests of threads waited for single requests, which are looked at directly.

**Fix.** `Session::finish` does both, for every request but a receive that finishes within its own post, for which nobody can be waiting. Such a probe also hands due tasks to the progress thread.

**Cost.** A store and a load for each request that finishes. Not measured.

**Test.** The case of this name.
