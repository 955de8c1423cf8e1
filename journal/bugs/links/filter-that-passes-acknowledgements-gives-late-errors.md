# A filter that passes acknowledgements gives late errors in a large job

**How it showed.** In the simulation, a path dropped all segments of one machine to another, while bare acknowledgements and datagrams passed. With 24 machines the errors came after 4.4 s, and with 70 after 15.

**Found by.** [A review of first contacts](../../reviewing-verbs-and-first-contacts.md).

**Cause.** Among many links, [the stream's own connection stands in for a knock](../../first-contacts.md#a-busy-agent-or-a-firewall). One that loses no packet is taken for that of a slow agent.

**Fix.** None. Real knocks find this filter, but their load made crowded machines lose live peers.

**Test.** `tests/cases/links/filter-that-passes-acknowledgements-gives-late-errors`, which is marked as open.
