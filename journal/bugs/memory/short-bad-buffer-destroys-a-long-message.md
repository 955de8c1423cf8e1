# Short bad buffer destroys a long message

**How it showed.** A receive of up to 8 KB, whose buffer has gone bad since the post, meets an eager message of over 8 KB while its rank computes. The receive fails with `bad_buffer` and the message is gone, but its send succeeds. With a good buffer, that receive would have got only the message's start.

**Found by.** The independent check of the core's promises, by a model.

**Likely cause.** src/core/match/deliveries.hpp: `Deliveries::is_tentative` goes by the shorter of the message and the buffer. So the message is released before the progress thread has made the copy.

**Fix.** None has been tried. The finder's idea: Go by the message's length. Or let api.md say that the 8 KB are those that the receive would have stored.

**Test.** The case of this name, which is marked as open.
