# A stuck write landed after its target was reported back

**How it showed.** A write or atomic was stuck in a slow page of its target. A cut, or a stop of that rank, made it fail. The origin was told that the target was back, went on, and only then the store landed.

**Found by.** The simulation, once it could hold up copies at random.

**Cause.** A [holdup](slow-page-of-one-rank-kills-the-agent.md) kept reports from the slow rank, but not news of that rank from others. Nothing interrupts the store, so the news has to wait.

**Fix.** An endpoint notes the machines from which a store may yet land: by a porter, or by a lane that was closed in mid-turn. While there is one, a stopped rank stays stopped, and a new link's roster leaves the rank
out for that machine, to which it stays lost. The machine's other ranks are back at once. A long write that fails for another reason, such as a withdrawal, now ends only after its stuck slice.

No command is taken from a rank that stays stopped in this way, so it can't begin anything.

**Cost.** The return comes when the page does.

**Test.** `StuckStore.*`, `HeldUp.ItStaysStoppedUntilAFailedAtomicHasLanded`, `simulate --holdups`, and the case of this name.
