// Sets Open MPI's parameters in a rank that `orrery run` has not started.
#include "mpi/hook/repairs.hpp"

#include <cstdlib>
#include <span>
#include <string>

#include "base/open_mpi_parameters.hpp"

namespace orrery::mpi::hook {
namespace {

void set_defaults(std::span<const open_mpi_parameters::Parameter> parameters) {
  for (const auto& [name, value] : parameters)
    ::setenv((std::string("OMPI_MCA_") + name).c_str(), value, 0);
}

}  // namespace

void select_orrery() {
  const char* named = std::getenv("OMPI_MCA_pml");
  const std::string_view choice = named != nullptr ? named : "orrery";
  if (choice != "orrery" && choice != open_mpi_parameters::orrery_or_ob1) return;
  ::setenv("OMPI_MCA_pml", "orrery", 1);
  set_defaults(open_mpi_parameters::for_right_answers);
  set_defaults(open_mpi_parameters::for_components);
  set_defaults(open_mpi_parameters::for_messages_over_orrery);
}

}  // namespace orrery::mpi::hook
