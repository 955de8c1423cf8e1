# Each halo that had stayed behind waited for a porter

**How it showed.** Larkspur's step ratio on three machines of eight ranks rose from 1.02 to 1.41 with spare cores, and from 1.19 to 1.99 without. Each agent handed 19,000 copies to a porter in a step,
where its reads account for 11,500.

**Found by.** The developer, while tracing that slowdown.

**Cause.** Two fixes met. In a backlog, [payloads stay behind](halo-waits-behind-small-messages.md), which a third of Larkspur's halos do. The `Puller` wrote each of them into its rank by itself, and
[a porter](../memory/slow-page-of-one-rank-kills-the-agent.md) makes each such write. Had it come eagerly, it would have gone with its completion, for the rank to place or the agent to write in a batch.

**Fix.** A payload of up to 8 KB that has stayed behind goes with its completion too. The porter gets 11,500 copies again.

**Cost.** If such a receive's buffer is unmapped after the post, its message is lost and the receive says so, as with an eager one. Before, the send failed as well.

**What remains** is most of the slowdown, and is the price of those two fixes. The table has the CPU time of the control thread and its porter, for one machine and step. They are single runs of two machines with four ranks and
four cores each, on a host too busy for step ratios.

| | CPU time | Copies by a porter |
|---|---|---|
| Before the porters | 125 to 135 ms | 0 |
| With porters | 200 ms | 5,800 |
| With payloads that stay behind | 258 ms | 9,100 |
| With this fix | 228 ms | 5,900 |

A stream also counts as backed up when the agents are what holds it back, and not the link. Fetching then adds to their work. On loopback, with 24,000 halos posted at once on each of two machines, the last took 102 to 158 ms before
either fix, 141 to 276 ms with porters, 261 to 299 ms with both, and 221 to 286 ms now. Those runs were traced, on the same busy host.

**Test.** `Collector.PayloadsThatReceivesFetchGoWithTheirCompletions`.
