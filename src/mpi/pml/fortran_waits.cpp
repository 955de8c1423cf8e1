#include "mpi/pml/fortran_waits.hpp"

#include <array>
#include <utility>

#include "mpi/exports.hpp"
#include "mpi/open_mpi.hpp"

namespace orrery::mpi::pml {
namespace {

enum class Name {
  wait,
  test,
  wait_any,
  test_any,
  get_status,
  wait_all,
  test_all,
  wait_some,
  test_some
};

template <std::size_t>
using Argument = MPI_Fint*;

template <Name name, typename Places>
struct Binding;

template <Name name, std::size_t... places>
struct Binding<name, std::index_sequence<places...>> {
  static void call(Argument<places>... arguments) {
    if constexpr (name == Name::get_status) {
      get_status(arguments...);
    } else {
      pass_on(arguments...);
    }
  }

  /// Given MPI_STATUS_IGNORE, Open MPI's says of any request that it isn't over, even of a null
  /// one.
  static void get_status(MPI_Fint* request, MPI_Fint* over, MPI_Fint* status, MPI_Fint* error) {
    MPI_Fint null = MPI_REQUEST_NULL->req_f_to_c_index;
    std::array<MPI_Fint, sizeof(MPI_Status) / sizeof(MPI_Fint)> spare{};
    pass_on(&null, over, status, error);
    pass_on(request, over, *over != 0 ? status : spare.data(), error);
  }

  static void pass_on(Argument<places>... arguments) {
    FortranWait wait;
    FortranWait* outer = std::exchange(FortranWait::current, &wait);
    reinterpret_cast<decltype(&call)>(original)(arguments...);
    FortranWait::current = outer;
    if (wait.error == MPI_SUCCESS) return;
    const std::array all{arguments...};
    if (all.back() != nullptr)
      *all.back() = name >= Name::wait_all ? MPI_ERR_IN_STATUS : wait.error;
    if (wait.has_pending) *all[2] = 0;
  }

  static inline void* original = nullptr;
};

template <Name name, std::size_t arguments>
Export wrapper(const char* symbol) {
  using Wrapped = Binding<name, std::make_index_sequence<arguments>>;
  return {symbol, reinterpret_cast<void*>(Wrapped::call), &Wrapped::original};
}

}  // namespace

bool mend_fortran_waits(const char* bindings) {
  return wrap_exports(
      {
          wrapper<Name::wait, 3>("ompi_wait_f"),
          wrapper<Name::test, 4>("ompi_test_f"),
          wrapper<Name::wait_any, 5>("ompi_waitany_f"),
          wrapper<Name::test_any, 6>("ompi_testany_f"),
          wrapper<Name::get_status, 4>("ompi_request_get_status_f"),
          wrapper<Name::wait_all, 4>("ompi_waitall_f"),
          wrapper<Name::test_all, 5>("ompi_testall_f"),
          wrapper<Name::wait_some, 6>("ompi_waitsome_f"),
          wrapper<Name::test_some, 6>("ompi_testsome_f"),
      },
      bindings);
}

}  // namespace orrery::mpi::pml
