// A component for the predefined reduction operators. It puts Orrery's kernels into Open MPI's
// tables, through which every reduction goes. Several datatypes share each entry of those tables,
// such as MPI_REAL16 and MPI_LONG_DOUBLE, so an entry chooses by the datatype that it is given.
#include "mpi/op/arithmetic.hpp"
#include "mpi/version.hpp"

// These need the configuration that the headers above have brought in.
#include <ompi/mca/op/base/functions.h>
#include <ompi/mca/op/op.h>

namespace orrery::mpi::op {
namespace {

/// Above all of Open MPI's.
constexpr int last_priority = 100;

/// `row` is an operator's place in Open MPI's tables.
MPI_Op operator_in(int row) {
  if (row == OMPI_OP_BASE_FORTRAN_MAX) return MPI_MAX;
  if (row == OMPI_OP_BASE_FORTRAN_MIN) return MPI_MIN;
  return row == OMPI_OP_BASE_FORTRAN_SUM ? MPI_SUM : MPI_PROD;
}

/// Returns whether the datatype has a kernel of Orrery's, which has then done the work.
bool try_kernel(MPI_Op op, const void* left, const void* right, void* results, int count,
                MPI_Datatype type) {
  const std::optional<Number> number =
      find_kernel(op, ompi_datatype_get_single_predefined_type_from_args(type));
  if (number) reduce(op, *number, left, right, results, count);
  return number.has_value();
}

template <int row, int column>
void reduce_in_place(const void* terms, void* results, int* count, MPI_Datatype* type,
                     ompi_op_base_module_t* module) {
  if (try_kernel(operator_in(row), results, terms, results, *count, *type)) return;
  ompi_op_base_functions[row][column](terms, results, count, type, module);
}

template <int row, int column>
void reduce_apart(const void* left, const void* right, void* results, int* count,
                  MPI_Datatype* type, ompi_op_base_module_t* module) {
  if (try_kernel(operator_in(row), left, right, results, *count, *type)) return;
  ompi_op_base_3buff_functions[row][column](left, right, results, count, type, module);
}

template <int row, int... columns>
ompi_op_base_module_t* make_module() {
  ompi_op_base_module_t* module = OBJ_NEW(ompi_op_base_module_t);
  ((module->opm_fns[columns] = reduce_in_place<row, columns>), ...);
  ((module->opm_3buff_fns[columns] = reduce_apart<row, columns>), ...);
  // Open MPI releases the module once too often for each entry that has both forms.
  for (std::size_t entry = 0; entry < sizeof...(columns); ++entry) OBJ_RETAIN(module);
  return module;
}

template <int row>
ompi_op_base_module_t* make_comparison() {
  return make_module<row, OMPI_OP_BASE_TYPE_UINT8_T, OMPI_OP_BASE_TYPE_UINT64_T,
                     OMPI_OP_BASE_TYPE_UNSIGNED_LONG, OMPI_OP_BASE_TYPE_LONG_DOUBLE>();
}

template <int row>
ompi_op_base_module_t* make_arithmetic() {
  return make_module<row, OMPI_OP_BASE_TYPE_LONG_DOUBLE, OMPI_OP_BASE_TYPE_C_LONG_DOUBLE_COMPLEX>();
}

ompi_op_base_module_t* offer_module(MPI_Op op, int* priority) {
  *priority = last_priority;
  if (op == MPI_MAX) return make_comparison<OMPI_OP_BASE_FORTRAN_MAX>();
  if (op == MPI_MIN) return make_comparison<OMPI_OP_BASE_FORTRAN_MIN>();
  if (op == MPI_SUM) return make_arithmetic<OMPI_OP_BASE_FORTRAN_SUM>();
  if (op == MPI_PROD) return make_arithmetic<OMPI_OP_BASE_FORTRAN_PROD>();
  return nullptr;
}

}  // namespace
}  // namespace orrery::mpi::op

extern "C" {
[[gnu::visibility("default")]] ompi_op_base_component_t mca_op_orrery_component{
    .opc_version = {OMPI_OP_BASE_VERSION_1_0_0, .mca_component_name = "orrery",
                    .mca_register_component_params = orrery::mpi::require_own_version},
    .opc_init_query = orrery::mpi::nothing,
    .opc_op_query = orrery::mpi::op::offer_module};
}
