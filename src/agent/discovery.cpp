#include "agent/discovery.hpp"

#include <fmt/format.h>

#include "agent/warnings.hpp"
#include "os/multicast.hpp"

namespace orrery::agent {

Discovery::Discovery(const wire::AgentId& own, const Secret& secret) {
  if (!own.rejoined()) return;
  auto group = os::MulticastGroup::join(own.job, own.address);
  if (!group) {
    warn(fmt::format("{}; only live agents can introduce other machines that rejoin",
                     group.error()));
    return;
  }
  datagrams_.emplace(std::move(group->socket), secret);
  group_ = group->address;
}

}  // namespace orrery::agent
