# A fetch waits behind payloads in the stream

**How it showed.** In the seed 8153397 of `--stops`, a message of 1 KB took 57 ms with a bound of 51.

**Found by.** The simulation, in 800,000 seeds.

**Cause.** Declined or pipelined payloads of up to 64 KB are fetched through the control stream, 256 KB at a time. Lanes to other machines kept a queue of 3 ms at the port, and the stream's socket was small, so it
carried 5 MB/s. The fetch of the small message waited behind those payloads, and so did the word that it had arrived.

**Why it is open.** 4a58578 sent payloads of over 8 KB to the lanes once 64 KB were wanted through the stream. That kept the bound, and was undone, since it
[lost live machines that had few descriptors](middling-messages-stall-for-want-of-lanes.md). Beside a block, it also made bursts of 16 KB two to four times slower.
It could be tried again if such payloads took only lanes that are up already.

**Test.** The case, which is expected to fail.
