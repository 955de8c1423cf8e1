# A short stop is taken for a long one after stopped clocks

**How it showed.** A machine was paused for 3.5 s with its clock, woke for 9 us, in which a rank attached, and was paused likewise for 1.5 s. Then that rank was stopped. Another machine reported it as stopped 0.34 s later. The seed is 7542756.

**Found by.** The simulation, once in 800,000 seeds.

**Cause.** Not traced. The agent probably learns of both pauses only afterwards, and adds both to the rank's silence.

**Why it is open.** No fix has been tried.

**Test.** The case, which is expected to fail. It is only a seed.
