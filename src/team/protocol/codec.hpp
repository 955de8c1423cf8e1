// A message as bytes, in this machine's byte order like all that Orrery sends.
#pragma once

#include <optional>
#include <span>

#include "team/protocol/messages.hpp"

namespace orrery::team {

std::vector<std::byte> encode(const Message& message);

/// Nothing unless the bytes are a whole message that a job of `rank_count` ranks can act on.
std::optional<Message> decode(std::span<const std::byte> bytes, int rank_count);

}  // namespace orrery::team
