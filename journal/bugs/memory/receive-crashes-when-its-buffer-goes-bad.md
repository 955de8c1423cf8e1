# A receive crashed when its buffer went bad

**How it showed.** A program posted a receive, and took away the buffer's right to be written. With a message of up to 8 KB, the process died of SIGSEGV if it was waiting when that came.
If it was not, the receive failed with `bad_buffer`, in the same words as one that is refused and takes no message, and the next receive got the sender's next message.

**Cause.** The library checked the pages at the post, and copied into them much later.

**Fix.** It checks them again before the copy. A receive that has used up its message says so in its error, whoever found the buffer bad.

The message can't go back, as later ones may have matched meanwhile. To [write it before it is let go](bad-buffer-destroys-a-confirmed-message.md), as for longer ones, would take the agent's control thread
about 8 us for each small message, where promise 5 allows 1.

**Cost.** One system call for each page of a payload that the library copies.

**Test.** `BadInput.ASmallReceiveWhoseBufferHasGoneBadLeavesItsMessageOrSaysThatItIsLost`.

**Found by.** The developer, while trying to break the fix for bad buffers.
