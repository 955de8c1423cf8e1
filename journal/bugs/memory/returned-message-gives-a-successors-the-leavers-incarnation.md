# A returned message gave a successor's the leaver's incarnation

**How it showed.** A leaver's short message went back, as its buffer went bad during the copy. The successor's message, which waited too, was then received with the leaver's incarnation in its completion.

**Found by.** The independent test of the core, by a model.

**Cause.** [The message came back](short-buffer-that-goes-bad-late-destroys-a-message.md) as a fresh arrival. It was no orphan any more, and overwrote the incarnation of all kept messages of that rank.

**Fix.** An orphan comes back as an orphan, and leaves the peer's record as it is.

**Cost.** None.

**Test.** The case of this name.
