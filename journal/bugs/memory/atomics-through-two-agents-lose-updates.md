# Atomics through two agents lose updates

**How it showed.** Atomics on one word lose updates if they come through two agents of one host, though each has succeeded. A single process has two agents if it runs without a launcher, and opens an endpoint before it joins.

**Found by.** The independent test of transfers between machines, by a model.

**Likely cause.** CopyExecutor::update (src/agent/copy_executor.cpp) makes an atomic of a read and a write, and keeps others off the word only by a list within its own process. place_rank (src/bootstrap/placement.cpp) starts an agent of its own beside the endpoint's.

**Fix.** None has been tried. The finder's idea: Use the processor's atomics wherever the agent maps the word. For other memory, let the agents of one host and user share a lock, or give a process one agent only. Ranks of two simulated machines that expose one MAP_SHARED word lost updates too, in 1 run of 1. By the code, so would two jobs. What is not mended should be excepted in the contract.

**Test.** The case of this name, which is marked as open.
