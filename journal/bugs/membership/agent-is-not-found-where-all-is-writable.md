# The agent was not found where everything is writable by all

**How it showed.** In a tree whose files all have the mode 777, as on file systems that have no modes, `orrery run` said that it could not find `orrery-agent`.

**Found by.** A tester of the fixes to the launcher and to security.

**Cause.** The search passed over whatever anybody could replace, even if that was true of the searching program too.

**Fix.** Modes don't count where anybody may write the searching program or library itself, since a stranger would then need no planted agent. Owners still count.

**Cost.** None.

**Test.** `Installation.ModesDoNotCountWhereEverythingIsOpenToAll`.
