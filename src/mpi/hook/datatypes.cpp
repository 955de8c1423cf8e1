// Corrects how Open MPI builds derived datatypes. Every constructor, in every language, adds its
// parts through one function, so a datatype is right for messages, windows, files and MPI_Pack.
#include "mpi/hook/repairs.hpp"

#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

#include "mpi/interposition.hpp"

namespace orrery::mpi::hook {
namespace {

decltype(opal_datatype_add)* own_add = nullptr;
decltype(opal_datatype_commit)* own_commit = nullptr;
decltype(ompi_datatype_create_hvector)* own_create_hvector = nullptr;
decltype(ompi_datatype_set_args)* own_set_args = nullptr;

std::ptrdiff_t extent_of(const opal_datatype_t& type) {
  return type.ub - type.lb;
}

/// Open MPI takes a stride of -1 to mean the part's own extent. So it is shown a part whose extent
/// is -1, and the upper bound is then put right. Only vectors have a stride apart from the extent,
/// and they have one part, whose first copy is the highest.
std::int32_t add_backwards(opal_datatype_t* whole, const opal_datatype_t* part, std::size_t count,
                           std::ptrdiff_t at) {
  opal_datatype_t shrunk = *part;
  shrunk.ub = shrunk.lb - 1;
  const std::int32_t error = own_add(whole, &shrunk, count, at, -1);
  whole->ub = at + part->ub;
  if ((whole->flags & OPAL_DATATYPE_FLAG_USER_UB) == 0) {
    const std::ptrdiff_t alignment = whole->align;
    whole->ub += (alignment - extent_of(*whole) % alignment) % alignment;
  }
  return error;
}

std::int32_t add(opal_datatype_t* whole, const opal_datatype_t* part, std::size_t count,
                 std::ptrdiff_t at, std::ptrdiff_t stride) {
  const bool mistaken = stride == -1 && count > 1 && extent_of(*part) != -1;
  const std::int32_t error =
      mistaken ? add_backwards(whole, part, count, at) : own_add(whole, part, count, at, stride);
  // An empty part can move the bounds, and Open MPI would still copy an array in one piece.
  if (std::cmp_not_equal(extent_of(*whole), whole->size)) {
    whole->flags &= ~OPAL_DATATYPE_FLAG_NO_GAPS;
  }
  return error;
}

/// Where the blocks adjoin, Open MPI would multiply `count` and `length` as ints.
std::int32_t create_hvector(int count, int length, std::ptrdiff_t stride,
                            const ompi_datatype_t* part, ompi_datatype_t** result) {
  if (stride != length * extent_of(part->super))
    return own_create_hvector(count, length, stride, part, result);
  return ompi_datatype_create_vector(count, length, length, part, result);
}

/// Open MPI 5 copies short blocks as arrays of their element's type. That rounds a stride to whole
/// elements, and keeps only 80 bits of a number in quadruple precision. So where either could
/// happen, the description that is used for copying gets bytes instead. The flag makes a conversion
/// to or from external32 use the other description, which still has the elements.
std::int32_t commit(opal_datatype_t* type) {
  if (opal_datatype_is_committed(type) != 0) return OPAL_SUCCESS;
  const std::int32_t error = own_commit(type);
  for (dt_elem_desc_t& entry : std::span(type->opt_desc.desc, type->opt_desc.used)) {
    ddt_elem_desc_t& blocks = entry.elem;
    if (blocks.common.type < OPAL_DATATYPE_FIRST_TYPE) continue;
    const std::size_t size = opal_datatype_basicDatatypes[blocks.common.type]->size;
    const bool is_long =
        size > sizeof(double) && blocks.common.type != OPAL_DATATYPE_DOUBLE_COMPLEX;
    if (!is_long && blocks.extent % static_cast<std::ptrdiff_t>(size) == 0) continue;
    blocks.common.type = OPAL_DATATYPE_UINT1;
    blocks.blocklen *= size;
    type->flags |= OPAL_DATATYPE_OPTIMIZED_RESTRICTED;
  }
  return error;
}

/// Open MPI makes Fortran's integers of 10 to 18 digits from a long, which external32 cuts to four
/// bytes. This call ends the making of each type, and says by which constructor.
std::int32_t set_args(ompi_datatype_t* type, std::int32_t number_count,
                      const std::int32_t** numbers, std::int32_t address_count,
                      const std::ptrdiff_t* addresses, std::int32_t part_count,
                      ompi_datatype_t* const* parts, std::int32_t combiner) {
  if (combiner == MPI_COMBINER_F90_INTEGER && type->super.size == sizeof(std::int64_t)) {
    type->super.bdt_used = 1U << OPAL_DATATYPE_INT8;
    for (const dt_type_desc_t& description : {type->super.desc, type->super.opt_desc}) {
      for (dt_elem_desc_t& entry : std::span(description.desc, description.used))
        entry.elem.common.type = OPAL_DATATYPE_INT8;
    }
  }
  return own_set_args(type, number_count, numbers, address_count, addresses, part_count, parts,
                      combiner);
}

}  // namespace

bool mend_datatypes() {
  return interpose(within_libmpi(), "opal_datatype_add", add, own_add) &&
         interpose(within_libmpi(), "ompi_datatype_set_args", set_args, own_set_args) &&
         interpose(within_libmpi(), "ompi_datatype_create_hvector", create_hvector,
                   own_create_hvector) &&
         (OMPI_MAJOR_VERSION < 5 ||
          interpose(within_libmpi(), "opal_datatype_commit", commit, own_commit));
}

}  // namespace orrery::mpi::hook
