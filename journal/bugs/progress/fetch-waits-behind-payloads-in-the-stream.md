# A fetch waited behind payloads in the stream

**How it showed.** In the seed 8153397 of `--stops`, a message of 1 KB took 57 ms with a bound of 51.

**Found by.** The simulation, in 800,000 seeds.

**Cause.** Declined or pipelined payloads of up to 64 KB are fetched through the control stream, 256 KB at a time. Lanes to other machines kept a queue of 3 ms at the port, and the stream's socket was small, so it
carried 5 MB/s. The fetch of the small message waited behind those payloads, and so did the word that it had arrived.

**Fix.** The source writes such payloads only as fast as the connection takes them: once 16 KB of them are unsent, further fetches wait in its `AnswerQueue`, short ones first. If other frames have a backlog, the payloads
may have as much. The message takes 20 ms. The burst itself [is no faster](burst-in-the-stream-is-late-beside-blocks.md).

An earlier fix, 4a58578, sent payloads of over 8 KB to the lanes. It was undone, since it [lost live machines that had few descriptors](middling-messages-stall-for-want-of-lanes.md), and it did nothing about shorter ones.
Using only lanes that are up would not have helped here, where none is.

**Cost.** A burst of fetched payloads takes a system call for every 16 KB, or for each payload if they are longer.

**Test.** The case, and `FetchesInTheStream.ASmallOneDoesNotWaitForAllTheAnswersToOthers`.
