# A dead key read again after its endpoint was gone

**How it showed.** An endpoint withdrew a region and was destroyed, and its process stored the old key in new records. A neighbour's next read with that key succeeded.

**Found by.** The audit of 99c9612.

**Cause.** A direct read trusts a word of the owner's memory that holds the key. The words were on the heap, and went back to it with the endpoint. Readers hear nothing of a clean
leave, so they kept the address.

**Fix.** The words have pages of their own, which are emptied with the endpoint and never unmapped. A forked child gets them empty too.

**Cost.** An endpoint that has exposed anything leaves 4 KB of address space behind for each 512 regions that it had at once, and no memory.

Direct reads have [since been removed](direct-read-hangs-in-a-stopped-neighbours-slow-page.md), and the words with them.

**Test.** It is the case of this name.
