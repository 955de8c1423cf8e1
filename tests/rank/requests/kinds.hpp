// Every kind of request, each as a way to move a buffer from one of two members to the other.
#pragma once

#include "orrery/layout.hpp"
#include "rank/conformance/harness.hpp"

namespace orrery::conformance {

inline constexpr Rank source{0};
inline constexpr Rank target{1};
inline constexpr std::size_t longest_buffer = 320 * kibibyte;

/// One member's part in that.
struct Side {
  [[nodiscard]] Rank other() const { return is_source ? target : source; }

  Group group;
  bool is_source = false;
  std::span<std::byte> bytes;  ///< The target's are zero at first.
  Remote others_bytes;
  std::optional<Layout> layout;
  Claim claim;
  Request claimed_send;
  std::vector<ReceivedParcel> parcels;
};

struct Kind {
  enum class Family : std::uint8_t { message, access, collective };

  const char* name = "";
  Family family{};
  /// Only one member posts an access, and both post any other kind.
  Request (*post)(Side&) = nullptr;
  bool moves_bytes = true;
  /// Both members do this first.
  void (*prepare)(Side&) = [](Side&) {};
};

std::span<const Kind> all_kinds();

}  // namespace orrery::conformance
