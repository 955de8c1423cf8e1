# Errors were late with thousands of waiting groups

**How it showed.** A rank has a collective waiting in each of thousands of groups, and a member is lost. The time until its first error grows with the square of their number: after a machine froze it was 3.9 s with 5,000 groups, 7.8 s with 12,000 and 25 s with 25,000. As many collectives in one group fail at once.

**Found by.** The independent test of stress and long jobs, by a model.

**Cause.** Each collective that failed closed its context, and each closing walked all unfinished tasks. A waiting thread also ran all due tasks before it looked at its own request.

**Why the checks missed it.** No test of faults had nearly so many groups.

**Fix.** A closing wakes only the tasks whose steps it fails. News of a peer walks only the tasks that are not due already, and a thread advances [256 at a time](many-unfinished-collectives-stall-their-rank.md).

On a busy host, the first and the last error came 0.4 and 0.5 s after a death with 30,000 groups. With 300,000 they came after 2.5 and 10 s. At half that size, a third of all time went to the watchdog, whose list of messages for `orrery status` walks every context under the lock.

So that list now rests for 5 us for each context between two walks. The last error then came after 0.39 s with 30,000 groups, and after 3.4 s with 300,000, in one run each on four cores. That is linear, and would pass 5 s near 450,000 groups.

**Cost.** A collective that waits in a segment may hear of the failure of another group of its context a tick later. With 300,000 contexts, the messages that `orrery status` lists may be 1.5 s old.

**Test.** The case of this name.
