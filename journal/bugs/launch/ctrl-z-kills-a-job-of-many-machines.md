# Ctrl-Z killed a job of many simulated machines

**How it showed.** 250 machines on four cores ended with 137 after a suspension of 1 s.

**Found by.** A tester of the fixes to the library and the launcher.

**Cause.** With [the fix for `timeout`](ctrl-z-kills-a-job-behind-timeout.md), every machine read the state of every process of the host. That this starved the agents was inferred, and not traced.

**Fix.** A machine follows the kernel's lists of its own descendants.

**Cost.** None.

**Test.** `tests/cases/ctrl-z-kills-a-job-of-many-machines`.

**The later failures had nothing to do with Ctrl-Z.** The case failed in the same way now and then, and on three cores in every run, the control too. The heartbeats of 250 machines take over half of four cores of the test host.
The last barrier and the ranks' leaves fill the rest for a second or two, and if that makes agents late, [the storm of suspicions](../../false-losses-on-a-busy-host.md) begins: 17,000 datagrams a second become 150,000 to 270,000.
Agents then [stayed at their sockets for seconds](../matching/flood-on-a-crowded-host-kills-the-agent.md), and their ranks killed them. That is fixed, as are two ways in which a suspension could get an agent killed:
[a quick succession](ctrl-z-in-quick-succession-kills-the-agent.md) and [a late launcher](ctrl-z-kills-the-agent-of-a-late-launcher.md).

**Still open.** The storm remains. In four runs on three cores no agent was killed, but one job lost live machines in its last barrier and ended with 1, and one did not get through its first barrier.
Letting a machine whose ranks have finished ignore news would damp it, but the end of a job would then find dead machines one lease after another. That was argued, and not built.

**Since [the storm has limits](../../surviving-a-mass-failure.md),** the case has held in 15 runs of 15 on three cores and in 7 of 7 on four, on a busy host. But the old detector also held there, in three runs of three on three cores.
So that host doesn't show the failure, these runs don't prove it gone, and the case stays open.

[A smaller job](../membership/crowded-host-loses-machines-that-answer.md) shows false losses on a crowded host in every run, and that the lost machines had not been silent.
