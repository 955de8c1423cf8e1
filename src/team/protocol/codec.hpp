// Messages and views as bytes.
//
// Neighbouring ranks have much the same to say, and a view is much like the one before. So a list
// is written column by column, a view's as its differences from that one's, and all is squeezed.
#pragma once

#include <optional>
#include <span>

#include "team/protocol/messages.hpp"

namespace orrery::team {

std::vector<std::byte> encode(const Message& message);

/// Nothing unless the bytes are a whole message that a job of `rank_count` ranks can act on.
std::optional<Message> decode(std::span<const std::byte> bytes, int rank_count);

/// Only a process that is in the view `known` can unpack it. Without that, any can.
PackedView pack(const View& view, const View* known = nullptr);

/// For a process that is in the view `own`. Null unless the bytes are a view that it can act on.
SharedView unpack(const PackedView& packed, const View& own);

}  // namespace orrery::team
