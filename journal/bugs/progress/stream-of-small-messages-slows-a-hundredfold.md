# A long stream of small messages slows a hundredfold

**How it showed.** One rank calls MPI_Send with 8 B in a loop, and another MPI_Recv. Once the sender is 131,072 messages ahead, which it also gets by itself, the rate falls from millions a second to some 10,000. It stays there after the receiver has emptied its budget, so three million messages would take minutes.

**Found by.** The independent test of stress and long jobs, by a model.

**Likely cause.** src/core/match/kept_messages.cpp: `collect_if_room` runs only when an envelope arrives. A payload that has once been declined is fetched after its match, with a round trip through both agents for each receive. Buffer-only sends let the sender leave a million such, and it adds more as they go.

**Fix.** None has been tried. The finder's idea: Whenever half of the budget is free, collect the oldest declined payloads in batches.

**Test.** The case of this name, which is marked as open.
