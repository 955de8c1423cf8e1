# Dead peers leave live ones no room for buffer-only sends

**How it showed.** A rank made buffer-only sends to eight stopped ranks until it was refused. One of 1 MB to a live rank then got `try_again`. That lasts until the losses are reported.

**Found by.** A reading of the documents against the contract, by a model.

**Cause.** The copies for a silent peer are needed if it comes back within 2 s, and they count against the one budget. After n such peers, a live one has about 2 / n² of the last eighth.

**Still open.** Nothing was built. Three ways were worked out:

| Way | Why not |
|---|---|
| Leave a silent peer's copies out of the budget | A program could then hold a budget for each peer that is paused. |
| Refuse sends to a peer that has not answered for a while | The budget fills in some tens of ms, before a silent peer can be told from a slow one. |
| Share the last eighth out more slowly | The best such rule gives the 33rd peer about 27 KB in place of 14, and the second far less than now. |

While one peer may take seven eighths and the total is fixed, some number of silent peers leaves a live one less than any given message. A plain `send` is not affected.

**Test.** The case of this name, which is expected to fail.
