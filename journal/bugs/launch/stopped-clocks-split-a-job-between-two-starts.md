# Stopped clocks split a job between two starts

**How it showed.** In the seed 80443484, machine 1 rejoined at 7.7 s and met machine 2, while machine 0 was paused with its clock. At 17.9 s that start was paused, and another was seated through machine 0,
at a job age of 6.6 s. The first woke at 19.5 s. Machine 0 stayed with the later start and machine 2 with the earlier, so machine 2's ranks were never told of the successors.

**Found by.** The simulation.

**Cause.** This is the price of [never going back to an older start](../membership/older-start-returns-after-its-successor.md). The later start has the lower seat, and neither was seated over the other. Machine 2 still hears the earlier one, so the later can't win its dispute.
Machine 0 turns the earlier one away, whose agent then asks for the machine to be started again, as [running.md](../../../docs/running.md) says. A trace of the seed showed each of these steps.
The simulated operator heeds that request only from the latest start, so the split lasted until the check.

**Fix.** None was tried anew. To every machine, this scene looks like a zombie that was frozen together with its witness, beside a live successor. A rule that unites the job unasked would therefore choose the zombie in one of the two,
and drop confirmed messages. That page has the options. The check was left as it is, so the seed still fails.

**Cost.** Until a further start, each of the two is unreachable to a part of the job, as in a cut.

**Test.** The case, which is expected to fail. `SeatDispute.AFurtherStartUnitesTheJobThroughEitherSide` tests the way out.
