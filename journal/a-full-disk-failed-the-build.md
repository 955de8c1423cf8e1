# A full disk failed the build

**The problem.** `make test` failed after 109 s, with "No space left on device" from the compiler. The disk had 14 GB free, as earlier checkouts and their builds took over 60 GB.

**What a run takes.**

| | GB |
|---|---:|
| `build/address` | 7.8 |
| `build/release` | 4.2 |
| `build/thread` | 3.3 |
| `build/debian-13` | 2.0 |
| The compiler's cache | 3.0 |

Precompiled headers are about 2 GB of each preset. The records of a failed `make faults` took 7.7 GB more.

| Option | |
|---|---|
| **Remove the old builds, and state the need** | Chosen. [testing.md](../docs/testing.md) has the figure. |
| One precompiled header for all small suites | It would save under 3 GB, and so not have saved this run. Argued. |
| Refuse to start below a threshold | That could refuse a run that fits, and the compiler's error is clear. Argued. |
