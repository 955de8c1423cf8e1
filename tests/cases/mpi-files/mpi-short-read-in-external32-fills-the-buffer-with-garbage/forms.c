// In each form of access, writes two and a half items of a long and a double in external32, and
// reads five. The counts must be of five elements, and the rest of the buffer must stay.
#include <mpi.h>
#include <stddef.h>
#include <stdio.h>

typedef struct {
  long whole;
  double fraction;
} Item;

enum { forms = 6 };

static void write_long(int form, MPI_File file, long* value, MPI_Status* status) {
  if (form == 0) MPI_File_write(file, value, 1, MPI_LONG, status);
  if (form == 1) MPI_File_write_all(file, value, 1, MPI_LONG, status);
  if (form == 2 || form > 3) MPI_File_write_at(file, 24, value, 1, MPI_LONG, status);
  if (form == 3) MPI_File_write_at_all(file, 24, value, 1, MPI_LONG, status);
}

static void read_items(int form, MPI_File file, Item* items, MPI_Datatype type,
                       MPI_Status* status) {
  if (form == 0) MPI_File_read(file, items, 5, type, status);
  if (form == 1) MPI_File_read_all(file, items, 5, type, status);
  if (form == 2) MPI_File_read_at(file, 0, items, 5, type, status);
  if (form == 3) MPI_File_read_at_all(file, 0, items, 5, type, status);
  if (form == 4) MPI_File_read_shared(file, items, 5, type, status);
  if (form == 5) MPI_File_read_ordered(file, items, 5, type, status);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Datatype type;
  MPI_Type_create_struct(2, (int[]){1, 1}, (MPI_Aint[]){0, offsetof(Item, fraction)},
                         (MPI_Datatype[]){MPI_LONG, MPI_DOUBLE}, &type);
  MPI_Type_commit(&type);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  for (int round = 0; round < 2 * forms; ++round) {
    const Item written[5] = {{1, 1.5}, {-2, 2.5}, {3, -7}, {1L << 40, -7}, {1L << 40, -7}};
    Item items[5];
    long last = 3;
    int count = 0, elements = 5, differing = 0;
    MPI_File file;
    MPI_Status status;
    MPI_File_open(MPI_COMM_WORLD, argv[1],
                  MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &file);
    MPI_File_set_view(file, 0, MPI_BYTE, MPI_BYTE, "external32", MPI_INFO_NULL);
    MPI_File_write(file, written, 2, type, MPI_STATUS_IGNORE);
    write_long(round % forms, file, &last, &status);
    MPI_Get_count(&status, MPI_LONG, &count);
    MPI_File_seek(file, 0, MPI_SEEK_SET);
    for (int at = 0; at < 5; ++at) items[at] = written[4];
    read_items(round % forms, file, items, type, round < forms ? &status : MPI_STATUS_IGNORE);
    if (round < forms) MPI_Get_elements(&status, type, &elements);
    for (int at = 0; at < 5; ++at)
      differing +=
          items[at].whole != written[at].whole || items[at].fraction != written[at].fraction;
    if (count != 1 || elements != 5 || differing != 0)
      printf("wrong: round %d wrote %d, read %d, and %d differ\n", round, count, elements,
             differing);
    MPI_File_close(&file);
  }
  puts("through");
  return MPI_Finalize();
}
