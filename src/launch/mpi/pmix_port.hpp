// Keeps strangers away from the PMIx server's TCP port, and shares that port with PMI-1.
//
// libpmix believes whatever user id a client claims, and its one thread blocks on each new
// connection until that has sent its first message. It offers no hook before either. So this
// program defines `listen` and `accept` itself, and the dynamic linker binds libpmix's calls to
// those.
#pragma once

#include <functional>
#include <string>

#include "base/descriptor.hpp"

namespace orrery::launch {

/// Call it just before the server starts. From then on, a port that this process opens hands over
/// only those connections that come from the same user, and only once they have sent something.
/// libpmix gets only those that name `job`, the PMIx namespace, which takes the secret to know.
/// Those that speak PMI-1 go to `serve_pmi` instead of libpmix, on libpmix's thread. That
/// thread also calls `on_stranger`, for the first connection of another user.
void guard_pmix_port(std::string job, std::function<void(Descriptor)> serve_pmi,
                     std::function<void()> on_stranger);

/// As "HOST:PORT", once the server has started.
std::string pmix_port_address();

}  // namespace orrery::launch
