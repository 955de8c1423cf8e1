# A window never opened for eager payloads

**How it showed.** In a job of 9 machines, 24 messages of 64 KB that were sent with a wish for eager went one to a round trip. A halo behind them took 85 ms, with a bound of 56.

**Found by.** The simulation, in seeds 22011133 and 32001391 of `--flaps`.

**Cause.** A payload of over 8 KB leaves 16 KB of the stream's window free, and the window grew only while half of it was in use. So a window of just over twice a payload's length
neither took a second one nor grew. Which lengths that meets depends on the first window, and so on the job's size.

**Fix.** When such a payload comes back, the reserve doesn't count as room that it could have used.

**Cost.** A window that carries such payloads may grow 16 KB further. No time was measured outside the simulation.

**Test.** `Fairness.EagerPayloadsOpenTheWindowThatTheyWaitFor`.
