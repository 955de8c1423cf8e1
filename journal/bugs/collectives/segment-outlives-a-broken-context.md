# A collective in shared memory hears late that its context is broken

**How it showed.** Two groups share a context, and a collective of the larger fails at a rank that is not in the smaller. Without a segment, the smaller one's next collective fails. With one, 1,000 of them succeed 6 s later, although the context is closed at both members. The group then breaks at a random later time, when one member first waits 5 ms for another, and that call fails at the early member and succeeds at the late one.

**Found by.** The independent test of collectives and layouts, by a model.

**Likely cause.** Another member's farewell closes the context in the agent and the matcher, but Session::closed_ has only what this endpoint has closed itself. So GroupState::look_for_losses (src/rank/collective/group_state.cpp) sees nothing, and a collective that is whole in the segment posts nothing that could fail, until SegmentProbes::look does after 5 ms.

**Fix.** None has been tried. The finder's idea: Let a ClosedNotice count as a disturbance, and let look_for_losses or Collective::begin see the contexts that others have closed.

**Test.** The case of this name, which is marked as open.
