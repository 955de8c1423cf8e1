# A freeze after scattered leaves failed wildcards in a large job

**How it showed.** On 66 machines, an agent froze just after the leave that made its leavers 18 runs. Some 50 of 65 wildcards failed for that leaver.

**Found by.** The independent test of the fixes, by a model. It was a regression of [the news in runs](../team/eighth-generation-links-every-two-machines.md).

**Cause.** The notices told of only 17 runs. The machine asked all others for a link, but the leave did not wait for those.

**Fix.** Such a leave opens the links itself, and waits for them as it does for the neighbours. The loss of one of those machines doesn't fail it.

**Cost.** That one leave waits for a handshake with every machine.

**Test.** The case of this name.
