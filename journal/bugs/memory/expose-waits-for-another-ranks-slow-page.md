# Exposing waited for another rank's slow page

**How it showed.** A block was stuck in one rank's slow page. A neighbour that exposed the whole pin budget waited the 7.5 s until that page came, beside a send or a receive, within a machine or between two.

**Found by.** A review of the code, by a model.

**Cause.** A region waits until the slices in flight have given back their pins, and a stuck or stranded slice kept its own.

**Fix.** Both ends give them back as soon as the slice is stuck or stranded. What is left of it is one copy by the agent, which needs no registration.

**Cost.** A stuck or stranded slice no longer counts against the pin budget. A slice that gets stuck costs a walk over its machine's local slices. The time was not measured.

**Test.** The case of this name.
