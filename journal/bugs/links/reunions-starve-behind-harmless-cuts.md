# Reunions starved behind harmless cuts

**How it showed.** The halves of a job of 300 machines were cut apart. After the heal, the path had cuts of 2 s in every 3.2 s. A minute later, 28,222 of 45,000 losses still stood.

**Found by.** The audit of 99c9612.

**Cause.** Each lost machine was challenged at one tick in 64, always at the same phase, so the same turns fell into every cut.

**Fix.** The regular turns stay, and extra ones are drawn by lot, which no rhythm of cuts can match. There is a draw at one tick in eight, and at every tick for a second after a live machine's echo has shown that a cut has ended. Moving the regular turns instead would have doubled the longest wait after a plain heal.

**Cost.** An eighth more challenges to lost machines, and twice as many in such a second. Reunions may come that much closer together.

**Test.** The case, and `ReunionTurns.NoRhythmOfCutsSwallowsAllTheTurnsOfAMachine`.
