# Another user could take the agent's name

**How it showed.** Programs that are started by hand with one secret find their agent under a name that is the same at every run. Another user read it in
`/proc/net/unix`, and took it afterwards. From then on `Endpoint::open` failed for that secret on that host.

**Found by.** The audit of 99c9612.

**Cause.** Abstract names are public and have no owner, and the election knew only one. Its connection also waited for ever at a listener with a full backlog.

**Fix.** A process that can neither take the name nor reach an agent of its user there within 2 s starts an agent of its own, under a random name. That covers a
squatter who listens, who doesn't, or whose backlog is full. A sequence of names would only have been taken one by one. Endpoints at different agents talk by
address, as on different hosts.

**Cost.** While the name is taken, each process's first `Endpoint::open` takes 2 s longer, and each has an agent to itself.

**Test.** `Placement.EndpointsTalkThoughSomebodyElseHoldsTheirAgentsName`, and `tests/cases/other-user-squats-on-the-agents-name`.
