# A small message is late in rare seeds

**How it showed.** In the seed 7470457, a message to another job took 79 ms with a bound of 57, amid a burst of large transfers at 1 Gbit/s. In 8153397 of `--stops`, one of 1 KB took 57 ms with a bound of 51.

**Found by.** The simulation, in 800,000 seeds.

**Cause.** Not traced. In the first, the envelope itself arrived late.

**Why it is open.** No fix has been tried.

**Test.** The case, which is expected to fail. It is only those seeds.
