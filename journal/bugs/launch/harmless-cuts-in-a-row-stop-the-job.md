# Harmless cuts in a row stopped the job

**How it showed.** A link was cut for 1.5 s and up for 0.56 s, ten times over. The ranks saw no error, but in 3 to 6 of 32 jobs the launchers said that a machine was gone, and stopped the job.

**Found by.** A tester of the operator's tools.

**Cause.** A launcher dialled its hub once in 2 s, and the kernel repeated that once. The old connection was in TCP's back-off. So every lull could be missed, until 15 s of silence ended the link.

**Fix.** After 1.1 s of silence a launcher begins a dial every 0.2 s, and they overlap. The first that succeeds ends the others, and so does a word on the old connection.

**Cost.** Five dials a second, and up to ten more descriptors, for as long as the hub is silent.

**Test.** `tests/cases/harmless-cuts-in-a-row-stop-the-job`.
