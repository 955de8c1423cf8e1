// usage: mixed FILE
// Converts records that have both formats of 16 bytes, in memory and through a file. Their bytes
// must be those of their fields, converted one by one. It prints WRONG for each wrong result.
#include <mpi.h>

#include <array>
#include <cstddef>
#include <cstdio>
#include <vector>

namespace {

struct Record {
  long double extended;
  __float128 quadruple;
  std::array<__float128, 2> complex;
  int number;

  bool operator==(const Record& other) const {
    return extended == other.extended && quadruple == other.quadruple && complex == other.complex &&
           number == other.number;
  }
};

constexpr int count = 1000;
constexpr std::size_t packed_record = 4 * 16 + 4;
const int lengths[] = {1, 1, 1, 1};
const MPI_Aint places[] = {offsetof(Record, extended), offsetof(Record, quadruple),
                           offsetof(Record, complex), offsetof(Record, number)};
const MPI_Datatype fields[] = {MPI_LONG_DOUBLE, MPI_REAL16, MPI_COMPLEX32, MPI_INT};

void expect(bool holds, const char* what) {
  if (!holds) std::printf("WRONG: %s\n", what);
}

/// `items` of `type` cover every `step`th record.
void check(const char* name, int items, MPI_Datatype type, int step) {
  std::vector<Record> records(count * step);
  std::vector<char> wanted(count * packed_record);
  MPI_Aint position = 0;
  for (int index = 0; index < count; ++index) {
    const __float128 third = __float128{1} / 3 + index;
    Record& record = records[index * step] = {-index / 7.0L, third, {-third, 2 * third}, index};
    for (int field = 0; field < 4; ++field)
      MPI_Pack_external("external32", reinterpret_cast<char*>(&record) + places[field], 1,
                        fields[field], wanted.data(), wanted.size(), &position);
  }
  std::vector<char> packed(wanted.size());
  MPI_Pack_external("external32", records.data(), items, type, packed.data(), packed.size(),
                    &(position = 0));
  expect(packed == wanted, "the packed bytes");
  std::vector<Record> back(records.size());
  MPI_Unpack_external("external32", wanted.data(), wanted.size(), &(position = 0), back.data(),
                      items, type);
  expect(back == records, "the unpacked values");

  MPI_File file;
  MPI_Status status;
  MPI_File_open(MPI_COMM_SELF, name, MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE,
                MPI_INFO_NULL, &file);
  MPI_File_set_view(file, 0, MPI_BYTE, MPI_BYTE, "external32", MPI_INFO_NULL);
  MPI_File_write_all(file, records.data(), items, type, &status);
  back.assign(records.size(), {});
  MPI_Request request;
  MPI_File_iread_at(file, 0, back.data(), items, type, &request);
  MPI_Wait(&request, &status);
  int got = 0;
  MPI_Get_count(&status, type, &got);
  expect(back == records && got == items, "the values that were read");
  packed.assign(wanted.size(), 0);
  MPI_File_read_at(file, 0, packed.data(), packed.size(), MPI_BYTE, &status);
  expect(packed == wanted, "the bytes in the file");
  MPI_File_close(&file);
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Datatype record;
  MPI_Datatype spaced;
  MPI_Type_create_struct(4, lengths, places, fields, &record);
  MPI_Type_commit(&record);
  MPI_Type_vector(count, 1, 2, record, &spaced);
  MPI_Type_commit(&spaced);
  check(argv[1], count, record, 1);
  check(argv[1], 1, spaced, 2);
  std::puts("done");
  return MPI_Finalize();
}
