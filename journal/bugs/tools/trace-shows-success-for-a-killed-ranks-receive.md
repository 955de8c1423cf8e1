# A trace showed success for a killed rank's receive

**How it showed.** Under `restart`, a rank was killed while it waited for a message that nobody sent. The trace gave that receive the outcome "success".

**Found by.** A tester of the operator's tools.

**Cause.** The reader kept open operations by slot and request, also after another process had taken the slot. The successor's leave had the same number, and its completion ended the receive.

**Fix.** When a process attaches, what its slot's last owner left open ends there, as "unfinished".

**Cost.** None.

**Test.** The case of this name.
