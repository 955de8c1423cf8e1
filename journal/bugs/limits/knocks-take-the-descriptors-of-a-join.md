# Knocks take the descriptors of a join

**How it showed.** An agent is linked to seven machines and has 16 descriptors to spare. TCP to those is cut for under 2 s. `Endpoint::open` on its machine fails meanwhile, with "the agent has no descriptor or address space left". Before there were knocks it succeeded.

**Found by.** The independent test of the knocks, by a model.

**Cause.** Each stalled link keeps about seven knocks open, and Knocker::knock takes descriptors down to the last. They are only stopped by TcpNetwork::free_descriptors, when a connection to another machine lacks one. A redial reuses its own, and a local attach doesn't count.

**Fix.** No knock keeps one of an agent's last 64 descriptors.

**Cost.** An agent with so few left gives a stalled link up as it did before there were knocks.

**Test.** The case of this name.
