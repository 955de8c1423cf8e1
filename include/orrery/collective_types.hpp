// The plain values that describe a collective: what is combined, and where its parts lie.
#pragma once

#include <concepts>
#include <cstddef>
#include <cstdint>
#include <span>
#include <type_traits>
#include <vector>

#include "orrery/types.hpp"

namespace orrery {

/// Sums and products of integers wrap. Complex numbers have only a sum and a product.
enum class Reduction : std::uint8_t {
  sum,
  minimum,
  maximum,
  product,
  // These two take `Located` values. Among equals, the lowest location wins.
  minimum_location,
  maximum_location,
  // From 8 up, they take integers only.
  logical_and = 8,
  logical_or,
  logical_xor,
  bitwise_and,
  bitwise_or,
  bitwise_xor,
};

enum class Element : std::uint8_t {
  int32,
  uint32,
  int64,
  uint64,
  float32,
  float64,
  int8,
  uint8,
  int16,
  uint16,
  complex64,   ///< Two of `float32`.
  complex128,  ///< Two of `float64`.
};

/// A value, and any number that says where it comes from, such as a rank or a particle's id.
template <typename Number>
struct Located {
  Number value{};
  std::int64_t location = 0;
};

/// Whether it is a `Located`, or a structure with the same members in the same places.
template <typename Value>
inline constexpr bool is_located = false;
template <typename Value>
  requires requires { Value::value, Value::location; }
inline constexpr bool is_located<Value> =
    std::is_standard_layout_v<Value> && sizeof(Value) == sizeof(Located<decltype(Value::value)>) &&
    offsetof(Value, value) == 0 && std::signed_integral<decltype(Value::location)> &&
    sizeof(Value::location) == 8;

/// How a reduction combines two values: in one of the built-in ways, or by a function.
struct Operator {
  /// Sets each of the `count` values of `result` to `lower` combined with `upper`. `result` may be
  /// the same array as either. It must be associative, and may run on a thread of the library, with
  /// signals blocked. It must neither throw nor call Orrery.
  using Function = void (*)(const void* lower, const void* upper, void* result, std::size_t count,
                            void* state);

  constexpr Operator(Element type, Reduction how) : element(type), reduction(how) {}
  /// Unless it `commutes`, `lower` always stands for lower ranks than `upper`.
  constexpr Operator(Function combine, std::size_t value_bytes, bool commutes = false,
                     void* passed_on = nullptr)
      : is_built_in(false),
        commutative(commutes),
        function(combine),
        width(value_bytes),
        state(passed_on) {}

  Element element{};
  Reduction reduction{};
  bool is_built_in = true;
  bool commutative = true;
  Function function = nullptr;
  std::size_t width = 0;
  void* state = nullptr;
};

/// One member's part of a buffer, in bytes.
struct Part {
  std::size_t offset = 0;
  std::size_t length = 0;
};

/// A message of a sparse exchange.
struct Parcel {
  Rank to;
  std::span<const std::byte> data;
};

/// The same at its receiver.
struct ReceivedParcel {
  Rank source;
  std::vector<std::byte> data;
};

/// The `Element` of a number, a complex number or a `Located` number.
template <typename Value>
constexpr Element element_of() {
  using enum Element;
  if constexpr (requires { Value::location; }) {
    static_assert(is_located<Value>, "it needs the layout of orrery::Located, or an Operator");
    return element_of<decltype(Value::value)>();
  } else if constexpr (requires(Value value) { value.imag(); }) {
    static_assert(std::is_floating_point_v<typename Value::value_type> && sizeof(Value) <= 16);
    return sizeof(Value) == 8 ? complex64 : complex128;
  } else {
    static_assert(std::is_arithmetic_v<Value> && sizeof(Value) <= 8, "it needs an Operator");
    constexpr bool is_signed = std::is_signed_v<Value>;
    if (std::is_floating_point_v<Value>) return sizeof(Value) == 4 ? float32 : float64;
    if (sizeof(Value) == 1) return is_signed ? int8 : uint8;
    if (sizeof(Value) == 2) return is_signed ? int16 : uint16;
    if (sizeof(Value) == 4) return is_signed ? int32 : uint32;
    return is_signed ? int64 : uint64;
  }
}

/// The built-in operator for such values. A collective refuses it if the values are `Located` and
/// the reduction is not for those, or the other way round.
template <typename Value>
constexpr Operator operator_for(Reduction reduction) {
  constexpr Element no_element{0xff};
  constexpr bool has_location = is_located<Value>;
  const bool needs_location =
      reduction == Reduction::minimum_location || reduction == Reduction::maximum_location;
  return {has_location == needs_location ? element_of<Value>() : no_element, reduction};
}

}  // namespace orrery
