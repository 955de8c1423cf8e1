# A first contact failed for a stop that was long past

**How it showed.** A server was stopped for 4.5 s, and ran again. From then on, the first send of every new job that was given its address failed with `peer_stopped`.

**Cause.** Each stop begins a new life of an endpoint, and an address doesn't tell the life. The agent guessed it, and took the true one in the first roster for news of a stop.

**Fix.** The first roster corrects the guess without a loss. No message or access leaves before that roster, so none was meant for the earlier life, and none has come from it. The job's own ranks are as before: every machine must hear of their stops.

**Cost.** None.

**Test.** `tests/cases/first-contact-fails-for-a-stop-long-past`, and `Resolver.AStopThatWasOverBeforeTheFirstContactIsNoLoss`.

**Found by.** A tester of the core.
