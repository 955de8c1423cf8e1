# A segment went on working in a context that another group had broken

**How it showed.** Two groups share a context, and a collective of the larger fails at a rank that is not in the smaller. Without a segment, the smaller one's next collective fails. With one, 1,000 of them succeed 6 s later, although the context is closed at both members. The group then breaks at a random later time, when one member first waits 5 ms for another, and that call fails at the early member and succeeds at the late one.

**Found by.** The independent test of collectives and layouts, by a model.

**Cause.** Another member's farewell closes the context in the agent and the matcher, but Session::closed_ has only what this endpoint has closed itself. So GroupState::look_for_losses (src/rank/collective/group_state.cpp) sees nothing, and a collective that is whole in the segment posts nothing that could fail, until SegmentProbes::look does after 5 ms.

**Fix.** A collective that has a segment begins by asking the matcher whether its context is closed. If so, it weighs that blame as if a receive had brought it.

**Cost.** One load for each such collective. Once any farewell has reached the endpoint, it also takes the lock once more. Not measured.

**Test.** The case of this name.
