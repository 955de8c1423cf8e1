#include "mpi/io/external_types.hpp"

#include <bit>
#include <span>
#include <vector>

namespace orrery::mpi::io {
namespace {

constexpr std::uint32_t longs = 1U << OPAL_DATATYPE_LONG | 1U << OPAL_DATATYPE_UNSIGNED_LONG;

/// The arguments that a derived type was made from, as MPI_Type_get_contents gives them.
struct Recipe {
  int combiner = MPI_COMBINER_NAMED;
  std::vector<int> numbers;
  std::vector<MPI_Aint> bytes;
  std::vector<MPI_Datatype> parts;
};

/// The caller frees the parts.
Recipe recipe_of(MPI_Datatype type) {
  Recipe recipe;
  int numbers = 0;
  int bytes = 0;
  int parts = 0;
  PMPI_Type_get_envelope(type, &numbers, &bytes, &parts, &recipe.combiner);
  recipe.numbers.resize(numbers);
  recipe.bytes.resize(bytes);
  recipe.parts.resize(parts);
  PMPI_Type_get_contents(type, numbers, bytes, parts, recipe.numbers.data(), recipe.bytes.data(),
                         recipe.parts.data());
  return recipe;
}

int make_type(const Recipe& recipe, MPI_Datatype* made) {
  const int* numbers = recipe.numbers.data();
  const MPI_Aint* bytes = recipe.bytes.data();
  const int count = recipe.numbers.empty() ? 0 : numbers[0];
  MPI_Datatype part = recipe.parts.front();
  switch (recipe.combiner) {
    case MPI_COMBINER_DUP: return PMPI_Type_contiguous(1, part, made);
    case MPI_COMBINER_CONTIGUOUS: return PMPI_Type_contiguous(count, part, made);
    case MPI_COMBINER_VECTOR: return PMPI_Type_vector(count, numbers[1], numbers[2], part, made);
    case MPI_COMBINER_HVECTOR:
      return PMPI_Type_create_hvector(count, numbers[1], bytes[0], part, made);
    case MPI_COMBINER_INDEXED:
      return PMPI_Type_indexed(count, numbers + 1, numbers + 1 + count, part, made);
    case MPI_COMBINER_HINDEXED:
      return PMPI_Type_create_hindexed(count, numbers + 1, bytes, part, made);
    case MPI_COMBINER_INDEXED_BLOCK:
      return PMPI_Type_create_indexed_block(count, numbers[1], numbers + 2, part, made);
    case MPI_COMBINER_HINDEXED_BLOCK:
      return PMPI_Type_create_hindexed_block(count, numbers[1], bytes, part, made);
    case MPI_COMBINER_STRUCT:
      return PMPI_Type_create_struct(count, numbers + 1, bytes, recipe.parts.data(), made);
    case MPI_COMBINER_RESIZED: return PMPI_Type_create_resized(part, bytes[0], bytes[1], made);
    case MPI_COMBINER_SUBARRAY: {
      const auto list = [&](int index) { return numbers + 1 + index * count; };
      return PMPI_Type_create_subarray(count, list(0), list(1), list(2), *list(3), part, made);
    }
    case MPI_COMBINER_DARRAY: {
      const auto list = [&](int index) { return numbers + 3 + index * numbers[2]; };
      return PMPI_Type_create_darray(numbers[0], numbers[1], numbers[2], list(0), list(1), list(2),
                                     list(3), *list(4), part, made);
    }
    default: return MPI_ERR_TYPE;
  }
}

/// Makes the derived type again, with the twins of those parts that have any of the `elements`.
OwnedType remake(MPI_Datatype type, std::uint32_t elements, OwnedType (*twin_of)(MPI_Datatype)) {
  Recipe recipe = recipe_of(type);
  std::vector<OwnedType> owned(recipe.parts.begin(), recipe.parts.end());
  for (MPI_Datatype& part : recipe.parts) {
    if ((part->super.bdt_used & elements) != 0) part = owned.emplace_back(twin_of(part)).get();
    if (part == nullptr) return nullptr;
  }
  MPI_Datatype made = nullptr;
  if (make_type(recipe, &made) != MPI_SUCCESS) return nullptr;
  PMPI_Type_commit(&made);
  return OwnedType(made);
}

/// The bytes of numbers of quadruple precision, each with its most significant first.
OwnedType big_endian_bytes(std::size_t length) {
  constexpr int last_of_number = std::endian::native == std::endian::little ? 15 : 0;
  std::vector<int> places(length);
  for (int at = 0; int& place : places) place = at++ ^ last_of_number;
  MPI_Datatype made = nullptr;
  PMPI_Type_create_indexed_block(static_cast<int>(length), 1, places.data(), MPI_BYTE, &made);
  return OwnedType(made);
}

}  // namespace

void FreeType::operator()(MPI_Datatype type) const {
  if (ompi_datatype_is_predefined(type) == 0) ompi_datatype_destroy(&type);
}

bool shrinks_in_external32(MPI_Datatype type) {
  return (type->super.bdt_used & longs) != 0;
}

OwnedType external32_twin(MPI_Datatype type) {
  if (ompi_datatype_is_predefined(type) != 0)
    return OwnedType(type == MPI_LONG_INT ? MPI_2INT : MPI_INT32_T);
  return remake(type, longs, external32_twin);
}

/// Bytes need no alignment, so a struct of them would lose its padding.
OwnedType without_quadruples(MPI_Datatype type) {
  const opal_datatype_t& original = type->super;
  const OwnedType unpadded = ompi_datatype_is_predefined(type) != 0
                                 ? big_endian_bytes(original.size)
                                 : remake(type, has_quadruple, without_quadruples);
  MPI_Datatype made = nullptr;
  if (!unpadded || PMPI_Type_create_resized(unpadded.get(), original.lb, original.ub - original.lb,
                                            &made) != MPI_SUCCESS) {
    return nullptr;
  }
  PMPI_Type_commit(&made);
  return OwnedType(made);
}

/// The description lists runs of elements, within loops that repeat them.
std::size_t external32_size(MPI_Datatype type) {
  std::size_t size = type->super.size;
  if (!shrinks_in_external32(type)) return size;
  std::vector<std::size_t> repeats{1};
  for (const dt_elem_desc_t& entry : std::span(type->super.desc.desc, type->super.desc.used)) {
    const unsigned kind = entry.elem.common.type;
    if (kind == OPAL_DATATYPE_LOOP) repeats.push_back(repeats.back() * entry.loop.loops);
    if (kind == OPAL_DATATYPE_END_LOOP) repeats.pop_back();
    if ((1U << kind & longs) != 0)
      size -= repeats.back() * entry.elem.count * entry.elem.blocklen *
              (sizeof(long) - sizeof(std::int32_t));
  }
  return size;
}

}  // namespace orrery::mpi::io
