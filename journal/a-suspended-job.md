# A job that is suspended as a whole

**The problem.** Batch systems suspend jobs for gang scheduling and preemption. After 3.5 s every lease had run out, so each agent gave up peers that had been paused with it. Yet a machine that was paused
alone must still report its losses within 0.5 s of waking, and must not read what has waited in its sockets first. Nothing tells an agent which of the two has happened.

**Options.** All were argued, and only the last was built.

| Option | Against it |
|---|---|
| The launcher tells the agent, as for Ctrl-Z on one host | A frozen control group gives no signal, and under `srun` there is no launcher. |
| Give every lease a moment after any pause | A dozen other timers would each need the same: stalls, leaves, drops, failure lists, the ranks' silence. |
| Leave every pause out, and skip forward when a heartbeat shows that others ran | That makes each pause a stopped clock, the case with the loosest promise and three open bugs. Stale frames would be read first. |
| Ask before the engine gets any time or input | The agent serves nobody for up to 0.1 s after such a pause. |

**How it asks.** Heartbeats already carry the sender's clock, and each pong is compared with this machine's. So any heartbeat says how long its sender has run since this machine stopped.
The engine's clock advances by the most that anybody has run, and the rest is left out. A machine that stopped early or wakes late then sees an ordinary pause of just that length. One that was paused
alone leaves nothing out, and mostly knows so from the pings that wait in its socket, without sending anything.

**Who wakes first** hears nothing. A peer that is still suspended is as silent as one that has crashed, and the crash must be reported within 0.5 s. That would allow machines to wake only 0.3 s apart. But the kernel of a suspended
process still takes connections, and that of a crashed or cut-off machine doesn't. So the agent also dials, and counts a host that answers as paused. That peer then has its usual lease.

**Wrong guesses.** The job's age looked like the clock to compare, but MPI's agents under `srun` are each a job of their own. And a threshold of 2 s, below which a pause is harmless anyway, would have left a hole:
a suspension of 1.9 s from which one machine wakes 1 s late.

**What the simulation found.** Commands that had waited through a lone pause were no longer dated from before it once the asking had taken 0.1 s, so a leave was late (seed 1841). And a machine that had been lost
before the pause, and whose clock was behind, ran on unnoticed (`SeatDispute`). Any word from a machine that is lost or unknown now means that the job has run. And the kernel of another job's machine that had been restarted took connections, while its agent ignored pings for its predecessor (seed 110 of `--pairs`). It now answers these.

**What is left.** A job of one machine has nobody to ask, and keeps the old rule, by which its ranks have 0.3 s to wake after their agent. A machine that is paused alone, while the only peer that it watches is
paused too, can't be told from a suspension, and is one by the contract.

A review by reading found three gaps, which have no case yet. A witness that ran behind a cut and was then paused counts as never having run, so the waker's error may take 3.5 s instead of 0.5. An agent without descriptors takes a crashed witness for a paused one, with the same effect.
And one datagram from a lost or restarted machine cancels a true suspension, so that the waker gives up sound peers as it did before. The simulation's check first granted whatever an agent had left out, if any other pause overlapped. It now grants no more than the overlap.

That stricter check failed seed 289 of `--pairs` at once. The sleeper's socket had been full, so the pings of a witness that ran for 2.3 s were lost, and the witness was paused when it was asked. An agent whose socket has filled up now leaves nothing out.

## A zombie that wakes beside a paused machine

The simulation's check and the contract disagree here, in two of some 12,000 seeds of `--direct`. A machine is paused, replaced, and wakes just while the only other that it watches is paused.
Nobody has written to it, so it leaves out its whole pause, as the contract says. The check allows only the time for which both were paused, and finds its errors late. It is not settled which of the two should change.
