# An agent that died in the last farewells forgot how the job had ended

**How it showed.** A machine had rejoined, so only the agents could tell how the job had ended. One of them was killed or frozen after it had said farewell. The other launchers exited with the job's status, and its own with 1, saying that one of them was gone.

**Found by.** A tester of the operator's tools.

**Cause.** A farewell lets the others exit, but an agent told its launcher of the ending only when it exited itself. Its successor found nobody to ask.

**Fix.** The agent tells its launcher before its farewell, and again if the outcome changes. It is still replaced if it dies, as the others may not have heard it. The launcher keeps the status that an earlier agent knew, and that every machine had finished.

**Cost.** None. The successor still waits 15 s for the machines that have exited.

**Test.** `tests/cases/agent-that-dies-in-the-farewells-forgets-the-ending`.
