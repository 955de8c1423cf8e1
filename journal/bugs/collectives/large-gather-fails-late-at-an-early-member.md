# A large gather failed late at a member that had entered early

**How it showed.** In a group of 132 on 66 machines, one member dropped a gather. A second that entered it got no error until the others entered too. Seven of nine such members had none after 6 s.

**Found by.** The independent check of a changed test, by a model.

**Cause.** Above 128 members a farewell goes to a few neighbours, and only those that had entered passed it on. Above 64 machines, a member that waits asks only its partner. On fewer it asks four others a second, which is little among thousands.

**Fix.** The watchdog of a member passes a farewell on, to the members a power of two away, whatever the application is doing. A member that makes the group later passes it on then. That reaches 4,000 members in six hops of at most 125 ms each.
A farewell names a context and no group, and [says only whether that is large](late-member-passes-a-rows-failure-to-all-rows.md). It follows the smallest large group of that context which has its witness.

**Argued and not built.** A member that fails could tell all others. But all members often fail at once, as after a timeout, and that would link every two machines. Each member that waits could ask one chosen member. That links one machine to all in any long wait, with no failure.

**Cost.** A failure now always sends the two dozen farewells from each member that it sent only when all had entered. Nothing is sent without a failure. Members that have not made the group can't pass anything on, which is [still open](large-gather-fails-late-before-most-have-its-group.md).

**Test.** The case of this name, and `FarewellRelay.*`.
