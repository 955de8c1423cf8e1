# A rank without memory hangs behind a full ring

**How it showed.** A rank has spent its reserve, and its agent has more for it than their ring holds. None of its earlier requests ends, nor does a drop.

**Found by.** The developer, while fixing starved-rank-hangs-in-dropping-an-earlier-send.

**Cause.** The completions were still with the agent, behind arrivals that the rank had no memory to read.

**Fix.** [Previews](starved-rank-hangs-in-dropping-an-earlier-send.md) pass those arrivals.

**Cost.** That of the previews: one comparison for each report, and a new layout of the channel. The time was not measured.

**Test.** The case of this name, which fails without the fix.
