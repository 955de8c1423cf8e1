#include "agent/discovery.hpp"

#include <fmt/format.h>

#include "transport/tcp/multicast.hpp"

namespace orrery::agent {

Discovery::Discovery(const wire::Card& own, const Secret& secret) {
  if (!own.rejoined()) return;
  auto group = transport::MulticastGroup::join(own.job, own.address);
  if (!group) {
    fmt::print(stderr,
               "orrery-agent: {}; only live agents can introduce other machines that rejoin\n",
               group.error());
    return;
  }
  datagrams_.emplace(std::move(group->socket), secret);
  group_ = group->address;
}

}  // namespace orrery::agent
