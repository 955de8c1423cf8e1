# Two resets on a very slow link hold back the error of a stop

**How it showed.** On a link of 200 kbit/s, the connection is reset twice while a message of 256 KB is under way, and then its sender is stopped for 3.9 s. The send fails only once the whole frame has crossed, about 14 s after the stop.

**Found by.** The independent test of the fixes to windows, links and leaves, by a model.

**Cause.** By reading: from the third connection on, UnfinishedFrame keeps the frame's start, and the hello resumes behind its header. So Stream::amend_unsent refuses, and Sender::void_frames_after_stop can't void the frame.

**Fix.** None has been tried. It came with [the fix for noisy links](noisy-link-is-given-up-for-a-long-frame.md), which stays, as that false loss took only one fault.

**Test.** The case of this name, which is expected to fail.
