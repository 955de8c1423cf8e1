// The parts of `EndpointAddress::further`. The library sets its first bit, and the agent the rest.
#pragma once

#include "wire/identity.hpp"

namespace orrery::wire {

constexpr bool is_further(const EndpointAddress& address) {
  return (address.further & 1) != 0;
}

constexpr void mark_as_further(EndpointAddress& address) {
  address.further |= 1;
}

/// The generation after the slot's last one that began to leave, or 0 if none did.
constexpr std::uint16_t generation_after_leave(const EndpointAddress& address) {
  return static_cast<std::uint16_t>(address.further >> 16);
}

constexpr void mark_generation_after_leave(EndpointAddress& address, std::uint16_t generation) {
  address.further |= std::uint32_t{generation} << 16;
}

/// Whether that leaver was killed before the end of its leave, or is still in it.
constexpr bool is_leave_unfinished(const EndpointAddress& address) {
  return (address.further & 2) != 0;
}

constexpr void mark_leave_as_unfinished(EndpointAddress& address) {
  address.further |= 2;
}

}  // namespace orrery::wire
