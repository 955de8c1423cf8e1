# Breaking shards and cards

Somebody who had written neither read the [shards for threads](shards-for-threads.md) and [several cards](several-cards.md), and then ran small programs against them, on four cores of a busy host.
No wrong answer, lost message or hang showed.

## What broke

| Find | Outcome |
|---|---|
| A wait in a stripe ignored `sleep_in_waits()`. With bound ranks, a wait of 3 ms took 640 to 710 us of the core. | Fixed: 36 to 74 us. Only a measurement shows it, so it has no test. Unbound ranks took about 190 us, before and after. |
| [A card that failed in a suspension](bugs/links/card-that-fails-in-a-suspension-ends-the-job.md) ended the job. | Fixed. |
| [A first card that passes no TCP](bugs/links/first-card-that-passes-no-tcp-ends-the-job.md) from the start ended the job. | Fixed. |

## What held

**Shards.** In about 30 runs of 3 or 4 s, two to four ranks had two to four sending threads and as many receiving ones, which moved among 2 to 200 streams. Each message's number, length and bytes were checked.
They mixed wildcards, masks, probes, claims, cancels, drops, cookies, truncation, synchronous and long sends, sends to the rank itself, forks and barriers. Threads waited for each other's requests and shared contexts.
Some runs had all contexts in one stripe, two engines, or small budgets. Two more under ThreadSanitizer gave no report. Separate programs tried:

- 10,000 contexts in a row, and a leave of either end under traffic;
- a buffer that is protected after its post, and a receiver that makes no call, whose messages took 18 ms at most;
- a second without memory, and a stop of 5 s, at either end;
- MPI's threads, which made and freed communicators and used each kind of wait.

**Cards.** Two or four machines in network namespaces checked every word. A card flapped, failed in turn with the other, lost its address, was deleted, dropped half of its packets or all large ones,
or held its bytes for 2 s and then let them go. It failed before the start, before first contact, and in an agent's pause. With both cut, the error took 3.4 s.
Jobs of 24 and 72 machines outlasted the loss of the whole first switch.
Unequal and swapped lists worked, bad ones were refused clearly, and the second card refused a wrong secret and ignored random bytes. Reading showed no change for one card, but that it takes 32 incoming lanes instead of 16.

## Not tried

- AddressSanitizer, more threads than eight to a rank, and real cards.
- A slow page in a stripe. By reading, a stripe copies into it even while the progress thread is stuck there, where the matcher would put the copy off. That widens [a known bug](../tests/cases/open-bugs.md) of short messages a little.
- Cards with long round trips, where a dial insists on the card that it began with. Nor IPv6, a rejoin or a team on several cards.
