# A stuck courier hung every rank of its machine

**How it showed.** A rank received a block into memory of which one page took 12 s to come in. After a second its machine stopped. A bystander's 8 bytes hung for 11 s, and then failed with `agent_lost`.

**Found by.** The audit of 99c9612.

**Cause.** A copy worker waited for the courier's pipe. After a second without progress the connection was replaced, and `Lane::close` made the control thread wait for that worker.
With spare cores, the control thread also took lanes' turns itself.

**Fix.** `Lane::close` never waits. A turn in progress ends its step and closes the socket, and until then the sessions of its slice are in [a holdup](slow-page-of-one-rank-kills-the-agent.md).
Their transfers rest, so that no second lane gets stuck on the same page. What the late step has stored of a write is counted afterwards, and not fetched again.
Porters take the turns that the control thread took, and also step in when every copy worker has been in its turn for 40 ms. The bystanders' worst round trip took 5 ms.

**Cost.** A transfer whose lane was in mid-turn at a reset may wait for one more tick. [Others' blocks](blocks-wait-behind-a-slow-page.md) needed a further fix.

**Test.** `tests/cases/stuck-courier-hangs-every-rank-of-its-machine`.
