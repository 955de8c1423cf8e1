# A slow page holds back its rank's errors

**How it showed.** A peer read a page of a rank that took 7 s to come in. Another peer died meanwhile, and the rank's receive from it failed 6.7 s after the death.

**Found by.** The developer, from the list of known limits.

**Cause.** No report reaches a rank that is [held up](slow-page-of-one-rank-kills-the-agent.md), and no command is taken from it.

**Still open.** Those two rules are what keeps a stuck copy from landing after a completion, a withdrawal or the news of a loss. Nothing interrupts the copy, so the operation that owns it can never fail in time.
The others could, but an error must follow the news of its loss, and that must follow the completions of all that came from the peer before. Their payloads may be in the stuck copy, or wait behind it.
And a call that is made during the holdup would have to be taken, which lets a cancel or a withdrawal overtake the copy. Letting reports and commands pass one by one has not been tried. A late error was preferred to the risk of a late write.

**Test.** The case of this name, which is expected to fail.
