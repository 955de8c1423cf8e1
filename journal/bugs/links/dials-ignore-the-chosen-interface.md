# Dials ignored the chosen interface

**How it showed.** With `--listen eth1` on a card that is routed by its source address, heartbeats passed and no connection did.

**Found by.** A model that tried the product on the set-ups of ordinary clusters.

**Cause.** `os::dial` bound no address.

**Fix.** An agent's dials and knocks come from the address at which it listens. A launcher tries its meeting from both the kernel's choice and that address, since the meeting may be on either network.

**Cost.** Two more system calls for each dial. `orrery status` still dials by the main table.

**Test.** The case.
