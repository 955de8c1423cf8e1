# A filter that passes acknowledgements gives late errors in a large job

**How it showed.** In the simulation, a path dropped all segments of one machine to another, while bare acknowledgements and datagrams passed. With 24 machines the errors came after 4.4 s, and with 70 after 15.

**Found by.** [A review of first contacts](../../reviewing-verbs-and-first-contacts.md).

**Cause.** Among many links, [the stream's own connection stands in for a knock](../../first-contacts.md#a-busy-agent-or-a-firewall). One that loses no packet is taken for that of a slow agent.

**Fix.** That excuse now needs a sign of delay within the last 1.5 s: either agent says that it is behind, or a pong is late or missing. Without one, the path gets knocks and redials as in a small job. [The options](../../slow-agents-and-dead-paths.md) are on a page of their own.

**Cost.** A stream that has stalled for half a second asks for a pong every 400 ms, until there is such a sign. Beside an agent that stays behind, this filter is still found only after 15 s.

**Test.** `tests/cases/links/filter-that-passes-acknowledgements-gives-late-errors`, and `FirstContacts.SoDoesAFilterThatOnlyTheIdleEndCanSee`.
