# Reviewing verbs and first contacts

A model that wrote neither read [first contacts](first-contacts.md) and [verbs](verbs.md) against the contract, and the tests that had changed since 76aed371.

## Filters between two machines of a large job

Twelve lasting filters and two harmless faults were simulated between two machines, on new and on used links, with sends of 8 B, 30 KB and 8 MB, and four seeds each.
The table has the slowest error in seconds. No harmless fault caused an error.

| Filter | Round trip, ms | 24 machines | 70 machines | |
|---|---:|---:|---:|---|
| All TCP, at a first contact | 80 | under 5 | 15.0 | Mended, and now under 5. |
| All segments of the receiver, while bare acknowledgements pass | 0.2 to 80 | 4.4 at 0.2 ms | 15.0 | Open, and in the manual. |
| The same | 180 to 300 | under 5 | 5.5 to 6.1 | Open. |
| The sender's data after the handshake, at a first contact | 180 | under 5 | 5.8 | Open. |
| Large packets, at a first contact | 300 | 5.6 | 5.6 | Not of large jobs. |
| The receiver's data after the handshake | 0.2 to 180 | 15.0 | up to 15.0 | The [path that passes only knocks](bugs/links/path-that-passes-only-knocks-gives-a-late-error.md). |

**The first row.** Before a first connection, each fresh redial counted as an answered knock until it was seen to be lost, and that called for the next. Now a redial counts only after half a second, as on a used link.
Linux calls a dial unheard from its start, and the simulation only from its first loss. So by reading, a real host had this bug only behind a filter that passes TCP's own handshake.

**Only read, and mended.** On a round trip of 280 ms or more, the network makes further tries of a dial, and never calls it unheard. An agent of a large job with few links took that for a sound path, so any firewall would have cost 15 s.
The simulation answers that question otherwise, so no test shows it.

Agents with over 32 links in a job of up to 64 machines follow the same rules, and were not run.

## Verbs

All of this was only read. No way to a wrong answer or a late store was found.
An offer's length is bounded by the slice, the piece and the window. A peer's key and address name only its own memory, and no registration allows a remote write.
A queue pair goes before its pieces and its inbox, and the protection domain goes last.

- **Outsiders can break a queue pair.** A card checks only addresses and a packet number of 24 bits, and another user of a member's host has the same address. Answers to reads go to the member, and notes are sealed with the lane's seed, which is a checksum's and no key. Breaks that go on would cost the link. The manual now says so.
- **All lanes share one protection domain,** so a member can read any staging buffer, and pages whose key has been given up but that are still pinned. Members are trusted.
- **A card that dies alone is tested only under a deadline of 15 s,** by `dead-cards`, which is no test of the usual 5 s.
- **A card that dies once its lanes have had receipts** is found only after they have been replaced. The time for that on a long link is unknown.

## Tests that changed

| Test | Verdict |
|---|---|
| Three expectations of `Conformance`, now only for emulated cards | As strict. They are equalities, and nothing changes for the backends that they covered. |
| The fault `CutCards`, as `loss` | Right. The checker excuses no error for a loss. It only lets operations succeed meanwhile, as those on sockets must. |
| `install_packages_test.py` | Stricter. |
| `tests/sim/checks`, `tests/faults/checker` and the cases | No check changed, and no `open` file went. |
| `mass_failure`, which counts a report for all its ranks | As strict. |
| The tests of `take_shortcut` | Those of order stay. The one that went asserted the mechanism. |
| The tests of `BacklogGrace` | Three were of the class. The fourth asserted that a burst of 8,000 leaves no payload behind, and **now 75 stay**. It is back as `Burst`, with the checks of the promises and a bound of 1%, which is weaker. |
