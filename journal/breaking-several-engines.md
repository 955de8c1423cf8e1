# Breaking several engines

[Several engines](several-engines.md) were read against the contract by somebody who had not written them. Then tests that were written for one engine ran with `ORRERY_ENGINES=2`, on four cores of a loaded host.

## What broke

| Find | How | State |
|---|---|---|
| [A cut spared the wildcards of other engines](bugs/membership/cut-spares-the-wildcards-of-other-engines.md) | Reading. The fault plans had not shown it. | Fixed |
| [A late endpoint took the reserve of another engine's rank](bugs/matching/late-endpoint-takes-another-engines-reserve.md) | An existing case | Fixed |
| `orrery status` named a sound rank as a laggard, since two engines' slots were the same | An existing test | Fixed |
| `orrery status` lists operations by engine, and not by rank. An agent prints a loss for each pair of engines. | Two existing tests that compare the output | Left |

All three faults have one cause: what the documents promise of a machine was kept for each engine. That is where to look for more.

For the cut, passing the verdict on to the siblings would have been shorter. But no machine is given up on another's word, and a stuck engine would have taken its sound siblings along. So they are only asked to look.

## What held

- The fault plans `short`, `zombies` and `collectives-7x4`, and the reruns' `deaths`, with both fixes. Before those, `first-contact` and three plans for teams, of deaths, pauses and cuts. Promise 5 was not judged, as the host made transfers late.
- All of `team_test`, all of `launch_test` but the warning above, the first 123 tests of `mpi_test`, and 26 cases.
- Messages between all pairs at 2 x 20, with two and three engines, under limits of 1,024 and 256 descriptors. At 256, two engines warned of a shortage where one did not.

A first run of `zombies`, `collectives-7x4` and two plans for reruns had violations. The host's load was then up to 500, and the injector's log shows faults that came together though they were planned seconds apart, and cuts of 2.6 s that were to last 2.
The reruns began up to 2.5 s late. That run had no control with one engine, so load is the likely cause and not a proven one.

## What was not tried

- Engines whose ranks have cores of their own, beyond the existing tests, and more than three engines.
- Three cases of `limits`, which ran out of time under that load: `agent-runs-out-of-endpoints`, `couriers-take-the-threads-of-a-join` and `rings-of-held-ranks-keep-endpoints-from-opening`.
- A job of over 64 engines. The detector then behaves as in a large job, though the documents count machines. The siblings' looks add pings there, which were not measured.
- With 2 or 4 machines, most of an engine's neighbours can be its own siblings. They count as witnesses of a suspension, so by the code a machine that was paused alone, while the others crashed, may report some of them late.
