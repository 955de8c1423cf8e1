// Where an agent listens.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/outcome.hpp"
#include "wire/cards.hpp"

namespace orrery::bootstrap {

enum class Reach : std::uint8_t { this_host, network };

wire::NetworkAddress loopback_address();

/// Reads the name of an interface, such as "eth0", or "HOST[:PORT]", or several with commas.
Outcome<wire::Cards> parse_listen_address(const std::string& text);

/// Whether the host is 0.0.0.0 or ::, which can be listened at but is of no use to a peer.
bool is_wildcard(const wire::NetworkAddress& address);

/// For an agent that the library starts: ORRERY_LISTEN if it is set. Otherwise loopback for
/// `this_host`, and for `network` the address of the host's name or, if that is loopback, of
/// the first interface that is up.
Outcome<wire::Cards> choose_listen_address(Reach reach);

/// The interfaces among which that chooses.
std::vector<std::string> outward_interface_names();

/// The interface that has this IPv4 address. All of 127.0.0.0/8 belongs to loopback.
std::optional<std::string> interface_name_of(const wire::NetworkAddress& address);

std::string host_name();

}  // namespace orrery::bootstrap
