#include "bootstrap/listen_address.hpp"

#include <arpa/inet.h>
#include <net/if.h>
#include <sys/utsname.h>

#include <algorithm>
#include <sstream>
#include <vector>

#include "bootstrap/environment.hpp"
#include "os/socket.hpp"

namespace orrery::bootstrap {
namespace {

using os::Interface;

wire::NetworkAddress from_ipv4(in_addr_t host) {
  wire::NetworkAddress address{.host = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff}};
  std::memcpy(&address.host[address.host.size() - sizeof(host)], &host, sizeof(host));
  return address;
}

/// Such an address is the same on every host, or leads only to this host's guests or its management
/// controller.
bool stays_within_host(const Interface& interface) {
  const auto names = {"docker", "virbr", "cni",  "podman", "lxcbr",   "lxdbr", "flannel",
                      "cilium", "kube-", "tunl", "weave",  "vboxnet", "vmnet", "vxlan.calico"};
  const auto& host = interface.address.host;
  const bool is_link_local = os::is_ipv4(interface.address) && host[12] == 169 && host[13] == 254;
  // Docker names each further network by twelve digits of its id.
  return is_link_local || (interface.flags & IFF_LOOPBACK) != 0 ||
         (interface.name.starts_with("br-") && interface.name.size() == 15) ||
         std::ranges::any_of(names, [&](auto name) { return interface.name.starts_with(name); });
}

/// An entry for each address with those flags, except IPv6's link-local ones. The likeliest to lead
/// to other hosts come first: IPv4 before IPv6, and both before those that stay within the host.
std::vector<Interface> running_interfaces(unsigned flags = IFF_RUNNING) {
  std::vector<Interface> interfaces = os::list_interfaces();
  std::erase_if(interfaces, [&](const Interface& one) {
    const auto host = std::bit_cast<in6_addr>(one.address.host);
    return (one.flags & flags) != flags || IN6_IS_ADDR_LINKLOCAL(&host);
  });
  std::ranges::stable_sort(interfaces, {}, [](const Interface& one) {
    return std::pair{stays_within_host(one), !os::is_ipv4(one.address)};
  });
  return interfaces;
}

std::vector<Interface> outward_interfaces() {
  std::vector<Interface> interfaces = running_interfaces();
  std::erase_if(interfaces, [](const Interface& one) { return os::is_loopback(one.address); });
  return interfaces;
}

wire::NetworkAddress outward_address() {
  const std::vector<Interface> interfaces = outward_interfaces();
  if (interfaces.empty()) return loopback_address();
  if (interfaces.size() > 1) {
    for (const auto& named :
         os::resolve_all(host_name()).value_or(std::vector<wire::NetworkAddress>{})) {
      if (std::ranges::count(interfaces, named, &Interface::address) > 0) return named;
    }
  }
  return interfaces.front().address;
}

Outcome<wire::NetworkAddress> parse_card(const std::string& text, unsigned flags) {
  for (const Interface& interface : running_interfaces(flags)) {
    if (interface.name == text) return interface.address;
  }
  return os::resolve(text);
}

}  // namespace

wire::NetworkAddress loopback_address() {
  return from_ipv4(htonl(INADDR_LOOPBACK));
}

/// One of several cards needs no carrier, as it may get one later.
Outcome<wire::Cards> parse_listen_address(const std::string& text) {
  if (text.find(',') == std::string::npos) return parse_card(text, IFF_RUNNING);
  wire::Cards cards;
  std::istringstream names(text + ',');
  std::size_t count = 0;
  for (std::string name; std::getline(names, name, ','); cards.further = count++) {
    if (count == wire::Cards::limit) return failure("'{}' names more than {} cards", text, count);
    const auto card = parse_card(name, 0);
    if (!card) return failure("'{}' is no interface with an address, and no host", name);
    if (is_wildcard(*card)) return failure("one of several cards can't be the wildcard {}", name);
    if (std::ranges::count(cards.all(), card->host, &wire::NetworkAddress::host) > 0)
      return failure("'{}' names one address twice", text);
    if (count > 0 && os::is_loopback(*card) != os::is_loopback(cards.first()))
      return failure("'{}' mixes loopback with a card", text);
    if (count > 0 && card->port != 0 && card->port != cards.first().port)
      return failure("all cards have the port of the first, and {} names another", name);
    cards.addresses[count] = *card;
  }
  return cards;
}

bool is_wildcard(const wire::NetworkAddress& address) {
  return address.host == from_ipv4(INADDR_ANY).host || address.host == wire::NetworkAddress{}.host;
}

Outcome<wire::Cards> choose_listen_address(Reach reach) {
  const auto chosen = read_variable(variable::listen);
  if (!chosen) return reach == Reach::network ? outward_address() : loopback_address();
  auto address = parse_listen_address(*chosen);
  if (address && is_wildcard(address->first()))
    address = failure("peers can't reach a wildcard address");
  if (!address) return failure("{}={}: {}", variable::listen, *chosen, address.error());
  return address;
}

std::vector<std::string> outward_interface_names() {
  std::vector<std::string> names;
  for (const Interface& one : outward_interfaces()) {
    if (std::ranges::count(names, one.name) == 0) names.push_back(one.name);
  }
  return names;
}

std::optional<std::string> interface_name_of(const wire::NetworkAddress& address) {
  const auto host = os::is_loopback(address) ? loopback_address().host : address.host;
  for (const Interface& one : running_interfaces()) {
    if (one.address.host == host) return one.name;
  }
  return std::nullopt;
}

std::string host_name() {
  utsname names{};
  ::uname(&names);
  return names.nodename;
}

}  // namespace orrery::bootstrap
