# A long freeze of a simulated machine tears a line of over 4 KB

**How it showed.** A simulated machine's process is stopped for 4 s while it writes a line of 40 KB to a pipe with a slow reader. That line is torn.

**Found by.** Reading, as what [the fix for shorter lines](long-freeze-of-a-machine-tears-lines.md) leaves.

**Cause.** A pipe takes only 4 KB in one piece, and the other machines take the turn at writing after 3 s.

**Fix.** None yet. A stop interrupts a write to a pipe only while that waits for room, so fc2768dc enlarged the pipe to 1 MB, waited for room first, and then wrote the line at once.
That kept lines of 5, 40 and 120 KB whole, and 400 MB took as long as before. It was undone, as [it could wait for ever](long-line-starves-beside-another-writer.md).
One process that prints for all machines would end it, at the price of another copy of all output.

**Test.** The case of this name, which is expected to fail.
