# A receive outlasts a cut of TCP alone

**How it shows.** Two machines have talked, and their link is idle. TCP between them is cut, while heartbeats pass. A receive that names the peer has no result after 7 s.
Once the peer posts its send, both fail within 5 s of that. So the receive waits no longer than it would have without the fault, plus those 5 s.

**Found by.** A tester of the core, as a lead.

**Whether an error is owed.** It is. Promise 4 counts from the later of the fault and the receive's own post, and excepts neither idle links nor cuts that let datagrams pass.

**Cause.** A lease is kept by datagrams, and only a stream that awaits an acknowledgement is timed.

**Why it is open.** Nothing was built. TCP's keepalive counts in whole seconds, and with the 4.4 s that new connections get it would be late.
A frame that asks for an acknowledgement would have to cross each such link about twice a second, and wildcards would need it on every link. That undoes [leases that wake nobody](leases-that-wake-nobody.md), which large jobs need.

**Test.** The case, which is expected to fail, and `ConnectionProgress.AReceiveFailsOnceItsSendMeetsACutOfTcpAlone`.
