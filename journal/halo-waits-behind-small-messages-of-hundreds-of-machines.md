# A halo waits behind the small messages of hundreds of machines

**How it showed.** At 1 Gbit/s, 499 machines each exchange eight messages of 8 KB with one machine. Halos that follow take up to 1.95 of their bound. With 320 machines it is 1.2, and with 200 they are on time.

**Found by.** The developer, while fixing a related bug.

**Cause.** A small message needs no handshake, so the first on each link goes eagerly. That is 4 MB, or 33 ms, which no port's window knows of. The slices of the other seven queue on top.
They are then probably taken for silent after 25 ms, which opens the window further, but that was not traced.

**Fix.** None yet. [A first window that shrinks with the job](halo-waits-behind-eager-payloads-of-many-machines.md), and sending the other seven by the lanes, brought the halo down from 185 ms to about 100.

**Cost.** None of its own.

**Test.** `tests/cases/halo-waits-behind-small-messages-of-hundreds-of-machines`, which is expected to fail.
