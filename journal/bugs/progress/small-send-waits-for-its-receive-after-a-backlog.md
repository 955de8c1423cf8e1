# A small send waited for its receive after a backlog

**How it showed.** A send of 8 to 64 KB normally finishes without a receive. If the control stream is backed up for some milliseconds as it leaves, it waits for its receive for good, with the receiver's budget nearly empty. So a program that waits for its small sends, or flushes them, before the peer receives works until one short pause or burst, and then hangs with no error. A leave waits for such a buffer-only send too.

**Found by.** The independent test of a record against every promise, by a model.

**Cause.** For a stream that was backed up, `Selector::choose` proposed a pull without `collectable`, so only a receive would fetch the payload. `Sender::choose` did the same when it spread sends over lanes.

**Why the checks missed it.** It shows only if the sender waits for its sends before the peer receives, and a backlog meets one of them.

**Fix.** Both choose `by_lane_if_awaited`. The payload is collected if no receive has matched by the receiver's next tick, so an awaited one still takes a lane. A message of over 64 KB may need its receive, and docs/api.md now names that length.

**Cost.** A new value of the envelope's `collectable`. Speed was not measured.

**Test.** The case of this name.
