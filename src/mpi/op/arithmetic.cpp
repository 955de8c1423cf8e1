#include "mpi/op/arithmetic.hpp"

#include <algorithm>
#include <array>
#include <cstring>
#include <functional>

#include "core/collective/reducer.hpp"
#include "mpi/op/operators.h"

namespace orrery::mpi::op {
namespace {

/// The standard leaves std::complex undefined for __float128.
struct Complex {
  Quadruple real;
  Quadruple imaginary;

  Complex operator+(const Complex& other) const {
    return {real + other.real, imaginary + other.imaginary};
  }
  Complex operator*(const Complex& other) const {
    return {real * other.real - imaginary * other.imaginary,
            real * other.imaginary + imaginary * other.real};
  }
};

struct Operands {
  const char* left;
  const char* right;
  char* results;
  std::size_t count;
};

template <typename Element>
void combine(Operands operands, auto function) {
  for (std::size_t at = 0; at < operands.count * sizeof(Element); at += sizeof(Element)) {
    Element left{};
    Element right{};
    std::memcpy(&left, operands.left + at, sizeof(Element));
    std::memcpy(&right, operands.right + at, sizeof(Element));
    const Element result = function(left, right);
    std::memcpy(operands.results + at, &result, sizeof(Element));
  }
}

bool is_comparison(MPI_Op op) {
  return op == MPI_MAX || op == MPI_MIN;
}

template <typename Element>
void compare(MPI_Op op, Operands operands) {
  if (op == MPI_MAX) return combine<Element>(operands, std::ranges::max);
  combine<Element>(operands, std::ranges::min);
}

template <typename Element>
void calculate(MPI_Op op, Operands operands) {
  if (op == MPI_SUM) return combine<Element>(operands, std::plus{});
  combine<Element>(operands, std::multiplies{});
}

/// Open MPI makes the one-byte result of MPI_Type_create_f90_integer from MPI_BYTE, which is
/// unsigned. No other predefined datatype of one byte has a constructor's arguments.
bool is_small_f90_integer(MPI_Datatype element) {
  return element->super.size == 1 && element->args != nullptr;
}

const std::array<MPI_Op, 12> operators{MPI_MAX,  MPI_MIN,  MPI_SUM,    MPI_PROD,
                                       MPI_LAND, MPI_BAND, MPI_LOR,    MPI_BOR,
                                       MPI_LXOR, MPI_BXOR, MPI_MAXLOC, MPI_MINLOC};

const std::pair<MPI_Op, Reduction> reductions[]{
    {MPI_SUM, Reduction::sum},         {MPI_MAX, Reduction::maximum},
    {MPI_MIN, Reduction::minimum},     {MPI_PROD, Reduction::product},
    {MPI_BOR, Reduction::bitwise_or},  {MPI_BAND, Reduction::bitwise_and},
    {MPI_BXOR, Reduction::bitwise_xor}};

/// Open MPI makes the predefined datatypes of every language from these.
const std::pair<const opal_datatype_t&, Element> basic_elements[]{
    {opal_datatype_float8, Element::float64},
    {opal_datatype_int4, Element::int32},
    {opal_datatype_float4, Element::float32},
    {opal_datatype_int8, Element::int64},
    {opal_datatype_uint4, Element::uint32},
    {opal_datatype_uint8, Element::uint64},
    {opal_datatype_double_complex, Element::complex128},
    {opal_datatype_float_complex, Element::complex64},
    {opal_datatype_int1, Element::int8},
    {opal_datatype_uint1, Element::uint8},
    {opal_datatype_int2, Element::int16},
    {opal_datatype_uint2, Element::uint16}};

/// This function is one of those of Orrery's collectives, which use the processor's vectors.
constexpr int built_in = 127;
/// The functions from this one on are Orrery's kernels, in the order of `Number`.
constexpr int first_kernel = 128;

/// Elements as they lie in an array: aligned, and with their gaps.
std::vector<char> spread(const Arithmetic& shape, const char* packed, std::size_t count) {
  if (shape.size == shape.extent) return {packed, packed + count * shape.size};
  std::vector<char> elements(count * shape.extent);
  for (std::size_t index = 0; index < count; ++index, packed += shape.size) {
    char* element = &elements[index * shape.extent];
    std::memcpy(element, packed, shape.first_length);
    std::memcpy(element + shape.rest_at, packed + shape.first_length,
                shape.size - shape.first_length);
  }
  return elements;
}

void pack(const Arithmetic& shape, const std::vector<char>& elements, char* packed) {
  if (shape.size == shape.extent) {
    std::memcpy(packed, elements.data(), elements.size());
    return;
  }
  for (std::size_t at = 0; at < elements.size(); at += shape.extent, packed += shape.size) {
    std::memcpy(packed, &elements[at], shape.first_length);
    std::memcpy(packed + shape.first_length, &elements[at + shape.rest_at],
                shape.size - shape.first_length);
  }
}

}  // namespace

/// The sign of an integer matters only to comparisons.
std::optional<Number> find_kernel(MPI_Op op, MPI_Datatype element) {
  if (is_comparison(op)) {
    if (element == MPI_UNSIGNED_LONG) return Number::uint64;
    if (element == MPI_OFFSET) return Number::int64;
    if (element == MPI_REAL16) return Number::quadruple;
    if (is_small_f90_integer(element)) return Number::int8;
  } else if (op == MPI_SUM || op == MPI_PROD) {
    if (element == MPI_REAL16) return Number::quadruple;
    if (element == MPI_COMPLEX32) return Number::quadruple_complex;
  }
  return std::nullopt;
}

void reduce(MPI_Op op, Number number, const void* left, const void* right, void* results,
            std::size_t count) {
  const Operands operands{static_cast<const char*>(left), static_cast<const char*>(right),
                          static_cast<char*>(results), count};
  switch (number) {
    case Number::int8: return compare<std::int8_t>(op, operands);
    case Number::int64: return compare<std::int64_t>(op, operands);
    case Number::uint64: return compare<std::uint64_t>(op, operands);
    case Number::quadruple:
      return is_comparison(op) ? compare<Quadruple>(op, operands)
                               : calculate<Quadruple>(op, operands);
    case Number::quadruple_complex: return calculate<Complex>(op, operands);
  }
}

std::optional<Operator> find_built_in(MPI_Op op, MPI_Datatype type) {
  const auto* reduction = std::ranges::find(reductions, op, [](auto pair) { return pair.first; });
  if (reduction == std::end(reductions) || find_kernel(op, type)) return std::nullopt;
  // Open MPI makes this from a signed type, but its operators take it for unsigned.
  if (type == MPI_CHARACTER) return std::nullopt;
  for (const auto& [basic, element] : basic_elements) {
    if (basic.bdt_used == type->super.bdt_used && basic.size == type->super.size)
      return Operator(element, reduction->second);
  }
  return std::nullopt;
}

std::optional<Arithmetic> Arithmetic::of(MPI_Op op, MPI_Datatype type) {
  MPI_Datatype element = ompi_datatype_get_single_predefined_type_from_args(type);
  const auto* listed = std::ranges::find(operators, op);
  if (element == nullptr || listed == operators.end()) return std::nullopt;
  if (const auto known = find_built_in(op, element); known && collective::Reducer::of(*known)) {
    const auto size = static_cast<std::uint8_t>(element->super.size);
    return Arithmetic{.function = built_in,
                      .size = size,
                      .extent = size,
                      .element = known->element,
                      .reduction = known->reduction};
  }
  const std::optional<Number> number = find_kernel(op, element);
  const int function = number ? first_kernel + static_cast<int>(*number)
                              : orrery_find_operator_function(op, element);
  if (function < 0) return std::nullopt;
  const Pieces pieces = flatten(1, element);
  if (pieces.empty()) return std::nullopt;
  return Arithmetic{
      .op = static_cast<std::uint8_t>(listed - operators.begin()),
      .function = static_cast<std::uint8_t>(function),
      .size = static_cast<std::uint8_t>(element->super.size),
      .extent = static_cast<std::uint8_t>(element->super.ub - element->super.lb),
      .first_length = static_cast<std::uint8_t>(pieces.front().length),
      .rest_at = static_cast<std::uint8_t>(pieces.back().at),
  };
}

Arithmetic Arithmetic::without_operator(MPI_Datatype type) {
  MPI_Datatype element = ompi_datatype_get_single_predefined_type_from_args(type);
  if (element == nullptr) return {};
  return {.size = static_cast<std::uint8_t>(element->super.size),
          .extent = static_cast<std::uint8_t>(element->super.ub - element->super.lb)};
}

void Arithmetic::apply(const char* operands, const char* before, char* values,
                       std::size_t length) const {
  const int count = static_cast<int>(length / size);
  if (count == 0) return;
  if (function == built_in)
    return collective::Reducer::of({element, reduction})
        .value()
        .function(operands, before, values, count, nullptr);
  if (before != values) std::memcpy(values, before, length);
  if (function >= first_kernel) {
    const auto number = static_cast<Number>(function - first_kernel);
    return reduce(operators.at(op), number, values, operands, values, count);
  }
  const auto is_an_array = [&](const char* elements) {
    return size == extent && reinterpret_cast<std::uintptr_t>(elements) % size == 0;
  };
  std::vector<char> copy;
  if (!is_an_array(operands)) copy = spread(*this, operands, count);
  char* terms = copy.empty() ? const_cast<char*>(operands) : copy.data();
  if (is_an_array(values))
    return orrery_call_operator_function(operators.at(op), function, terms, values, count);
  std::vector<char> results = spread(*this, values, count);
  orrery_call_operator_function(operators.at(op), function, terms, results.data(), count);
  pack(*this, results, values);
}

}  // namespace orrery::mpi::op
