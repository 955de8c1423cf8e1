// What a dropped receive has seen at the cap on envelopes, and has left to a later one.
#pragma once

#include <optional>

#include "wire/reports.hpp"

namespace orrery::wire {

struct Sighting {
  Context context;
  PeerId source;
  Tag tag;

  /// The receive has been cancelled all the same. No other such report has a value.
  [[nodiscard]] CompletionReport as_end_of(RequestId request) const {
    return {.cause = Cause::cancelled,
            .request = request,
            .peer = source,
            .tag = tag,
            .value = mark | context.value};
  }
  static std::optional<Sighting> in(const CompletionReport& end_of_receive) {
    const CompletionReport& end = end_of_receive;
    if (end.cause != Cause::cancelled || end.matched != 0 || end.value < mark) return std::nullopt;
    return Sighting{{static_cast<std::uint32_t>(end.value)}, end.peer, end.tag};
  }
  friend bool operator==(const Sighting&, const Sighting&) = default;

  static constexpr std::uint64_t mark = std::uint64_t{1} << 32;
};

}  // namespace orrery::wire
