# A stuck write lands after the news of its writer's end

**How it showed.** A receive from a writer failed, the target repaired a word of the region, and the writer's stuck store then replaced it. That happened after a leave with 8 KB stuck in a porter, and after a death with 72 KB stuck in a lane from another machine.

**Found by.** A tester of holdups.

**Cause.** A leave makes no event, so nothing kept the errors that name the leaver from [passing the holdup](slow-page-holds-back-its-ranks-errors.md). And a lane begins a holdup only when it is closed. The loss or leave of one peer didn't close it, so the news went out until the lane was found stuck.

**Fix.** There are two rules. News of a peer's end starts in one of two places, `Losses::estrange` for every loss and `Losses::update` for a leave, and both first call `Puller::end_writes`. That fails the peer's writes, discards their slices, and closes any lane on which one has begun to land. A store that is still under way then holds its target up, with the peer as a late origin.
And `Endpoints`, through which every report passes, keeps back each `peer_left` that names a late origin, as it did each event and the errors behind that. A return or a successor always follows one of these.

A send that fails with `peer_left` is not such news. A peer that has only stopped receiving gives that error too, and its writes go on.

**Cost.** If a peer ends while a slice of its write is landing, or its target is declared stopped then, the two machines replace their connection, which delays their other transfers by a dial. That used to happen only at the return. A write that is unfinished when its origin leaves is no longer carried on.

**Test.** `tests/cases/stuck-write-lands-after-news-of-its-writers-end`. The simulation checks that no stuck store lands after such news. With `--holdups --leavers`, writers end while they are stuck, and a lane is found stuck only after 30 ms.
