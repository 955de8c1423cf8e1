# The wait for a cancelled send needed its receiver

**How it showed.** A rank cancelled a synchronous send and waited for it, while the receiver computed. The wait ended only in the receiver's next MPI call. MPI says that it is local. Under a plain `mpirun` the same program never ends, since Open MPI cancels no send.

**Found by.** A look at why [cancels of sends to oneself](mpi-cancel-of-a-send-to-oneself-settles-late.md) hung.

**Cause.** The receiving rank answered a recall, not its agent. It could claim only the first in line of a sender's messages with one tag, so it refused any other.

**Fix.** The agents do it, and the ranks' recalls are gone. A send that is still in its line, or comes back from a receiver at its cap, ends at its own machine. For one that is parked, a new frame asks the receiver's agent to drop the envelope with that ticket.
If that has matched, nothing happens, and the transfer ends by itself. So matching decides, in one place, between the cancel and the receive.

The interface has no new call. `Request::cancel` does this only in the contexts that MPI uses.

Two other ways were argued, and not built. Dropping the native request leaves the sender unsure whether the message was received, and fails the receive that matches it.
A thread in each rank that answers would have to claim all earlier messages of that sender, and keep a second queue of unexpected ones.

**What remains.** A synchronous or large send whose message a matched probe has taken is past cancelling, and ends with `MPI_Mrecv`. MPI says so of the synchronous one.

**Cost.** The control stream has a new frame, within wire version 7. The receiver [keeps an index by ticket](mpi-cancels-behind-a-kept-send-stall-other-ranks.md) once it has had a recall.
A standard send whose bytes have already left is no longer cancelled, even if the rank has yet to see that it has finished.

**Test.** The case of the same name, and `Recalling.*`. The simulation's checks require that no receive gets a message that was taken back.
`MpiSurvivors` counted on a refusal of the second in line. Its cancel that races a loss must now fail or take effect, and one after the loss must fail.
