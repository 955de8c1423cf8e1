# A seat that comes too early, and machines that nobody knows

Two things could keep a machine that had rejoined out of its job for good. Both were known from [ordering the starts of a machine](ordering-the-starts-of-a-machine.md).

## The seat

**The problem.** A start is ranked by the job's age, which it takes from its informant. In seed 1060868 the informant's clock had stood still for 4 s and it had heard
from nobody since. So the new start was seated at 13.0 s, below a dead one at 15.0 s, and the one machine that knew the dead start turned the live one away for ever.
The change that introduced seats had also rewritten the test of a stale table so that it passed, and had dropped the test of a launcher that is cut off. Both are back.

No rule can always be right. Take a start that is paused with its clock before anybody has heard it, and wakes after its successor has been cut off. Every machine
sees exactly what it would see if that start were new, had been given a stale table, and its predecessor had died. The restored test requires the second to rejoin, so the first must be able to.
What can be had is that no mistake gives a wrong answer, and that mistakes are rare.

| Option | |
|---|---|
| Ask more witnesses for the age, or wait longer for them | In the seed, the only one that knew better was paused. Argued. |
| Refuse to rejoin without a majority | Two of three machines must be able to rejoin through the third. Argued. |
| Raise the seat of the running agent | A machine that had gone from this start to its rival would go back to an incarnation that it had buried. Argued. |
| Take a new seat, with a new agent, if the clocks leave the order open and the rival is lost | Built first. Zombies took a new seat 96 times in 60,000 seeds of a harsh mix (below), 24 times from a successor that was alive but out of reach. |
| **The same, unless a machine that knew this start has gone over to the rival** | Chosen. That fell to 16 and 9 in 48,000 seeds. Ten of the 16 had been met by nobody before their successor was seated. All 4 starts that had been seated too early rejoined. |

A new agent means a new incarnation, so cards never change and every machine still only moves up one order.
At first the ranks lived on, and a start also won without the rival's loss if a machine that it met early had a clock in step with its own. Both were mistakes, as the next section says.

The harsh mix has about nine faults in each seed, on three or four machines. Half are restarts or replacements, most pauses stop the clock, and no witnesses are asked. It is not kept.

**A wrong guess.** We expected a comparison of clocks to expose nearly every zombie. It let 96 through, probably because in this mix a witness's clock has often stood still too.
What exposes them is the order in which a witness met the two starts, which needs no clock.

**What is left.** If the earlier start is alive and reaches the informant first, the informant goes over to it, and the later start has to be started again. No seed has shown that.

## Two mistakes that a review found

**A clock that is in step proves nothing.** A zombie and its only witness can be frozen together, as two virtual machines of one host are. A test of that showed the zombie
displacing a successor that had never been lost. That case looks the same to every machine as a late start whose earlier start is still alive, so one of the two must come out wrong.

| Option | Frozen zombie, live successor | Start seated too early, live earlier start |
|---|---|---|
| Win on a clock that is in step (the first design) | The successor is displaced at every machine, and its messages that were set aside are dropped. | Right. |
| **Win only if the rival is lost** | Right. | The later start is displaced at the machines that had met it, and says so. |

We chose the second. The machines whose clocks kept running stay with the start that answers them, and a dispute never removes a start that the job still hears.
The test that expected the later start to win against a live rival now expects every machine to agree on the rival.

**The ranks outlived the dispute.** They saw only `agent_lost`, and carried on with their memory, though a successor might have done their work since. The winner can't show that
it is the later start, so its launcher now kills them. It restarts them under `--on-failure restart`, and otherwise ends without taking the seat.

## The address

**The problem.** Two machines rejoin at new addresses, and every agent that knew either dies first. The checks had an allowance for it, which 2 seeds in 400,000 used.

| Option | |
|---|---|
| The informant remembers whom it has given a table | It covers one informant. With two that can't reach each other and then die, the newcomers share no knowledge at all. Argued. |
| A file, or a service at a fixed address | The job would need a shared disk or a master. Argued. |
| **Multicast** | Chosen. Only agents that have rejoined join the group, and they send only while some machine doesn't answer. A job without restarts pays nothing. |

The multicast beat is only a hint: the card in it is believed after a fresh challenge, like any other. Many clouds and all routers drop it. There, the introductions by live agents
are all that is left, so their tests run with multicast off. The random seeds run with it on, and have no allowance.

## A drain that was too slow

Seed 1057951 of `--stops` reported a send as hanging. Its receiver was at its cap on envelopes, with room for one. The agent refilled that room within microseconds, but the
trial looked only every 100 ms, and its 20 s ran out. The trial now looks again after 2 ms while messages keep coming, within the same 20 s. With that change alone the seed passes
on the code that it had failed on.
