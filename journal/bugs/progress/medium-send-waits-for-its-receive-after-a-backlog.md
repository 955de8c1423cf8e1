# After a backlog, a send of 64 to 256 KB waits for its receive

**How it showed.** Sends of 80 KB finish without a receive on an idle link. Those that leave while the receiver's agent pauses for a second wait for their receives for good, with its budget mostly free. So a program that waits for such sends first works until one short pause, and then hangs.

**Found by.** The independent test of the last fixes to teams and to matching without memory, by a model.

**Cause.** Selector::choose in src/core/message/selector.cpp proposes eager above 64 KB only for StreamLoad::idle, and its fallbacks are not `collectable`.

**Fix.** A message that would have been eager on an idle stream is collectable on a busy one, and keeps its protocol. The limit itself still follows the link's measured rate.

**Cost.** Such payloads now take room in their receiver's budget, as eager ones do. Speed was not measured.

**Test.** The case of this name.
