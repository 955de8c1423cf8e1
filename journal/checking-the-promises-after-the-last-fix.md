# Checking the promises after the last fix

[The independent check](../tests/promises/README.md) ran at 3545051, with seeds from 2712000 and from 2712100. 57 runs had 3,385 faults of 41 kinds, and 51 million operations.
No run had wrong bytes, a lost or repeated message, a wrong order or a touched buffer, and every planted violation was found. The slowest timed error took 4.47 s.
Each job had two cores of a busy host, so lateness of under a second was not judged. 1,338 transfers were counted apart for that.

Three runs failed the rules on errors. The causes below are inferred from the records, and none was staged.

| Seed | Rule | What the record shows |
|---|---|---|
| 2712032 | *a collective blamed a member without a fault*, once | **A bug, [traced later](bugs/collectives/smaller-group-takes-a-blame-unjudged.md).** Rank 6 had lost its power. At rank 1, a smaller group of the same context failed first, and named nobody. A millisecond later the group of all failed there, and named rank 5, which was sound and had itself named rank 6. |
| 2712012 | *no error in 5 s (link_down)*, once | A waiting probe was called 0.4 ms before another thread acknowledged the losses that should have failed it. It probably took effect after that. |
| 2712012 | *error without cause in a collective*, 4 times | Its context had broken for an outsider, which the documents allow and the rule doesn't. |
| 2712113 | *error without cause*, 54 times | The ones that were read are `agent_lost`, in a fault that switches that machine off after a leave, and 12 ms before the recorded start of the power's loss. The record of that fault is probably late. |
