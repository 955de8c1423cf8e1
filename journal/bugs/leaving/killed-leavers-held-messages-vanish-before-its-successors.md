# A killed leaver's held messages vanished before its successor's

**How it showed.** A rank's leave waited for 1,000 buffer-only sends, most of which the cap on envelopes held back. Its peer had `peer_left` for another tag. The leaver was killed and restarted. The peer received 256 of the messages and then the successor's, and its only event was that of a clean leaver's successor.

**Found by.** The independent test of the core, by a model.

**Cause.** The loss of [a known leaver](slow-leavers-message-is-delivered-after-its-loss.md) is put off, and the envelopes of its unfinished sends give `message_withdrawn`. Messages that are held back have no envelope at the receiver. The successor then ended the wait for the news, with the cause `peer_left`.

**Fix.** The agent notes whether the leaver's machine is held back when it answers `peer_left`. If so, the successor's event has the cause of the untold loss. No message of the successor matches before that event is acknowledged.

| Other options, argued and not built | Why not |
|---|---|
| Give that cause for every known leaver | Their messages would be delivered after the news of a death, where nothing is missing unnoticed. |
| Hold the successor's event until the leaver's messages are taken | A program that waits for the successor first would hang. |
| Drop the leaver's messages at that event | `peer_left` has promised that they stay. |

**Cost.** In this one situation, messages that had arrived whole can be received after an event that names their sender's death. They could be received after the successor's event before, too.

**Test.** The case of this name.
