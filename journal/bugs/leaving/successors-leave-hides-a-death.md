# A successor's leave hid its predecessor's death

**How it showed.** A rank was killed and restarted, and its successor left. A machine that had no link to theirs, and gave that one up in a cut, was never told of the death, so its wildcards went on waiting.
The seeds were 5111778, and 5007597 with `--stops`.

**Found by.** The simulation, once [a leaver in a slot no longer excused every loss in it](../../restoring-the-simulations-checks.md).

**Cause.** The [news of a leave](leaver-reported-lost-when-its-machine-goes.md) names only a slot, and is taken to be of the slot's first start. The leaver's own agent sent it for any start.

**Fix.** For a later start the news says that the slot has been filled again, as that of every other machine did already.

**Cost.** None measured. Such a machine reports the slot lost even if every start in it has left.

**Test.** `UnlinkedLeaver.DoesNotHideThatItsPredecessorDied`.
