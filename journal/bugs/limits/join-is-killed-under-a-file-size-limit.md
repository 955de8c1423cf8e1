# Joining was killed under a limit on the size of files

**How it showed.** Under any `ulimit -f` below 64 GB, every program that joined was killed by SIGXFSZ.

**Found by.** The audit of 99c9612.

**Cause.** The allocator's arena is a file in memory, and to give it a length past the limit raises that signal.

**Fix.** The limit is looked at first. The arena settles for less, and anything else that does not fit gives an error that names `ulimit -f`.

**Cost.** The arena is smaller under such a limit.

**Test.** The case of this name.
