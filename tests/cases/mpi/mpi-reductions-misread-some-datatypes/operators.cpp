// Checks every predefined operator on every predefined datatype that allows it, through every kind
// of reduction, against plain arithmetic. It prints WRONG for each pair that differs, then "done".
#include <mpi.h>

#include <algorithm>
#include <cstdint>
#include <cstdio>
#include <functional>
#include <limits>
#include <vector>

namespace {

const MPI_Comm world = MPI_COMM_WORLD;
int self = 0;
int ranks = 0;
int pairs = 0;

template <typename Value, typename Index>
struct Pair {
  Value value;
  Index index;
  bool operator==(const Pair&) const = default;
};

/// A different mix of `samples` for each rank and place.
template <typename T>
T sample(const std::vector<T>& samples, int rank, int at) {
  const std::uint64_t mixed = (at * 7 + rank + 1) * 0x9e3779b97f4a7c15;
  return samples[((mixed ^ mixed >> 29) * 0xbf58476d1ce4e5b9 >> 40) % samples.size()];
}

template <typename T>
void check(MPI_Datatype type, MPI_Op op, const char* op_name, const std::vector<T>& samples,
           auto combine) {
  bool told = false;
  ++pairs;
  // The longer length fills several of the widest vector registers, and leaves a remainder.
  for (const int length : {1, 261}) {
    const int total = length * ranks;
    const auto part_of = [&](int rank) {
      std::vector<T> part;
      for (int at = 0; at < total; ++at) part.push_back(sample(samples, rank, at));
      return part;
    };
    const std::vector<T> own = part_of(self);
    std::vector<T> got(total);
    // `got` must begin with the reduction over the first `members` ranks, from the place `first`
    // on.
    const auto expect = [&](const char* call, int members, int first = 0) {
      for (int at = 0; at < length && members > 0 && !told; ++at) {
        T wanted = sample(samples, 0, first + at);
        for (int rank = 1; rank < members; ++rank) {
          wanted = combine(wanted, sample(samples, rank, first + at));
        }
        if (got[at] == wanted) continue;
        char name[MPI_MAX_OBJECT_NAME];
        int unused = 0;
        MPI_Type_get_name(type, name, &unused);
        std::printf("WRONG: %s of %s in %s\n", op_name, name, call);
        told = true;
      }
      got.assign(total, T{});
    };
    MPI_Request request;
    const auto wait = [&] { MPI_Wait(&request, MPI_STATUS_IGNORE); };
    const std::vector<int> lengths(ranks, length);
    const T* in = own.data();

    MPI_Allreduce(in, got.data(), length, type, op, world);
    expect("MPI_Allreduce", ranks);
    MPI_Reduce(in, got.data(), length, type, op, 1, world);
    expect("MPI_Reduce", self == 1 ? ranks : 0);
    MPI_Scan(in, got.data(), length, type, op, world);
    expect("MPI_Scan", self + 1);
    MPI_Exscan(in, got.data(), length, type, op, world);
    expect("MPI_Exscan", self);
    MPI_Reduce_scatter(in, got.data(), lengths.data(), type, op, world);
    expect("MPI_Reduce_scatter", ranks, self * length);
    MPI_Reduce_scatter_block(in, got.data(), length, type, op, world);
    expect("MPI_Reduce_scatter_block", ranks, self * length);
    MPI_Iallreduce(in, got.data(), length, type, op, world, &request), wait();
    expect("MPI_Iallreduce", ranks);
    MPI_Ireduce(in, got.data(), length, type, op, 1, world, &request), wait();
    expect("MPI_Ireduce", self == 1 ? ranks : 0);
    MPI_Iscan(in, got.data(), length, type, op, world, &request), wait();
    expect("MPI_Iscan", self + 1);
    MPI_Iexscan(in, got.data(), length, type, op, world, &request), wait();
    expect("MPI_Iexscan", self);
    MPI_Ireduce_scatter(in, got.data(), lengths.data(), type, op, world, &request), wait();
    expect("MPI_Ireduce_scatter", ranks, self * length);
    got = part_of(0);
    MPI_Reduce_local(part_of(1).data(), got.data(), length, type, op);
    expect("MPI_Reduce_local", 2);

    MPI_Win window;
    got = part_of(0);
    MPI_Win_create(got.data(), total * sizeof(T), 1, MPI_INFO_NULL, world, &window);
    MPI_Win_fence(0, window);
    if (self != 0) MPI_Accumulate(in, length, type, 0, 0, length, type, op, window);
    MPI_Win_fence(0, window);
    MPI_Win_free(&window);
    expect("MPI_Accumulate", self == 0 ? ranks : 0);
  }
}

template <typename T>
void check_comparisons(MPI_Datatype type, const std::vector<T>& samples) {
  check(type, MPI_MAX, "MPI_MAX", samples, [](T a, T b) { return std::max(a, b); });
  check(type, MPI_MIN, "MPI_MIN", samples, [](T a, T b) { return std::min(a, b); });
}

template <typename T>
void check_logic(MPI_Datatype type, const std::vector<T>& samples = {0, 1}) {
  check(type, MPI_LAND, "MPI_LAND", samples, [](T a, T b) { return T(a && b); });
  check(type, MPI_LOR, "MPI_LOR", samples, [](T a, T b) { return T(a || b); });
  check(type, MPI_LXOR, "MPI_LXOR", samples, [](T a, T b) { return T(!a != !b); });
}

template <typename T>
std::vector<T> extremes() {
  using Limits = std::numeric_limits<T>;
  return {0, 1, 3, T(-1), T(-7), Limits::min(), Limits::max(), T(Limits::max() / 2 + 1)};
}

template <typename T>
void check_bits(MPI_Datatype type) {
  check(type, MPI_BAND, "MPI_BAND", extremes<T>(), std::bit_and<T>{});
  check(type, MPI_BOR, "MPI_BOR", extremes<T>(), std::bit_or<T>{});
  check(type, MPI_BXOR, "MPI_BXOR", extremes<T>(), std::bit_xor<T>{});
}

/// Sums and products wrap around.
template <typename T>
void check_integer(MPI_Datatype type) {
  check_comparisons(type, extremes<T>());
  check_bits<T>(type);
  check(type, MPI_SUM, "MPI_SUM", extremes<T>(), [](T a, T b) { return T(std::uint64_t(a) + b); });
  check(type, MPI_PROD, "MPI_PROD", extremes<T>(),
        [](T a, T b) { return T(std::uint64_t(a) * b); });
}

template <typename T>
void check_c_integer(MPI_Datatype type) {
  check_integer<T>(type);
  check_logic<T>(type, extremes<T>());
}

/// All results are exact, in whichever order they are computed. The sums need the whole mantissa.
template <typename T, int digits = std::numeric_limits<T>::digits>
std::vector<T> terms() {
  T large = 1;
  for (int bit = 0; bit < digits - 4; ++bit) large *= 2;
  return {0, 1, -3, large + 1, -large - 1, large - 1};
}

template <typename T, int digits = std::numeric_limits<T>::digits>
void check_real(MPI_Datatype type) {
  const T infinity = std::numeric_limits<double>::infinity();
  std::vector<T> all = terms<T, digits>();
  all.insert(all.end(), {infinity, -infinity, T(1) / 3});
  check_comparisons(type, all);
  check(type, MPI_SUM, "MPI_SUM", terms<T, digits>(), std::plus<T>{});
  check<T>(type, MPI_PROD, "MPI_PROD", {1, -3, 0.5, 7, -0.125}, std::multiplies<T>{});
}

template <typename T, int digits = std::numeric_limits<T>::digits>
void check_complex(MPI_Datatype type) {
  using Complex = Pair<T, T>;
  std::vector<Complex> sums;
  for (const T term : terms<T, digits>()) sums.push_back({term, 1 - term});
  check(type, MPI_SUM, "MPI_SUM", sums, [](Complex a, Complex b) {
    return Complex{a.value + b.value, a.index + b.index};
  });
  check<
      Complex>(type, MPI_PROD, "MPI_PROD", {{1, 2}, {-3, 0.5}, {0, -1}}, [](Complex a, Complex b) {
    return Complex{a.value * b.value - a.index * b.index, a.value * b.index + a.index * b.value};
  });
}

template <typename Value, typename Index = int>
void check_locations(MPI_Datatype type) {
  using T = Pair<Value, Index>;
  using Limits = std::numeric_limits<Value>;
  std::vector<T> samples;
  for (const Value value : {Limits::lowest(), Value(-1), Value(2), Limits::max()}) {
    for (const Index index : {-5, 0, 1 << 20}) samples.push_back({value, index});
  }
  const auto first_by = [](auto precedes) {
    return [=](T a, T b) {
      return precedes(a.value, b.value) || (a.value == b.value && a.index < b.index) ? a : b;
    };
  };
  check(type, MPI_MAXLOC, "MPI_MAXLOC", samples, first_by(std::greater{}));
  check(type, MPI_MINLOC, "MPI_MINLOC", samples, first_by(std::less{}));
}

void check_c_types() {
  check_c_integer<signed char>(MPI_SIGNED_CHAR);
  check_c_integer<unsigned char>(MPI_UNSIGNED_CHAR);
  check_c_integer<short>(MPI_SHORT);
  check_c_integer<unsigned short>(MPI_UNSIGNED_SHORT);
  check_c_integer<int>(MPI_INT);
  check_c_integer<unsigned>(MPI_UNSIGNED);
  check_c_integer<long>(MPI_LONG);
  check_c_integer<unsigned long>(MPI_UNSIGNED_LONG);
  check_c_integer<long long>(MPI_LONG_LONG);
  check_c_integer<unsigned long long>(MPI_UNSIGNED_LONG_LONG);
  check_c_integer<std::int8_t>(MPI_INT8_T);
  check_c_integer<std::uint8_t>(MPI_UINT8_T);
  check_c_integer<std::int16_t>(MPI_INT16_T);
  check_c_integer<std::uint16_t>(MPI_UINT16_T);
  check_c_integer<std::int32_t>(MPI_INT32_T);
  check_c_integer<std::uint32_t>(MPI_UINT32_T);
  check_c_integer<std::int64_t>(MPI_INT64_T);
  check_c_integer<std::uint64_t>(MPI_UINT64_T);
  check_integer<MPI_Aint>(MPI_AINT);
  check_integer<MPI_Offset>(MPI_OFFSET);
  check_integer<MPI_Count>(MPI_COUNT);
  check_bits<unsigned char>(MPI_BYTE);
  for (MPI_Datatype type : {MPI_C_BOOL, MPI_CXX_BOOL}) check_logic<unsigned char>(type);
  check_real<float>(MPI_FLOAT);
  check_real<double>(MPI_DOUBLE);
  check_real<long double>(MPI_LONG_DOUBLE);
  for (MPI_Datatype type : {MPI_C_COMPLEX, MPI_C_FLOAT_COMPLEX, MPI_CXX_FLOAT_COMPLEX})
    check_complex<float>(type);
  for (MPI_Datatype type : {MPI_C_DOUBLE_COMPLEX, MPI_CXX_DOUBLE_COMPLEX})
    check_complex<double>(type);
  for (MPI_Datatype type : {MPI_C_LONG_DOUBLE_COMPLEX, MPI_CXX_LONG_DOUBLE_COMPLEX})
    check_complex<long double>(type);
  check_locations<short>(MPI_SHORT_INT);
  check_locations<int>(MPI_2INT);
  check_locations<long>(MPI_LONG_INT);
  check_locations<float>(MPI_FLOAT_INT);
  check_locations<double>(MPI_DOUBLE_INT);
  check_locations<long double>(MPI_LONG_DOUBLE_INT);
}

void check_fortran_types() {
  check_integer<std::int8_t>(MPI_INTEGER1);
  check_integer<std::int16_t>(MPI_INTEGER2);
  for (MPI_Datatype type : {MPI_INTEGER, MPI_INTEGER4}) check_integer<std::int32_t>(type);
  check_integer<std::int64_t>(MPI_INTEGER8);
  check_logic<std::int8_t>(MPI_LOGICAL1);
  check_logic<std::int16_t>(MPI_LOGICAL2);
  for (MPI_Datatype type : {MPI_LOGICAL, MPI_LOGICAL4}) check_logic<std::int32_t>(type);
  check_logic<std::int64_t>(MPI_LOGICAL8);
  for (MPI_Datatype type : {MPI_REAL, MPI_REAL4}) check_real<float>(type);
  for (MPI_Datatype type : {MPI_DOUBLE_PRECISION, MPI_REAL8}) check_real<double>(type);
  check_real<__float128, 113>(MPI_REAL16);
  for (MPI_Datatype type : {MPI_COMPLEX, MPI_COMPLEX8}) check_complex<float>(type);
  for (MPI_Datatype type : {MPI_DOUBLE_COMPLEX, MPI_COMPLEX16}) check_complex<double>(type);
  check_complex<__float128, 113>(MPI_COMPLEX32);
  check_locations<int>(MPI_2INTEGER);
  check_locations<float, float>(MPI_2REAL);
  check_locations<double, double>(MPI_2DOUBLE_PRECISION);
}

/// The kinds are those that gfortran selects for these ranges and precisions.
void check_selected_kinds() {
  const auto make = [](auto create, auto... figures) {
    MPI_Datatype type;
    create(figures..., &type);
    return type;
  };
  check_integer<std::int8_t>(make(MPI_Type_create_f90_integer, 2));
  check_integer<std::int16_t>(make(MPI_Type_create_f90_integer, 4));
  check_integer<std::int32_t>(make(MPI_Type_create_f90_integer, 9));
  check_integer<std::int64_t>(make(MPI_Type_create_f90_integer, 18));
  check_real<float>(make(MPI_Type_create_f90_real, 6, 37));
  check_real<double>(make(MPI_Type_create_f90_real, 15, 307));
  check_real<long double>(make(MPI_Type_create_f90_real, 18, 307));
  check_complex<float>(make(MPI_Type_create_f90_complex, 6, 37));
  check_complex<double>(make(MPI_Type_create_f90_complex, 15, 307));
  check_complex<long double>(make(MPI_Type_create_f90_complex, 18, 307));
}

}  // namespace

int main() {
  MPI_Init(nullptr, nullptr);
  MPI_Comm_rank(world, &self);
  MPI_Comm_size(world, &ranks);
  check_c_types();
  check_fortran_types();
  check_selected_kinds();
  if (self == 0) std::printf("done with %d pairs\n", pairs);
  return MPI_Finalize();
}
