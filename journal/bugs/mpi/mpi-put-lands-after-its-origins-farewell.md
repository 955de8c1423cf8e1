# A put landed after its origin's farewell

**How it showed.** Amid a long put over a link of 8 Mbit/s, the agent loses its origin's messages but not its windows. The origin gives its target up, and bids it farewell. The target's `MPI_Recv` reports the loss, and it writes its part afresh. In the next second, about 1 MB of the put overwrote that, in 3 of 3 runs.
The case forces that split by closing one connection. [A stop of about 3.5 s](mpi-rank-is-lost-to-messages-but-not-to-windows.md) brings it about by chance.

**Found by.** A review of the suspected losses, by a model.

**The first guess was wrong.** It was that a lost rank could store once a cut has healed, since the agent serves a peer that is back, and no such loss changes a window's key. That takes an origin which knows of no loss, as in a job of over 64 machines where the two had no link. It can't happen:

- A machine that gives another up raises their epoch (`Links::end_epoch`), whether or not they had a link.
- No connection carries frames unless both ends have the same epoch, and the other machine gets there only by losing this one in turn (`Links::accept`, `Detector::follow_into_epoch`).
- Its endpoint then refuses writes until the return is acknowledged, and `Exchange::take_events` has given the target up for good by then.

**Cause.** The windows changed their keys only for a loss that they took over from the messages. If the farewell came first, they knew of the loss already, though no agent had ended that origin's writes. A write that its origin drops goes on to its end.

**Fix.** `Window::shut_out` changes the key for every loss that is not the agent's verdict: a farewell, a failed operation, or a neighbour's gate that is found shut. The case shows only the first.
Sending the farewell after the origin's writes have ended was argued and dropped, since the target's error would wait for them.

**Cost.** Such a loss pins each window's memory again, and survivors repeat the reads and writes that were under way. That was not timed. A death, a stop or a cut costs nothing more.

**Test.** The case of this name.
