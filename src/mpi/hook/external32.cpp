// Corrects how floating-point numbers of 16 bytes are converted to and from "external32", where
// they are big-endian IEEE binary128. Open MPI garbles all of them.
#include "mpi/hook/repairs.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdio>
#include <cstring>

#include "mpi/interposition.hpp"
#include "mpi/io/external_types.hpp"
#include "mpi/op/arithmetic.hpp"

namespace orrery::mpi::hook {
namespace {

using io::has_long_double;
using io::has_quadruple;

using Bytes = std::array<char, sizeof(op::Quadruple)>;

Bytes big_endian(Bytes bytes) {
  if (std::endian::native == std::endian::little) std::ranges::reverse(bytes);
  return bytes;
}

Bytes encode(Bytes number, bool is_long_double) {
  if (!is_long_double) return big_endian(number);
  return big_endian(std::bit_cast<Bytes>(op::Quadruple{std::bit_cast<long double>(number)}));
}

Bytes decode(Bytes external, bool is_long_double) {
  Bytes number = big_endian(external);
  if (is_long_double) {
    const auto rounded = static_cast<long double>(std::bit_cast<op::Quadruple>(number));
    std::memcpy(number.data(), &rounded, sizeof(rounded));
  }
  return number;
}

/// A conversion can't return an error, nor see which of its datatype's elements it is given. Only
/// a call that Orrery doesn't wrap can bring it a mixture.
void refuse_mixture(std::uint32_t elements) {
  if ((elements & has_quadruple) == 0 || (elements & has_long_double) == 0) return;
  std::fputs(
      "orrery: a datatype that has both long doubles and quadruple precision can't be converted "
      "to or from external32. Convert the two apart.\n",
      stderr);
  ompi_mpi_abort(MPI_COMM_WORLD, MPI_ERR_CONVERSION);
}

/// Converts up to `count` elements of `numbers` each, and returns how many.
template <std::size_t numbers>
std::int32_t convert(opal_convertor_t* convertor, std::uint32_t count, const void* from,
                     std::size_t from_length, std::ptrdiff_t from_extent, void* to,
                     std::size_t /*to_length*/, std::ptrdiff_t to_extent, std::ptrdiff_t* advance) {
  const std::uint32_t elements = convertor->pDesc->bdt_used;
  refuse_mixture(elements);
  const auto translate = (convertor->flags & CONVERTOR_SEND) != 0 ? encode : decode;
  count = std::min<std::size_t>(count, from_length / (numbers * sizeof(Bytes)));
  for (std::ptrdiff_t index = 0; index < count; ++index) {
    std::array<Bytes, numbers> element{};
    std::memcpy(&element, static_cast<const char*>(from) + index * from_extent, sizeof(element));
    for (Bytes& number : element) number = translate(number, (elements & has_quadruple) == 0);
    std::memcpy(static_cast<char*>(to) + index * to_extent, &element, sizeof(element));
  }
  *advance = count * from_extent;
  return static_cast<std::int32_t>(count);
}

decltype(&ompi_datatype_pack_external) own_pack = nullptr;
decltype(&ompi_datatype_unpack_external) own_unpack = nullptr;

template <auto& own, typename... Arguments>
int convert_unmixed(Arguments... arguments) {
  return io::with_one_format(own, arguments...);
}

/// Open MPI's own may give the size in memory.
template <typename Count>
int find_packed_size(const char* /*representation*/, Count count, MPI_Datatype type,
                     MPI_Aint* size) {
  *size = static_cast<MPI_Aint>(count * io::external32_size(type));
  return OMPI_SUCCESS;
}

}  // namespace

bool mend_external32() {
  for (MPI_Datatype type : {MPI_REAL16, MPI_COMPLEX32}) type->super.bdt_used |= has_quadruple;
  for (MPI_Datatype type : {MPI_LONG_DOUBLE, MPI_LONG_DOUBLE_INT, MPI_C_LONG_DOUBLE_COMPLEX,
                            MPI_CXX_LONG_DOUBLE_COMPLEX, &ompi_mpi_ldblcplex.dt}) {
    type->super.bdt_used |= has_long_double;
  }
  conversion_fct_t* functions = ompi_mpi_external32_convertor->master->pFunctions;
  functions[OPAL_DATATYPE_FLOAT16] = convert<1>;
  functions[OPAL_DATATYPE_LONG_DOUBLE_COMPLEX] = convert<2>;
  const decltype(own_pack) pack = convert_unmixed<own_pack>;
  const decltype(own_unpack) unpack = convert_unmixed<own_unpack>;
  const decltype(&ompi_datatype_pack_external_size) find_size = find_packed_size;
  return interpose(within_libmpi(), "ompi_datatype_pack_external_size",
                   reinterpret_cast<void*>(find_size)) != nullptr &&
         interpose(within_libmpi(), "ompi_datatype_pack_external", pack, own_pack) &&
         interpose(within_libmpi(), "ompi_datatype_unpack_external", unpack, own_unpack);
}

}  // namespace orrery::mpi::hook
