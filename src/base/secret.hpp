// The job's secret, and proofs of holding it.
#pragma once

#include <array>
#include <initializer_list>
#include <string_view>

#include "base/bytes.hpp"

namespace orrery {

using Nonce = std::array<std::byte, 16>;
using Proof = std::array<std::byte, 16>;

class Secret {
 public:
  /// The environment variable that carries the phrase to ranks.
  static constexpr const char* variable = "ORRERY_SECRET";

  Secret() = default;
  /// A short phrase takes milliseconds, so that guessing it does too. Throws `std::bad_alloc`.
  explicit Secret(std::string_view phrase);

  /// Another for each name. None of them gives this one away.
  [[nodiscard]] Secret derive(std::string_view name) const;

  /// Keyed BLAKE2b over fixed-size `parts`. `purpose` keeps a proof from serving elsewhere.
  [[nodiscard]] Proof prove(std::string_view purpose, std::initializer_list<ByteView> parts) const;
  /// Compares in constant time.
  [[nodiscard]] bool verify(const Proof& proof, std::string_view purpose,
                            std::initializer_list<ByteView> parts) const;

 private:
  std::array<unsigned char, 32> key_{};
};

void fill_randomly(ByteSpan bytes);

/// Unpredictable, and so fit for nonces and keys.
template <Plain Value>
Value random_value() {
  Value value{};
  fill_randomly(writable_bytes_of(value));
  return value;
}

}  // namespace orrery
