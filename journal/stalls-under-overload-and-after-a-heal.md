# Stalls under overload, and after a wide heal

**The problem.** Two kinds of stall of 1 to 3 s had been seen, and had gone away only on a rerun.

- The plan `overload` had [269](checking-the-promises-again.md#stalls-under-overload-not-explained) while a job of 4,000 ranks shared its
  host. None hit a transfer within a machine.
- On real machines, [206](on-real-machines.md#a-tenth-comes-back) came just after a tenth of 500 agents were reunited with the rest.

Both come back at will once cores are short enough. All runs below are on one virtual machine with Linux 7.3, with the client and the checker
of a5cc510, whose limit is 1 s.

## Under overload

**Reproducing it.** `overload` ran on its six cores beside a Larkspur job of 125 machines, and had 241 stalls in 105 s. Sixty busy loops, each in
a session of its own, do as well, and showed the old pattern: 27 blocks between machines took over 1 s, and none within a machine. Linux shares cores by
session, so each of the four machines then gets a tenth of a core.

**What it was not.** A real-time sleeper on each core was never 10 ms late, so the host was not stalled. The namespaces' TCP counters showed
no drop, timeout or memory pressure, so the old guess of a saturated network stack was wrong. No thread was caught waiting for the disk.

**What it was.** The scheduler's counters showed the control threads runnable but waiting for 85% of the time. A log of every slice showed a
median round trip of 50 to 75 ms, against 5 ms on a quiet host, since a slice needs four threads to get a core in turn. The congestion windows took that for a
queue in the network, and fell from 6 MB to their floor of 1 MB, which all transfers into a machine share. But a smaller window does not shorten a wait for a core.
It only makes a block pay that wait more often. A copy within a machine needs fewer wake-ups, and shares no port's window.

Each figure is one run of 34 to 39 s beside the busy loops. The times are of messages of 2 MB or more between machines.

| | Median, ms | Stalls |
|---|---|---|
| As it was | 499, 444, 530, 655, 660 | 65, 19, 38, 102, 92 |
| Copy workers not run as batch threads | 382, 325 | 33, 19 |
| Threads not moved from core to core | 433 | 37 |
| Both of those | 152, 379 | 0, 27 |
| The port's rules for silent users and for those that are ahead switched off | 1,295 | 215 |
| The windows allow 4 times the median lateness of the agent's ticks as extra delay | 362, 453 | 31, 52 |
| The same, 12 times | 435 | 47 |
| A fixed window of 4 MB | 110, 151 | 1, 6 |
| A floor of 4 MB at all times | 181 | 0 |
| **A higher floor only while the host is overloaded** | 150, 236, 151 | 7, 14, 11 |

The first run with both scheduling changes looked like the cure, and its repeat showed that to be luck. Allowing for the ticks' lateness was the
neater idea, and failed. Half of the ticks are nearly on time even on such a host, so the estimate kept falling to nothing, and the windows with it.

A fixed floor of 4 MB is 3 s of queue in front of the heartbeats at 10 Mbit/s. So the floor stays what the link has been seen to carry in a given time.
That is 20 ms and at most 1 MB as before, and 200 ms and at most 4 MB while 5 of the last 32 ticks were 10 ms late. The price is that on an overloaded host
with a slow link, a small message can wait 200 ms behind blocks. Copies within a machine now measure their rate too, and so have the same floor.

Beside the Larkspur job, 241 stalls became 5, and the median block took 98 ms instead of 454. The job moved the same 55 to 58 MB/s, as its cores allow no more.

**What is left.** With a tenth of a core for an agent and three ranks, even a small message took up to 0.95 s, and a few blocks still take over 1 s. An agent also knows only
its own host's load, so its window still shrinks if only the other machine is starved. The full answer is a window that follows the network's own delay,
apart from the hosts'.

## After a heal

**Reproducing it.** The plan `wide`, on 8 cores, had no stall even of 0.25 s. What it lacks is the packing of the real run, where the agents that came back shared their
cores with each other. So a variant had 100 machines of 8 ranks at `--pace 3`, with ten of them on one core, and cut those ten off for 10 s.

**What it was.** That core was 80% busy before the heal, mostly with the client's own computing. A profile showed it with no idle time for the 1.2 s after the heal, which is when the stalls came.
The agents' share of it doubled, as they made 900 connections at about 0.25 ms each, and the client's page faults rose fourfold as it recorded 57,600 events.
TCP had next to no timeouts then, and the host was not stalled. So the work of the reunion was more than the core had to spare, and nothing was stuck.

| Operations at those ten machines that took over | 1 s | 0.5 s | 0.25 s | Median and last event after the heal, s |
|---|---|---|---|---|
| As it is | 0, 13 | 53, 125 | 207, 292 | 0.5 and 2.2, 0.6 and 2.7 |
| Two cores for the ten | 0 | 0 | 0 | 0.2 and 1.3 |
| Reunions spread over 3.2 s, however few machines were lost | 0, 0 | 0, 4 | 0, 48 | 1.5 and 3.4, 1.6 and 3.9 |

A machine spreads its reunions by how many machines *it* has lost. The 90 had lost ten, so all of them called within 0.4 s.

**Nothing was changed.** Always spreading over 3.2 s would add a second or more to every recovery in a large job, to help only those agents that have no core to spare. A machine with cores of
its own needs about 0.13 s for 499 reunions. The stalls here fell within the 2 s after a cut, whose transfers the contract reports apart. And the real run already had
the widest spread, as 51 machines were lost. Its profile showed the same page faults, on a machine that was losing 12% of its time to its host. That it had the same cause is an inference, since it was not run again.

**One run collapsed.** The row with two cores left the other 720 ranks six, which they filled before any fault. In one of its two runs they never caught up with the errors of the cut: agents waited
over a second for a core, ranks killed 77 of them as silent, and live machines were reported lost. That is the storm that [remains possible](false-losses-on-a-busy-host.md#left-as-it-is) when most agents are late at once.
