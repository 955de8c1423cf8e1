# Another job's zombie stores after its successor's address

**How it showed.** In one of 1,500 simulated runs of 14 machines, a rank's atomic landed at an endpoint of another job, after that endpoint had resolved the address of the rank's successor. The rank's machine had been paused and started again.

**Found by.** A sweep of the simulation under a changed failure detector. A review then staged it without that change.

**Cause.** [The rule for successors' addresses](killed-leavers-store-lands-after-its-successors-address.md) works by the peer's name. Each launcher of another job's machine has a record of its own, so the two starts have unrelated names.

**A wrong guess.** The check was first taken to be too broad, as the two starts are unrelated peers to another job. But the application has the new address because it knows better.

**Fix.** The endpoint notes the latest seat that an address has named for each machine of another job. The accesses of an earlier seat are refused with `bad_key`, and those under way are ended, as within a job. The answer to the address waits for a store that has begun.

**Cost.** About 64 B for each such machine that has rejoined, and one more look into a map that is mostly empty.

**Test.** The case of this name, and `Resolver.TheAddressOfALaterSeatInAnotherJobWaitsForAStuckStoreOfAnEarlierOne`.
