#include "net/backend.hpp"

#include "net/emulated/emulated_card.hpp"
#include "net/tcp/tcp_network.hpp"
#ifdef ORRERY_WITH_VERBS
#include "net/verbs/verbs_network.hpp"
#endif

namespace orrery::net {

Outcome<std::unique_ptr<Backend>> open_backend(BackendConfig config, const os::Poller& poller) {
  if (config.settings.network != NetworkName::native && !config.sockets.further.empty())
    return failure("several cards need TCP; name only one, or leave out --network");
  if (config.settings.network == NetworkName::verbs) {
#ifdef ORRERY_WITH_VERBS
    auto memory = CardMemory::open(config.self.address, config.settings.pinned_bytes);
    if (!memory) return failure("cannot use --network verbs: {}", memory.error());
    return std::make_unique<VerbsNetwork>(std::move(config), poller, std::move(*memory));
#else
    return failure("cannot use --network verbs: Orrery was built without librdmacm-dev");
#endif
  }
  if (profile_of(config.settings.network).emulated())
    return std::make_unique<EmulatedCard>(std::move(config), poller);
  return std::make_unique<TcpNetwork>(std::move(config), poller);
}

}  // namespace orrery::net
