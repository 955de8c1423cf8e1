# A server refused new jobs after 65,534 of them

**How it showed.** Short jobs each sent one message to a server, and left. After 65,534 of them, every later one was told that the server's machine could not be reached. Its agent had grown to 212 MB.

**Cause.** Each machine of another job had a record and a 16-bit name for good.

**Fix.** Past 16,384 such names, the Sweeper gives back the oldest that nobody can have any more. The machine's endpoints must all have left, and its link must have been lost for 30 s. No message or claim from it may wait, no group may have one of its endpoints or be about to, and no event may ever have named one. The ledger's lines are blanked first. The library now holds its lock from resolving an address until it has enrolled the member, so the agent always knows that a name is in use.

**What remains.** A name that an event has used is never given back, since an application may keep the event. Nor is one that a new agent has inherited in use, since a survivor enrolls its groups again only when it next uses one. [limits.md](../../../docs/limits.md#budgets) says so.

**Cost.** At most once a second, and only while names are short, the agent walks its records and waiting envelopes. The address of a leaver that has been forgotten gives `peer_unreachable`, as it does at any machine that never knew it, and not `peer_left`.

**Test.** The `LastName` tests, in the simulated world with one name left. With real processes it takes 12 minutes to show. Run so after the fix, all of 68,000 jobs sent their message, and the agent stayed at 62 MB.

**Found by.** A tester of the core.
