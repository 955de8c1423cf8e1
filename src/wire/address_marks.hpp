// The two halves of `EndpointAddress::further`. The library sets one, and the agent the other.
#pragma once

#include "wire/identity.hpp"

namespace orrery::wire {

constexpr bool is_further(const EndpointAddress& address) {
  return (address.further & UINT16_MAX) != 0;
}

constexpr void mark_as_further(EndpointAddress& address) {
  address.further |= 1;
}

/// The generation after the slot's last one that lived to the end of its leave, or 0 if none did.
constexpr std::uint16_t generation_after_leave(const EndpointAddress& address) {
  return static_cast<std::uint16_t>(address.further >> 16);
}

constexpr void mark_generation_after_leave(EndpointAddress& address, std::uint16_t generation) {
  address.further |= std::uint32_t{generation} << 16;
}

}  // namespace orrery::wire
