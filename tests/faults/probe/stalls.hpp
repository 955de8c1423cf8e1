#pragma once

namespace orrery::faults {

/// Watches the cores that this process may use until stdin is closed, and prints
///
///     stall CORE START END
///     agent NAMESPACE START END
///     rank NAMESPACE RANK START END
///
/// The first says that the host ran nothing on a core. The others are holds of an agent's or a
/// rank's threads, with the inode of its network namespace.
void report_stalls();

}  // namespace orrery::faults
