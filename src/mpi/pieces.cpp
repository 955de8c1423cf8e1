#include "mpi/pieces.hpp"

#include <algorithm>
#include <cstring>

namespace orrery::mpi {

Pieces flatten(std::size_t count, ompi_datatype_t* type) {
  if (count == 0 || type->super.size == 0) return {};
  if (ompi_datatype_is_contiguous_memory_layout(type, static_cast<std::int32_t>(count))) {
    return {{type->super.true_lb, count * type->super.size}};
  }
  Pieces pieces;
  opal_convertor_t walker;
  OBJ_CONSTRUCT(&walker, opal_convertor_t);
  opal_convertor_copy_and_prepare_for_send(ompi_mpi_local_convertor, &type->super, count, nullptr,
                                           0, &walker);
  for (bool done = false; !done;) {
    iovec parts[64];
    std::uint32_t used = std::size(parts);
    std::size_t bytes = 0;
    done = opal_convertor_raw(&walker, parts, &used, &bytes) != 0;
    for (std::uint32_t i = 0; i < used; ++i) {
      pieces.push_back({reinterpret_cast<std::ptrdiff_t>(parts[i].iov_base), parts[i].iov_len});
    }
  }
  OBJ_DESTRUCT(&walker);
  return pieces;
}

void gather(char* to, const void* base, const Pieces& pieces) {
  for (const Piece& piece : pieces) {
    std::memcpy(to, place(base, piece.at), piece.length);
    to += piece.length;
  }
}

void scatter(const char* from, std::size_t length, void* base, const Pieces& pieces) {
  for (const Piece& piece : pieces) {
    if (length == 0) return;
    const std::size_t part = std::min(piece.length, length);
    std::memcpy(place(base, piece.at), from, part);
    from += part;
    length -= part;
  }
}

}  // namespace orrery::mpi
