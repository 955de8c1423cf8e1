# A successor waited for another in a broken context

**How it showed.** Two ranks of a machine are restarted, as when it reboots, and a collective fails at the survivors. One successor then starts a collective in that context. It waits with no error for as long as the other successor stays out, though live members know that the context is broken.

**Found by.** The independent test of a record against every promise, by a model.

**Cause.** A waiting member asked only its partner. Both had missed the farewells, which went to their predecessors.

**Why the checks missed it.** The tests restarted one rank, or had all successors enter.

**Fix.** After 750 ms, a member also asks one of the others each time, in steps of the golden ratio. In a group of over 64 machines only a successor does, since each question may need a link.
Repeating the farewells to a successor was rejected: a survivor may have dropped the group, and with it the list of members.

**Cost.** One more question every 250 ms in a long wait.

**Test.** The case of this name.
