// Keeps other users away from the PMIx server's TCP port.
//
// libpmix believes whatever user id a client claims, and its one thread blocks on each new
// connection until that has sent its first message. It offers no hook before either. So this
// program defines `listen` and `accept` itself, and the dynamic linker binds libpmix's calls to
// those.
#pragma once

namespace orrery::launch {

/// Call it just before the server starts. From then on, a port that this process opens hands over
/// only those connections that come from the same user, and only once they have sent something.
void guard_pmix_port();

}  // namespace orrery::launch
