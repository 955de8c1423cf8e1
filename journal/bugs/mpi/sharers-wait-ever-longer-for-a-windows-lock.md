# Sharers waited ever longer for a window's lock

**How it showed.** With no fault, a holder of a shared lock waited for six sharers, round after round, while an exclusive request waited. Each held for 0.2 s. Their wait
for the lock grew by up to 1 s with a round, to 3.3 s in the eighth. Before [the fix for starvation](mpi-window-lock-starves-its-waiters.md) it stayed at 0.64 s.

**Found by.** A tester of the latest fixes to MPI and the tools.

**Cause.** Each holder that was let in before the last overtaker added to the wait, also those that were overtakers of the same round.

**Fix.** All shared requests that wait now overtake together. What holders add to the wait is at most the longest of their holds.

**Cost.** None that was seen. The wait still grows with the holds, so also where each holder keeps the lock until the next has it. The lock can't tell that from long holds.

**Test.** `tests/cases/sharers-wait-ever-longer-for-a-windows-lock`, `WindowLocks.RoundsOfSharersWaitNoLongerThanTheFirst` and `WindowLocks.HoldersThatLeaveLateAddOnlyTheLongestHoldToTheWait`.
`WindowLocks.ManyStaggeredSharersStarveNoWriter` guards the other side.
