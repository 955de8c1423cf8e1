# A window's target keeps answers for each origin

**How it shows.** Origins get with gaps from one rank behind a slow port, and send it long stores behind those gets. With three origins in each of 300 windows, the target grew by 285 to 299 MB, and by 99 MB without the stores. By the code, each origin beyond 512 in one window adds about 300 KB too. That was not run.

**Found by.** The work on [stores behind gets](mpi-puts-behind-gets-fill-their-target.md), by a model.

**Cause.** The target must keep either an answer or the records behind its request. Only the origins hold back, each by its share of 64 MB. That share is for one window, and is at least 128 KB.

**Why it is open.** These ways were argued, and not built:

- A share without a floor still leaves a record or two for each origin, and takes a round trip for each. A share across windows mends only that half.
- A store could pass a get that it doesn't overlap. That takes a search of all requests that are kept, and the stores that do overlap still wait.
- A target that stops receiving holds up the answers to its own gets, unless those have receives of their own.

**Test.** The case of this name, which is expected to fail.
