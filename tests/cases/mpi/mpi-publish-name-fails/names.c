// Each rank publishes a name, finds everybody's, and withdraws its own. None is found before or
// after that.
#include <mpi.h>
#include <stdio.h>
#include <string.h>

static int rank, size;

static const char* name_of(int owner) {
  static char name[32];
  sprintf(name, "service-%d", owner);
  return name;
}

static const char* port_of(int owner) {
  static char port[MPI_MAX_PORT_NAME];
  sprintf(port, "tag#%d$host=%0200d", owner, owner);
  return port;
}

static int count_found(void) {
  int count = 0;
  MPI_Barrier(MPI_COMM_WORLD);
  for (int owner = 0; owner < size; ++owner) {
    char found[MPI_MAX_PORT_NAME] = "";
    int class;
    MPI_Error_class(MPI_Lookup_name(name_of(owner), MPI_INFO_NULL, found), &class);
    if (class == MPI_SUCCESS && strcmp(found, port_of(owner)) == 0)
      ++count;
    else if (class != MPI_ERR_NAME)
      MPI_Abort(MPI_COMM_WORLD, 9);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  return count;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  int wrong = count_found() != 0;
  wrong |= MPI_Publish_name(name_of(rank), MPI_INFO_NULL, port_of(rank)) != MPI_SUCCESS;
  wrong |= count_found() != size;
  wrong |= MPI_Unpublish_name(name_of(rank), MPI_INFO_NULL, port_of(rank)) != MPI_SUCCESS;
  wrong |= count_found() != 0;
  wrong |= MPI_Unpublish_name(name_of(rank), MPI_INFO_NULL, port_of(rank)) == MPI_SUCCESS;
  MPI_Finalize();
  return wrong ? 9 : 0;
}
