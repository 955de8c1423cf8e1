# A black hole on a very long link gets no later

This is a guard, and no bug. [The case at 400 ms](black-hole-on-a-very-long-link-gives-late-errors.md) is expected to fail, so it would not notice if its errors took 8 to 13 s again. A review by a model asked for this one, which must hold them to 7 s.

**Cost.** None.

**Test.** The case of this name.
