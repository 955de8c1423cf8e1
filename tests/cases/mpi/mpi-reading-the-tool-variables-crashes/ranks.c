// A tool that reads all control variables. It opens its interface before MPI_Init or, as a control,
// after.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

static void report(void) {
  int variables = 0;
  MPI_T_cvar_get_num(&variables);
  for (int index = 0; index < variables; ++index) {
    char name[256];
    int length = sizeof(name), none = 0, verbosity, binding, scope, count, value;
    MPI_Datatype type;
    MPI_T_enum names;
    MPI_T_cvar_handle handle;
    if (MPI_T_cvar_get_info(index, name, &length, &verbosity, &type, &names, NULL, &none, &binding,
                            &scope) ||
        type != MPI_INT || MPI_T_cvar_handle_alloc(index, NULL, &handle, &count))
      continue;
    printf("reading %s\n", name);
    MPI_T_cvar_read(handle, &value);
    MPI_T_cvar_handle_free(&handle);
  }
}

int main(int argc, char** argv) {
  int provided;
  setvbuf(stdout, NULL, _IOLBF, 0);
  const int is_late = atoi(argv[1]);
  if (!is_late) MPI_T_init_thread(MPI_THREAD_SINGLE, &provided);
  MPI_Init(&argc, &argv);
  if (is_late) MPI_T_init_thread(MPI_THREAD_SINGLE, &provided);
  report();
  MPI_T_finalize();
  MPI_Finalize();
  puts("finished");
}
