# Holding the emulated card to a real one's rules

**The problem.** The emulated card was kinder than a real one, so the promises that held on it said little about verbs. Its keys stood for addresses and had no rights, no remote key
travelled, and a slice was dropped at once.

| Rule | The emulated card | `simulate --cards` |
|---|---|---|
| A registration has rights, and takes time | Yes | Yes |
| It pins pages, not addresses | In the allocator's memory | Yes |
| It can fail late | No | One in eight does |
| A process registers only what it maps | No | One in eight is refused |
| A remote key travels with the fetch, and works until a revocation has ended | Yes | Yes, and the card stores rubbish at the last moment |
| It is honoured while the agent is paused | No: the lanes are threads of the agent | Yes |

## Choices

All were argued, unless they have figures.

**One question for three rules.** Before each slice, the cache asks `Network::state_of`. A key that has failed, lacks the rights or has old pages is `unusable`, and its chunk is registered anew.
The old key goes with its last slice, so pins are now held by chunk and not by address. A region whose own key is unusable or refused uses the cache like any buffer.

**Freed pages.** The allocator counts its holes by megabyte, in the arena's last page (`ipc/page_changes.hpp`). A command for each free would have to reach every session of the process before its next post.
`userfaultfd` would cover all memory, but needs a thread in the rank and is often denied.

**The fetch waits for its opening.** It used to leave at once, and the target's registration time was added to the landing. On a card, a write that comes before its key breaks the queue pair.

**A revocation is a brief stranding.** The core already kept a transfer from ending while a slow page held one of its slices. But that also rests the endpoint's other transfers until the next tick, and it forgot a refusal's cause, so that
a refused read would have been asked for again without end. Both are mended. Writes are staged, since a card can't say how much of one it has stored, and they must apply at most once.

**Memory outside the allocator is still registered by address,** as a card that pages on demand would. Staging it, as `--protocol pipeline` does, takes the pulled share of `orrery bench pinning` from 0.91 to 0, and the agent's CPU
from 0.45 to 0.68 s a GB. `Registration.ACachedOneNeverServesOldPages` also asks for hits on remapped memory. A backend that can't page on demand returns nothing from `register_memory`.

## What was seen

`simulate --cards` passed 400 seeds of each of eight tempers, and two more with holdups showed only the open bugs. A core that doesn't wait for revocations fails 32 seeds of 100, and one that sends with stale keys 36.
Random pauses never met a slice that a card could store in 500 seeds, so faults are now aimed at those, and `cards_test.cpp` makes sure of some.

`orrery bench pinning --scale 0.05`, on two cores of a loaded host, in turns. These are medians and ranges in GB/s, and the noise hides any difference under a fifth.

| | Runs | Before | After |
|---|---|---|---|
| Plain TCP | 11 | 1.31 (0.88 to 1.85) | 1.28 (1.02 to 1.73) |
| `infiniband-100` | 5 | 1.28 (1.03 to 1.44) | 1.32 (0.88 to 1.66) |
| The same with `--allocator` | 7 | 1.55 (1.16 to 1.91) | 1.39 (1.00 to 1.76) |

The plan `profiles` under `infiniband-100` had no violation. On two cores, where it wants five, 0.8% of its transfers were late, and 0.7% before.

On the card there are 6 to 9% more registrations, for rights and freed pages. The peak is the same, and within the budget. On TCP, a slice gains 16 bytes and one call for each megabyte.

## For a verbs backend

- A slice can lie in five chunks, and a memory window in only one registration. The remote key's 64 bits are enough to name a group of windows that the two ends have agreed on, and the first chunk's offset.
- The rank may have mapped something else over its arena. So ask `RankMemory::shared`, off the control thread, before opening or sending a slice. `Opening::registered` lets the answer come late.
- A program's own `MADV_REMOVE` on an `Allocation` is not counted. It needs a rule in the manual, or `userfaultfd`.
- A source that is still being read after `disconnect` is reported with `still_reads`, as the simulation does.
