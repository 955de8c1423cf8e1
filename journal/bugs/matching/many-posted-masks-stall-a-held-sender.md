# Many posted masks stalled a held sender

**How it showed.** A rank at its cap posted receives that all had different masks, and their empty messages were then sent. 10,000 took 11 to 13 s, and 20,000 had not arrived after 30 s. With one mask they took milliseconds.

**Found by.** A tester of the cap on envelopes.

**Cause.** The sender spent three lookups on each mask of its standing searches, for each message. It was the walk that [the posted queue once had](many-posted-masks-kill-the-agent.md).

**Fix.** `StandingSearches` keeps its shapes in a `PostedShapes` too. The walk ends at the first shape that is younger than the match, and skips those whose common bits rule the tag out.

**Cost.** By the sizes of the structures, about 100 B for each context and 70 B for each mask that has a standing search. As in the posted queue, a message that matches late or not at all costs a comparison for each shape.

**Test.** The case of this name.
