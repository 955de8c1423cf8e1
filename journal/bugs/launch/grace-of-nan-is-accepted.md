# A grace of "nan" was accepted

**How it showed.** `orrery run --grace nan` started its job, with a time that the conversion to an integer leaves undefined.

**Found by.** A tester of the launcher.

**Cause.** The checks of a range ask whether a value is too small or too large, and NaN is neither.

**Fix.** Every option of `orrery` that takes a fraction refuses it.

**Cost.** None.

**Test.** `Run.ATimeMustBeANumber`.
