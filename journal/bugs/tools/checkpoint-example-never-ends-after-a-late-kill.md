# The checkpoint example never ended after a late kill

**How it showed.** A rank of `examples/checkpoint.cpp` was killed in the last allreduce. Some ranks got the answer and left. The others waited a minute in the roll call, failed, and were restarted, for ever.

**Found by.** A tester of the operator's tools.

**Cause.** A collective can succeed at one member and fail at another. The example's ranks left on their own success, and its roll call waited for leavers to return.

**Fix.** A rank saves the answer in the folder before it leaves. A roll call that misses a rank takes the answer from there, if there is one.

**Cost.** One small file more.

**Test.** The case of the same name.
