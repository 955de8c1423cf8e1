#include "mpi/osc/quadruple.hpp"

#include <algorithm>
#include <cstring>

namespace orrery::mpi::osc {
namespace {

#ifdef __SIZEOF_FLOAT128__
using Real = __float128;
#else
using Real = long double;
#endif

struct Complex {
  Real real;
  Real imaginary;
};

Real combine(MPI_Op op, Real term, Real value) {
  if (op == MPI_SUM) return value + term;
  if (op == MPI_PROD) return value * term;
  return op == MPI_MAX ? std::max(value, term) : std::min(value, term);
}

Complex combine(MPI_Op op, Complex term, Complex value) {
  if (op == MPI_SUM) return {value.real + term.real, value.imaginary + term.imaginary};
  return {value.real * term.real - value.imaginary * term.imaginary,
          value.real * term.imaginary + value.imaginary * term.real};
}

template <typename Number>
void combine_all(MPI_Op op, const char* operands, char* values, std::size_t length) {
  for (std::size_t at = 0; at + sizeof(Number) <= length; at += sizeof(Number)) {
    Number term{};
    Number value{};
    std::memcpy(&term, operands + at, sizeof(term));
    std::memcpy(&value, values + at, sizeof(value));
    value = combine(op, term, value);
    std::memcpy(values + at, &value, sizeof(value));
  }
}

}  // namespace

bool is_quadruple(MPI_Op op, MPI_Datatype element) {
  const bool arithmetic = op == MPI_SUM || op == MPI_PROD;
  if (element == MPI_COMPLEX32) return arithmetic;
  return element == MPI_REAL16 && (arithmetic || op == MPI_MAX || op == MPI_MIN);
}

void apply_in_quadruple(MPI_Op op, std::size_t size, const char* operands, char* values,
                        std::size_t length) {
  if (size == sizeof(Real)) return combine_all<Real>(op, operands, values, length);
  combine_all<Complex>(op, operands, values, length);
}

}  // namespace orrery::mpi::osc
