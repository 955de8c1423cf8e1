// Open MPI converts the data of a file in external32, but measures its views, pointers and counts
// by the sizes that types have in memory.
#include "mpi/io/take_over.hpp"

#include <optional>
#include <utility>

#include "mpi/io/external_types.hpp"
#include "mpi/io/unread_rest.hpp"

namespace orrery::mpi::io {
namespace {

bool is_external32(std::string_view representation) {
  return representation == "external32" || representation == "EXTERNAL32";
}

bool shrinks(const char* representation, MPI_Datatype type) {
  return shrinks_in_external32(type) && is_external32(representation);
}

/// Open MPI keeps the types that it was given, only for MPI_File_get_view.
void remember(MPI_Datatype& kept, MPI_Datatype type) {
  FreeType{}(kept);
  kept = type;
  if (ompi_datatype_is_predefined(type) == 0) OBJ_RETAIN(type);
}

int set_view(MPI_File file, MPI_Offset start, MPI_Datatype unit, MPI_Datatype pattern,
             const char* representation, opal_info_t* hints) {
  std::vector<OwnedType> twins;
  const auto in_file = [&](MPI_Datatype type) {
    return shrinks(representation, type) ? twins.emplace_back(external32_twin(type)).get() : type;
  };
  MPI_Datatype unit_in_file = in_file(unit);
  MPI_Datatype pattern_in_file = in_file(pattern);
  if (unit_in_file == nullptr || pattern_in_file == nullptr) return MPI_ERR_TYPE;
  const int error =
      inner<set_view>.load()(file, start, unit_in_file, pattern_in_file, representation, hints);
  if (error != OMPI_SUCCESS || twins.empty()) return error;
  remember(state_of(file).f_etype, unit);
  remember(state_of(file).f_orig_filetype, pattern);
  return OMPI_SUCCESS;
}

int get_type_extent(MPI_File file, MPI_Datatype type, MPI_Aint* extent) {
  const auto call = inner<get_type_extent>.load();
  if (!shrinks(state_of(file).f_datarep, type)) return call(file, type, extent);
  const OwnedType twin = external32_twin(type);
  return twin ? call(file, twin.get(), extent) : MPI_ERR_TYPE;
}

/// For the first bytes of an item in the file. An element that is incomplete counts as it is.
std::size_t length_of_start(std::size_t bytes, MPI_Datatype type) {
  constexpr std::size_t long_in_file = 4;
  if (ompi_datatype_is_predefined(type) != 0)
    return bytes < long_in_file ? bytes : bytes + sizeof(long) - long_in_file;
  const OwnedType twin = bytes > 0 ? external32_twin(type) : nullptr;
  for (std::size_t whole = bytes; twin && whole > 0; --whole) {
    MPI_Status status{};
    status._ucount = whole;
    MPI_Count elements = MPI_UNDEFINED;
    PMPI_Get_elements_x(&status, twin.get(), &elements);
    if (elements == MPI_UNDEFINED) continue;
    PMPI_Status_set_elements_x(&status, type, elements);
    return status._ucount + bytes - whole;
  }
  return bytes;
}

/// For a type that shrinks. Its elements may not all do so, which matters if an item is incomplete.
void count_in_memory(MPI_Status& status, MPI_Datatype type) {
  if (const std::size_t size = external32_size(type); size > 0)
    status._ucount =
        status._ucount / size * type->super.size + length_of_start(status._ucount % size, type);
}

/// The call that `access` has been put around.
template <auto entry>
std::atomic<std::remove_reference_t<decltype(std::declval<Table>().*entry)>> inner_access = nullptr;

/// A status must count bytes in memory.
template <auto entry, typename... Arguments>
int access(MPI_File file, Arguments... arguments) {
  const auto call = inner_access<entry>.load();
  if (!is_external32(state_of(file).f_datarep)) return call(file, arguments...);
  std::tuple all(arguments...);
  MPI_Datatype type = std::get<MPI_Datatype>(all);
  MPI_Status spare{};
  MPI_Status*& status = std::get<MPI_Status*>(all);
  if (status == MPI_STATUS_IGNORE) status = &spare;
  std::optional<UnreadRest> rest;
  if constexpr ((std::is_same_v<Arguments, void*> || ...))
    rest.emplace(coll::Block(std::get<void*>(all), std::get<int>(all), type));
  const int error =
      std::apply([&](Arguments... each) { return with_one_format(call, file, each...); }, all);
  if (error != OMPI_SUCCESS) return error;
  if (shrinks_in_external32(type)) count_in_memory(*status, type);
  if (rest) rest->restore(status->_ucount);
  return OMPI_SUCCESS;
}

template <auto... entries>
void wrap_accesses(Table& table) {
  ((inner_access<entries> = table.*entries), ...);
  ((table.*entries = access<entries>), ...);
}

}  // namespace

MPI_Offset size_in_file(const ompio_file_t& state, MPI_Datatype type) {
  return static_cast<MPI_Offset>(shrinks(state.f_datarep, type) ? external32_size(type)
                                                                : type->super.size);
}

/// The nonblocking and split calls are made of the blocking ones.
void take_over_representation(MPI_File file) {
  if (!is_ompio(file)) return;
  Table& table = calls_of(file);
  put_around<set_view>(table.io_module_file_set_view);
  put_around<get_type_extent>(table.io_module_file_get_type_extent);
  wrap_accesses<&Table::io_module_file_read, &Table::io_module_file_write,
                &Table::io_module_file_read_at, &Table::io_module_file_write_at,
                &Table::io_module_file_read_all, &Table::io_module_file_write_all,
                &Table::io_module_file_read_at_all, &Table::io_module_file_write_at_all,
                &Table::io_module_file_read_shared, &Table::io_module_file_write_shared,
                &Table::io_module_file_read_ordered, &Table::io_module_file_write_ordered>(table);
}

}  // namespace orrery::mpi::io
