# A wildcard forgot an idle group under a new agent

**Found by.** A tester of the core.

**How it showed.** An endpoint had two groups in one context, and its agent was replaced. A wildcard that was posted through one went on waiting when a member of the other died.

**Cause.** A group's members were enrolled with a new agent only at that group's next use.

**Fix.** The first use of any group enrolls the members of all.

**Cost.** That use takes one command for each member of each live group, and one for each group of the world.

**Test.** The case.
