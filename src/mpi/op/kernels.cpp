#include "mpi/op/kernels.hpp"

#include <algorithm>
#include <cstring>
#include <functional>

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

}  // namespace orrery::mpi::op
