# Wildcards failed for good after a stop without peers

**How it showed.** A process whose endpoint has FI_RMA is stopped for 5 s before it has any peer. Afterwards a new process meets it and sends five messages, which all succeed. Every receive from any source then fails with FI_ENETDOWN, though its message is there. At 1eade504 all five succeeded.

**Found by.** The independent test of the fixes to the provider, by a model.

**Cause.** [The reader of notices](provider-write-completions-end-after-a-stop-or-a-new-agent.md) made a lasting loss of each that it acknowledged after a stop, even of one that named no member.

**Why the checks missed it.** The case of that fix counts an error as an entry.

**Fix.** Such a loss lasts only if its peer is a member, or is inserted later without having returned.

**Cost.** None.

**Test.** The case of this name.
