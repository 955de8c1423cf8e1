// Usage: costs_mpi MACHINES, as two ranks. A round of messages is one each way.
#include <mpi.h>

#include <array>
#include <string_view>

#include "costs/budget.hpp"

using orrery::test::Budget;
using orrery::test::Path;

int main(int count, char** arguments) {
  MPI_Init(&count, &arguments);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const int peer = 1 - rank;
  double data = 0;
  double* exposed = nullptr;
  MPI_Win window = MPI_WIN_NULL;
  MPI_Win_allocate(sizeof(double), sizeof(double), MPI_INFO_NULL, MPI_COMM_WORLD, &exposed,
                   &window);
  *exposed = 0;
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Win_lock_all(0, window);

  const auto send = [&] {
    if (rank == 0) MPI_Send(&data, 1, MPI_DOUBLE, peer, 0, MPI_COMM_WORLD);
    MPI_Recv(&data, 1, MPI_DOUBLE, peer, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (rank == 1) MPI_Send(&data, 1, MPI_DOUBLE, peer, 0, MPI_COMM_WORLD);
  };
  const auto get = [&] {
    MPI_Get(&data, 1, MPI_DOUBLE, peer, 0, 1, MPI_DOUBLE, window);
    MPI_Win_flush(peer, window);
  };
  const auto allreduce = [&] {
    MPI_Allreduce(MPI_IN_PLACE, &data, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  };
  const auto at_both = [](bool is_true) {
    MPI_Allreduce(MPI_IN_PLACE, &is_true, 1, MPI_C_BOOL, MPI_LAND, MPI_COMM_WORLD);
    return is_true;
  };

  const std::array<Budget, 3> within_a_machine{{
      {"a local MPI_Send", 0, Path::past_the_agent, send},
      {"a local MPI_Get", 0, Path::past_the_agent, get},
      {"a local MPI_Allreduce", 0, Path::past_the_agent, allreduce},
  }};
  const std::array<Budget, 3> between_machines{{
      {"a remote MPI_Send", 1, Path::past_the_agent, send},
      {"a remote MPI_Get", 0, Path::through_the_agent, get},
      {"a remote MPI_Allreduce", 1, Path::past_the_agent, allreduce},
  }};
  const bool is_local = std::string_view(arguments[1]) == "1";
  const int status =
      orrery::test::check_budgets(is_local ? within_a_machine : between_machines, at_both);
  MPI_Win_unlock_all(window);
  MPI_Win_free(&window);
  MPI_Finalize();
  return status;
}
