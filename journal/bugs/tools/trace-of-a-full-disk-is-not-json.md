# The trace of a full disk is now and then not JSON

**How it showed.** `trace-of-a-full-disk-shows-a-hang` failed once on a busy host, as `jq` met an invalid number. The file was not kept.

**Found by.** A run of all the tests.

**Cause.** By reading: the mark at a recording's end has the time of the first lost event, which a rank may have dated back. An operation then ends before its post, and a negative time was printed with two signs.

**Fix.** No operation ends before its post, and no time is below 0.

**Cost.** An operation that is dated to end before its post is drawn with no length.

**Test.** `Timeline.ARecordingThatWasCutBeforeItsLastPostHasNoNegativeTimes`, which fails without the fix.
