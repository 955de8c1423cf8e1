// Whatever is done with longs in external32 must give the file that 32-bit integers give.
#include <mpi.h>

#include <cstdint>
#include <cstdio>
#include <numeric>
#include <string>
#include <vector>

static int rank;
static const char* path;

static void expect(bool right, const std::string& what) {
  if (!right) std::printf("wrong: %s\n", what.c_str());
}

// A filetype from each constructor.
static std::vector<MPI_Datatype> patterns_of(MPI_Datatype element) {
  std::vector<MPI_Datatype> types(13);
  const int lengths[] = {1, 3}, places[] = {1, 4}, sizes[] = {4, 4}, part[] = {2, 2},
            starts[] = {1, 2};
  const int spread[] = {MPI_DISTRIBUTE_BLOCK, MPI_DISTRIBUTE_CYCLIC},
            blocks[] = {MPI_DISTRIBUTE_DFLT_DARG, 1};
  const MPI_Aint bytes[] = {8, 40};
  const MPI_Datatype parts[] = {element, element};
  MPI_Type_contiguous(4, element, &types[0]);
  MPI_Type_vector(2, 2, 3, element, &types[1]);
  MPI_Type_create_hvector(2, 2, 24, element, &types[2]);
  MPI_Type_indexed(2, lengths, places, element, &types[3]);
  MPI_Type_create_hindexed(2, lengths, bytes, element, &types[4]);
  MPI_Type_create_indexed_block(2, 2, places, element, &types[5]);
  MPI_Type_create_hindexed_block(2, 2, bytes, element, &types[6]);
  MPI_Type_create_struct(2, lengths, bytes, parts, &types[7]);
  MPI_Type_create_subarray(2, sizes, part, starts, MPI_ORDER_FORTRAN, element, &types[8]);
  MPI_Type_create_darray(4, 3, 2, sizes, spread, blocks, part, MPI_ORDER_C, element, &types[9]);
  MPI_Type_create_resized(types[1], 0, 64, &types[10]);
  MPI_Type_dup(types[3], &types[11]);
  MPI_Type_vector(2, 1, 2, types[3], &types[12]);
  for (MPI_Datatype& type : types) MPI_Type_commit(&type);
  return types;
}

// Every answer that must be the same for both elements, followed by the bytes of the file.
template <typename Number>
static std::vector<long> outcome_of(MPI_Datatype element, MPI_Datatype pattern) {
  MPI_File file;
  MPI_File_open(MPI_COMM_WORLD, path, MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_size(file, 0);
  MPI_File_set_view(file, 16, element, pattern, "external32", MPI_INFO_NULL);
  std::vector<long> answers;
  MPI_Status status;
  const auto note_count = [&](MPI_Datatype type) {
    int count;
    MPI_Get_count(&status, type, &count);
    answers.push_back(count);
    MPI_File_sync(file);
    MPI_Barrier(MPI_COMM_WORLD);
  };
  std::vector<Number> own(64), read(64);
  std::iota(own.begin(), own.end(), 100 * rank - 3);
  MPI_Datatype pair, gaps;
  MPI_Type_vector(2, 1, 2, element, &pair);
  MPI_Type_vector(3, 1, 2, pair, &gaps);
  MPI_Type_commit(&gaps);

  MPI_File_write_ordered(file, own.data(), 1, gaps, &status);
  note_count(gaps);
  MPI_File_write_at_all(file, 12 + 5 * rank, own.data(), 5, element, &status);
  note_count(element);
  MPI_Request request;
  MPI_File_iwrite_at(file, 22 + 3 * rank, own.data(), 3, element, &request);
  MPI_Wait(&request, &status);
  note_count(element);
  MPI_File_read_at(file, 0, read.data(), 40, element, &status);
  note_count(element);
  MPI_File_read_at_all(file, 3 * rank, &read[28], 9, element, &status);
  note_count(element);
  answers.insert(answers.end(), read.begin(), read.begin() + 37);

  MPI_Offset position, byte;
  MPI_Aint extent, packed;
  MPI_File_get_position_shared(file, &position);
  MPI_File_get_byte_offset(file, 13, &byte);
  MPI_File_get_type_extent(file, pattern, &extent);
  MPI_Pack_external_size("external32", 3, pattern, &packed);
  answers.insert(answers.end(), {long(position), long(byte), extent});

  MPI_Datatype unit, kept;
  char representation[MPI_MAX_DATAREP_STRING];
  int unit_size, kept_size, size;
  MPI_File_get_view(file, &position, &unit, &kept, representation);
  MPI_Type_size(unit, &unit_size);
  MPI_Type_size(kept, &kept_size);
  MPI_Type_size(pattern, &size);
  expect(unit_size == sizeof(Number) && kept_size == size, "the types of MPI_File_get_view");
  expect(packed >= MPI_Aint(3 * size / sizeof(Number) * 4), "MPI_Pack_external_size");

  std::vector<unsigned char> bytes(1024);
  MPI_File_set_view(file, 0, MPI_BYTE, MPI_BYTE, "native", MPI_INFO_NULL);
  MPI_File_read_at(file, 0, bytes.data(), 1024, MPI_BYTE, &status);
  note_count(MPI_BYTE);
  answers.insert(answers.end(), bytes.begin(), bytes.end());
  MPI_File_close(&file);
  return answers;
}

int main(int count, char** arguments) {
  MPI_Init(&count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  path = arguments[1];
  const auto narrow = patterns_of(MPI_INT32_T), wide = patterns_of(MPI_LONG);
  for (std::size_t kind = 0; kind < wide.size(); ++kind) {
    const auto wanted = outcome_of<std::int32_t>(MPI_INT32_T, narrow[kind]);
    const auto got = outcome_of<long>(MPI_LONG, wide[kind]);
    const auto [one, other] = std::mismatch(got.begin(), got.end(), wanted.begin());
    if (one != got.end())
      std::printf("wrong: filetype %zu, answer %td: %ld and not %ld\n", kind, one - got.begin(),
                  *one, *other);
  }
  std::puts("done");
  MPI_Finalize();
}
