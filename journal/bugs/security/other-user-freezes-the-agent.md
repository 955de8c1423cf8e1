# Another user could freeze an agent

**How it showed.** A user without the secret connected to the agent's local socket, and sent it the last descriptor of a TCP socket with unsent bytes and
`SO_LINGER`. The agent stood still for as long as that user chose, and its ranks were lost.

**Found by.** The audit of 99c9612.

**Cause.** The control thread closed the refused connection. That closed the descriptor in its queue, and the kernel lingered in that thread. Closing a listener
with such a connection in its backlog did the same, as did a rank's closing its connection to another user's listener.

**Fix.** All three go through `close_without_waiting`. A new thread takes the socket into a table of descriptors of its own, and exits with it. The kernel
doesn't linger for an exiting thread, and nobody waits for the rest. Two other ways were argued, and not measured. One lasting thread for all closes could be
held up for good, and the descriptors behind it would pile up. A socket in a private folder would keep others out altogether, but needs a writable folder that
all ranks share, and leaves files behind after a crash.

**Cost.** A short-lived thread for each connection of another user, of which the agent takes one a round, and one for each closing of a listener. A process that
can't start a thread closes the socket itself, as before.

**Test.** `tests/transport/public_socket_test.cpp`, and `tests/cases/other-user-freezes-the-agent`.
