# Restoring the simulation's checks, and the limits that came after a failed run

**The problem.** While bugs were being fixed, the checks had learnt excuses that the contract lacks, and some took the engine's word. Older ones had been added after a run had failed.

## The newer excuses

| The check | Now |
|---|---|
| let a survivor that had attached late be called stopped for ever after | Only until the listener has had 5 s in touch with it. Who is a survivor comes from the world's record. |
| gave a peer of another job a second more to be reported back | It has none. |
| asked the engine whether a name was foretold | It goes by the addresses that ranks have resolved. |
| let a `bad_argument` explain itself | Another receive of that claim must have been posted before it. |
| excused a cancelled send by any bad buffer of a rank that was dead or held up | The receive must accept that message, explains no other, and must name it if it ever ends. |
| allowed a restart to name one generation more than there had been deaths | It must name a process that has attached, or the first start under an agent. |
| let a leaver's messages pass any loss once its process had failed | Only if the receiver has been told of the successor. |
| missed envelopes that leaked past the cap | They are counted where they lie, against each rank's own claims, and none may outlast its rank. |
| let errors and leaves wait for a holdup, counted calls from its end, and timed no transfer that met one | The seed fails. These are open bugs: [errors](bugs/memory/held-up-rank-gets-its-errors-late.md) and [transfers](bugs/memory/slow-page-delays-its-ranks-other-transfers.md). |

`tests/sim/checks_test.cpp` falsifies a fact for most rows.

One check was wrong. It demanded a peer's return as soon as the drain had ended, though the drain's own wildcards can make first contact with another job, and so bring news of an old death a few milliseconds before.
The return needs a connection, and now has 0.5 s from such a loss. Older losses have no more time than before. About one seed in 35,000 met this, such as 7042281.

## The older limits

| The limit | Outcome |
|---|---|
| No loss is owed for a leaver's successor. | **Restored,** wherever the two machines were in touch for 0.5 s after the restart. That found [two](bugs/leaving/successors-leave-hides-a-death.md) [bugs](bugs/leaving/death-between-two-leavers-is-never-told.md). For the rest, [no system can know](bugs/links/cut-hides-a-leavers-successor.md). |
| A transfer within 100 ms of a reset is excused. | **Restored,** after [a fix](bugs/links/reset-dial-waits-for-the-tick.md). Each reset adds a first contact. No bound could do without that, as each new connection can be reset in turn. |
| A first contact is excused for 2 s after a lost datagram. | That is the contract's own figure for packet loss. Other transfers get only 100 ms. |
| A later fault may restart the clock of a leave. | [**Restored**](bugs/leaving/late-leave-after-a-second-fault.md) for up to 64 machines. In a larger job, a silence that lasts has its 5 s whatever else fails, counted from the later of its start and the call, as in the contract. After a flush, [it is an open bug](bugs/leaving/leave-holds-back-a-loss.md). |
| A later start may lose to an earlier one. | [**Restored:**](bugs/membership/zombie-displaces-a-live-successor.md) a zombie that asks for a seat ends. Where two stopped clocks hide the order, [no rule can be right](bugs/membership/older-start-returns-after-its-successor.md). |
| Cuts under 0.5 s apart count as one. | **No system can do without such a gap.** If it is shorter than a packet's way, a row of harmless cuts lets nothing through, just as a lasting one, which must give an error. That 0.5 s is the least is not shown. |
| A paused machine has 0.5 s from waking. | **No system can do without such a time,** as a machine that doesn't run reports nothing. Nor can it report at once: after a harmless pause it has to ask whether the peer is there. That 0.5 s is the least is not shown. |
| A host's stalls are subtracted. | **No system can do without that.** A host that runs nothing for over 50 ms makes any small transfer late. |
| A late read of a completed buffer is allowed. | **Neither.** It is [a known issue](bugs/memory/lent-pages-are-read-after-a-failed-send.md), with its test. |
| The check `starved` follows the code's own formula. | **No system can keep the old rule,** which gave live peers a quarter of the budget beside any silent ones, together with a budget that one peer may use. A silent peer looks like one in a harmless cut, whose copies must be kept. So a message of over three quarters of the budget would always have to be refused. And one that is just within a quarter of it is owed to each new peer in turn, five of which may fall silent. That the present shares are the best is not shown. |
| CI's tests of the deadline benchmark accept lateness. | They share the host with other tests, and **no system can keep a bound in real time there.** They do check that lateness fails the benchmark. `check-faults` and the simulation hold transfers to the bound. |
| Fault jobs got more cores and staggered starts. | **Neither.** The plan `overload` of `make faults` is the test without those cores, and [it is late](../docs/limits.md#lateness-promise-5). It needs a host to itself for ten minutes, so it is no case of CI. |
