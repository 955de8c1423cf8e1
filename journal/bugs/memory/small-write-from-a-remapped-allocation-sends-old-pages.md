# A small write from a remapped allocation sent the old pages

**How it showed.** A write or send of 4 KB, from pages that had been mapped over an `Allocation`, succeeded with the old pages' bytes.

**Found by.** A tester of the fixes to the library and the launcher.

**Cause.** [The first fix](remapped-allocation-sends-its-old-pages.md) left out data that is short enough for the library to copy. But the agent reads even that, for a write, a synchronous send or a burst.

**Fix.** Data of any length is checked.

**Cost.** One system call for a small send from the allocator's memory.

**Test.** `tests/cases/small-write-from-a-remapped-allocation-sends-old-pages`.

**Since.** The agent now [looks for itself](remote-read-sees-replaced-pages.md) before every use of its own mapping. So the library's check and its system call have gone, and the new pages are sent.
