# A broken context opened again

**How it showed.** One rank failed in a million contexts. The others came to the first of them later, and waited for ever.

**Found by.** The audit of 99c9612.

**Cause.** An endpoint remembered its last 4,096 closed contexts.

**Fix.** None is forgotten. Consecutive contexts that blame the same member share an entry. A bound that merged distant entries would break fresh contexts between them.

**Cost.** A node of a map, in the agent and in the library, for each run of contexts that have failed.

**Test.** The case, and `ClosedContexts.*`.
