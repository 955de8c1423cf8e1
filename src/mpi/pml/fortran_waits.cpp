#include "mpi/pml/fortran_waits.hpp"

#include <array>

namespace orrery::mpi::pml {
namespace {

/// The error of a call on `several` requests only says that their statuses have the real ones.
template <bool several>
constexpr auto pass_on = [](auto original, auto... arguments) {
  FortranWait wait;
  FortranWait* outer = std::exchange(FortranWait::current, &wait);
  original(arguments...);
  FortranWait::current = outer;
  if (wait.error == MPI_SUCCESS) return;
  const std::array all{arguments...};
  if (all.back() != nullptr) *all.back() = several ? MPI_ERR_IN_STATUS : wait.error;
  if (wait.has_pending) *all[2] = 0;
};

/// Given MPI_STATUS_IGNORE, Open MPI's says of any request that it isn't over, even of a null one.
constexpr auto get_status = [](auto original, MPI_Fint* request, MPI_Fint* over, MPI_Fint* status,
                               MPI_Fint* error) {
  MPI_Fint null = MPI_REQUEST_NULL->req_f_to_c_index;
  std::array<MPI_Fint, sizeof(MPI_Status) / sizeof(MPI_Fint)> spare{};
  pass_on<false>(original, &null, over, status, error);
  pass_on<false>(original, request, over, *over != 0 ? status : spare.data(), error);
};

}  // namespace

bool mend_fortran_waits(const char* bindings) {
  return wrap_exports(
      {
          ORRERY_FORTRAN_WRAPPER("ompi_wait_f", 3, pass_on<false>),
          ORRERY_FORTRAN_WRAPPER("ompi_test_f", 4, pass_on<false>),
          ORRERY_FORTRAN_WRAPPER("ompi_waitany_f", 5, pass_on<false>),
          ORRERY_FORTRAN_WRAPPER("ompi_testany_f", 6, pass_on<false>),
          ORRERY_FORTRAN_WRAPPER("ompi_request_get_status_f", 4, get_status),
          ORRERY_FORTRAN_WRAPPER("ompi_waitall_f", 4, pass_on<true>),
          ORRERY_FORTRAN_WRAPPER("ompi_testall_f", 5, pass_on<true>),
          ORRERY_FORTRAN_WRAPPER("ompi_waitsome_f", 6, pass_on<true>),
          ORRERY_FORTRAN_WRAPPER("ompi_testsome_f", 6, pass_on<true>),
      },
      bindings);
}

}  // namespace orrery::mpi::pml
