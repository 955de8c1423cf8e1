# An atomic on a shared mapping needed a writable /dev/shm

**How it showed.** With `/dev/shm` read-only, such an atomic failed with `bad_buffer`, even with one agent. It was never released.

**Found by.** The independent test of [the fix for two agents](atomics-through-two-agents-lose-updates.md), by a model.

**Cause.** That fix failed an atomic whose file for locks could not be made.

**Fix.** The locks are then taken on `/dev/zero`. Agents that all lack `/dev/shm` so still keep each other out. One that has it and one that hasn't do not.

**Cost.** On such a host, another user can hold up atomics on shared mappings by locking that device.

**Test.** The case of this name.
