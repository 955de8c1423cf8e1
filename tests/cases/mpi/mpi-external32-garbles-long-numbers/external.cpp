// Packs numbers of 16 bytes as "external32", checks the bytes, and unpacks them. It prints WRONG
// for each wrong result, then "done".
#include <mpi.h>

#include <array>
#include <cstdio>
#include <vector>

namespace {

/// 1.5 and -(1 + 2^-63) in big-endian binary128.
constexpr std::array<unsigned char, 32> wanted{0x3f, 0xff, 0x80, 0, 0, 0,    0,    0, 0, 0, 0,
                                               0,    0,    0,    0, 0, 0xbf, 0xff, 0, 0, 0, 0,
                                               0,    0,    0,    2, 0, 0,    0,    0, 0, 0};

/// `count` items of `type` must cover the places 0 and `second` of an array.
template <typename Number>
void check(const char* name, MPI_Datatype type, int count, int second) {
  std::vector<Number> numbers(second + 1);
  numbers[0] = 1.5;
  numbers[second] = -(1 + Number{0x1p-63});
  std::array<unsigned char, 32> packed{};
  MPI_Aint position = 0;
  MPI_Pack_external("external32", numbers.data(), count, type, packed.data(), packed.size(),
                    &position);
  if (packed != wanted) std::printf("WRONG: the bytes of %s\n", name);
  std::vector<Number> unpacked(second + 1);
  position = 0;
  MPI_Unpack_external("external32", wanted.data(), wanted.size(), &position, unpacked.data(), count,
                      type);
  if (unpacked != numbers) std::printf("WRONG: the values of %s\n", name);
}

template <typename Number>
void check_all(const char* name, MPI_Datatype real, MPI_Datatype complex) {
  MPI_Datatype spaced;
  MPI_Type_vector(2, 1, 3, real, &spaced);
  MPI_Type_commit(&spaced);
  check<Number>(name, real, 2, 1);
  check<Number>(name, complex, 1, 1);
  check<Number>(name, spaced, 1, 3);
  MPI_Type_free(&spaced);
}

/// The stride is no multiple of the element.
void check_spaced_shorts() {
  MPI_Datatype spaced;
  MPI_Type_create_hvector(2, 1, 3, MPI_SHORT, &spaced);
  MPI_Type_commit(&spaced);
  const struct [[gnu::packed]] {
    short first = 0x0102;
    char gap = 0;
    short second = 0x0304;
  } numbers;
  std::array<char, 4> packed{};
  MPI_Aint position = 0;
  MPI_Pack_external("external32", &numbers, 1, spaced, packed.data(), packed.size(), &position);
  if (packed != std::array<char, 4>{1, 2, 3, 4}) std::puts("WRONG: the bytes of spaced shorts");
  MPI_Type_free(&spaced);
}

}  // namespace

int main() {
  MPI_Init(nullptr, nullptr);
  check_spaced_shorts();
  check_all<long double>("long double", MPI_LONG_DOUBLE, MPI_C_LONG_DOUBLE_COMPLEX);
  check_all<__float128>("quadruple precision", MPI_REAL16, MPI_COMPLEX32);
  std::puts("done");
  return MPI_Finalize();
}
