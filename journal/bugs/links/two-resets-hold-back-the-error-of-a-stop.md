# Two resets on a very slow link hold back the error of a stop

**How it showed.** On a link of 200 kbit/s, the connection is reset twice while a message of 256 KB is under way, and then its sender is stopped for 3.9 s. The send fails only once the whole frame has crossed, about 14 s after the stop.

**Found by.** The independent test of the fixes to windows, links and leaves, by a model.

**Cause.** By reading: from the third connection on, UnfinishedFrame keeps the frame's start, and the hello resumes behind its header. So Stream::amend_unsent refuses, and Sender::void_frames_after_stop can't void the frame.

**Fix.** A hello gives the kept part apart from the frame's start, with the connection in which it came. It also names the last connection before which its speaker had frames to void. Both ends forget a part that is older. A flag for the present connection alone would not do: if the answering hello were lost, the old header would be joined to the rest of a frame whose send had failed. The error now came after 4.5 s.

**Cost.** A hello has 16 more bytes.

**Test.** The case of this name.
