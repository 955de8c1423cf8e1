# A crowded host loses machines that answer

**How it showed.** [Overloaded jobs had lost live machines](../../three-questions-for-real-machines.md), and nobody knew whether those had been silent. So every datagram was recorded while all ranks of a job sent to each other for the first time.
Compilers shared the cores, at a low priority. **The lost machines had not been silent.**

| Machines | Ranks on each | Cores | First error | Longest gap in any agent's datagrams | Longest between the two ends of the first eight errors |
|---:|---:|---:|---:|---:|---:|
| 100 | 1 | 1 | 5.0 s | 0.9 s | 0.9 s |
| 120 | 2 | 1 | 3.4 s | 1.9 s | 1.4 s |
| 120 | 1 | 3 | 4.8 s | 0.6 s | 0.7 s |

**Found by.** The developer who measured that.

**Cause.** A log of the verdicts showed two kinds. Links stalled for 4.4 s, most of them before their first connection was up. And leases ended, though datagrams came. A lease runs from when its ping was sent, so a pong that has waited in two queues renews little.
By reading, the redials after 1 and 2 s also end handshakes that only wait for an agent.

**Fix.** None has worked. Each of these had one run, beside a heavy load, and still lost machines:

- [Knocks](../../knocks.md) that the other kernel's acknowledgement answers, so that a slow agent doesn't matter. The first error came after 5.8 s.
- That, with 256 callers accepted in a round instead of 16.

[Rarer retries](../../first-contacts.md) have since cut the connections from 32,000 to 11,000, and the case still fails. Its 100 agents sent 23,000 datagrams a second, of which the leases of its 4,950 links alone need 15,000, and that nearly fills the core.
The first losses were then of ends that waited for a starved machine to dial a second time.

**Cost.** None.

**Test.** The case of this name, which is expected to fail.
