# Another job's zombie stores after its successor's address

**How it showed.** In one of 1,500 simulated runs of 14 machines, a rank's atomic landed at an endpoint of another job, after that endpoint had resolved the address of the rank's successor. The rank's machine had been paused and started again.

**Found by.** A sweep of the simulation under a changed failure detector. A review then staged it without that change.

**Cause.** [The rule for successors' addresses](killed-leavers-store-lands-after-its-successors-address.md) works by the peer's name. Each launcher of another job's machine has a record of its own, so the two starts have unrelated names.

**Left to try.** Let the endpoint note the latest seat that an address has named for each machine of another job. The responder would refuse the accesses of an earlier seat, and large writes under way would be ended, as within a job.

**Test.** The case of this name, which is expected to fail.
