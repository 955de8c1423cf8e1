# A lone program that was killed in its join left its agent behind

**How it showed.** A program that was started by itself was killed after it had started its agent, and before it had attached. The agent stayed for two minutes, and held the program's standard error, so a pipeline did not end.

**Found by.** A tester of the operator's tools.

**Cause.** An agent without an owner waits 120 s for a rank, unless it knows that rank's process and finds it gone. Only ranks under PMIx named theirs.

**Fix.** A lone program names its own process, whether it joins or opens an endpoint. An agent that endpoints share still waits, as others may be about to attach, but it holds nobody's output.

**Cost.** None.

**Test.** `tests/cases/lone-program-killed-in-its-join-leaves-its-agent`.
