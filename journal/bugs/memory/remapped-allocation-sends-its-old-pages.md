# A remapped allocation sent its old pages

**How it showed.** A program mapped a file over an `Allocation`, and sent that buffer. Both ends succeeded, and the receiver held the old pages' bytes.

**Found by.** A tester of the client libraries.

**Cause.** The agent takes any address in the arena's range for its own mapping of the arena's file.

**Fix.** A post or an exposure in that range asks the kernel whether it still shows the arena, and fails with `bad_buffer` if not. [What comes after the call](region-keeps-the-old-pages-of-an-allocation.md) is the agent's to see.

**Cost.** One system call for each post from the allocator's memory.

**Test.** `tests/cases/remapped-allocation-sends-its-old-pages`.

**Since.** The agent now [looks for itself](remote-read-sees-replaced-pages.md) before every use of its own mapping. So the library's check and its system call have gone, and the new pages are sent.
