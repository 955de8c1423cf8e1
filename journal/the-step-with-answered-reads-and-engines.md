# The step with answered reads, and with two engines

These figures are of 8e0cc3fe beside 76aed371, on a virtual machine of 32 EPYC cores, in three alternating runs. They show all changes together, and no run had an error.
**The host held cores back for 42 to 56 s in the first and third run of the old code, and in the third of the new.** So only large differences count.

| ms added to the compute | 76aed371 | 8e0cc3fe |
|---|---|---|
| The full step, 3 x 8 | 182, 92, 83 | 94, 85, 113 |
| The short step | 13.6, 4.4, 4.3 | 4.3, 4.2, 9.1 |
| The ordinary step at 2 x 16 | 154, 103, 85 | 94, 85, 168 |
| The heavy step at 2 x 16 | 946, 1,107, 3,178 | 836, 719, 1,384 |
| The same with `ORRERY_ENGINES=2` | | 668, 578, 718 |
| 16 B one way within a machine, us | 0.49, 0.39, 0.50 | 0.34, 0.28, 0.57 |

No step shows a loss. The full step still adds about 90 ms, against an aim of 50, and the heavy one misses its 500 with two engines too.
[The run on real machines](the-tail-on-real-machines.md) has the table of where the time goes.
