// Builds random nested datatypes, with strides and extents of either sign and with empty members,
// and checks each against a list of its bytes' places that is kept here. The seeds are fixed.
// It prints WRONG for each datatype that differs, then "done". Run it on an even number of ranks.
#include <mpi.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <random>
#include <string>
#include <vector>

namespace {

using Bytes = std::vector<unsigned char>;

struct Shape {
  MPI_Datatype type;
  std::string recipe;
  std::vector<long> places;  ///< Of its bytes, in the order in which they are sent.

  [[nodiscard]] long extent() const {
    MPI_Aint lower = 0;
    MPI_Aint extent = 0;
    MPI_Type_get_extent(type, &lower, &extent);
    return extent;
  }

  void append(const Shape& part, long at, int count) {
    const long step = part.extent();
    for (int copy = 0; copy < count; ++copy) {
      for (const long place : part.places) places.push_back(at + copy * step + place);
    }
  }
};

std::mt19937 engine;
std::vector<MPI_Datatype> made;
int self = 0;
int wrong = 0;

int between(int least, int most) {
  return least + static_cast<int>(engine() % (most - least + 1));
}

std::string text(std::initializer_list<long> figures) {
  std::string all;
  for (const long figure : figures) all += std::to_string(figure) + ", ";
  return all;
}

void expect(bool right, const char* what, const Shape& shape) {
  if (!right && wrong++ < 10) std::printf("WRONG: %s of %s\n", what, shape.recipe.c_str());
}

Shape element() {
  switch (between(0, 4)) {
    case 0: return {MPI_SHORT, "short", {0, 1}};
    case 1: return {MPI_INT, "int", {0, 1, 2, 3}};
    default: return {MPI_CHAR, "char", {0}};
  }
}

/// A vector must have the bounds of the same blocks listed one by one, from the lowest up.
void check_bounds(const Shape& vector, const Shape& part, int count, int length, long stride) {
  if (vector.places.empty()) return;
  const MPI_Aint ends[] = {std::min(0L, (count - 1) * stride), std::max(0L, (count - 1) * stride)};
  MPI_Datatype block;
  MPI_Datatype listed;
  MPI_Type_contiguous(length, part.type, &block);
  MPI_Type_create_hindexed_block(2, 1, ends, block, &listed);
  MPI_Aint got[2];
  MPI_Aint wanted[2];
  MPI_Type_get_extent(vector.type, &got[0], &got[1]);
  MPI_Type_get_extent(listed, &wanted[0], &wanted[1]);
  expect(std::ranges::equal(got, wanted), "the bounds", vector);
  made.insert(made.end(), {block, listed});
}

Shape nest(int depth);

Shape vector_of(const Shape& part, bool in_bytes) {
  const int count = between(1, 5);
  const int length = between(0, 2) == 0 ? between(0, 3) : 1;
  const int stride = between(0, 2) == 0 ? -1 : in_bytes ? between(-40, 40) : between(-4, 4);
  Shape shape{{},
              (in_bytes ? "hvector(" : "vector(") + text({count, length, stride}) + part.recipe};
  in_bytes ? MPI_Type_create_hvector(count, length, stride, part.type, &shape.type)
           : MPI_Type_vector(count, length, stride, part.type, &shape.type);
  const long step = in_bytes ? stride : stride * part.extent();
  for (int block = 0; block < count; ++block) shape.append(part, block * step, length);
  check_bounds(shape, part, count, length, step);
  return shape;
}

Shape indexed_of(const Shape& part) {
  Shape shape{{}, "indexed("};
  std::vector<int> lengths;
  std::vector<int> places;
  for (int block = between(1, 3); block > 0; --block) {
    lengths.push_back(between(0, 2));
    places.push_back(between(-6, 6));
    shape.append(part, places.back() * part.extent(), lengths.back());
    shape.recipe += text({lengths.back(), places.back()});
  }
  shape.recipe += part.recipe;
  MPI_Type_indexed(lengths.size(), lengths.data(), places.data(), part.type, &shape.type);
  return shape;
}

Shape struct_of(int depth) {
  Shape shape{{}, "struct("};
  std::vector<int> lengths;
  std::vector<MPI_Aint> places;
  std::vector<MPI_Datatype> types;
  for (int member = between(1, 3); member > 0; --member) {
    const Shape part = nest(between(0, depth - 1));
    const bool adjacent = !shape.places.empty() && between(0, 1) == 0;
    lengths.push_back(between(0, 2));
    places.push_back(adjacent ? shape.places.back() + 1 : between(-24, 24));
    types.push_back(part.type);
    shape.append(part, places.back(), lengths.back());
    shape.recipe += text({lengths.back(), places.back()}) + part.recipe + "; ";
  }
  MPI_Type_create_struct(types.size(), lengths.data(), places.data(), types.data(), &shape.type);
  return shape;
}

Shape construct(int depth) {
  const int kind = between(0, 7);
  if (kind < 2) return struct_of(depth);
  const Shape part = nest(depth - 1);
  if (kind < 4) return vector_of(part, kind == 2);
  if (kind == 4) return indexed_of(part);
  Shape shape{};
  if (kind == 5) {
    const int lower = between(-4, 4);
    const int extent = between(0, 3) == 0 ? -1 : between(-12, 24);
    shape = {{}, "resized(" + text({lower, extent}) + part.recipe, part.places};
    MPI_Type_create_resized(part.type, lower, extent, &shape.type);
  } else if (kind == 6) {
    const int count = between(0, 3);
    shape.recipe = "contiguous(" + text({count}) + part.recipe;
    shape.append(part, 0, count);
    MPI_Type_contiguous(count, part.type, &shape.type);
  } else {
    shape = {{}, "dup(" + part.recipe, part.places};
    MPI_Type_dup(part.type, &shape.type);
  }
  return shape;
}

Shape nest(int depth) {
  if (depth == 0) return element();
  Shape shape = construct(depth);
  shape.recipe += ")";
  made.push_back(shape.type);
  return shape;
}

/// Sends `count` copies in each way, and receives them unless they overlap.
void check_transfers(const Shape& item, int count) {
  Shape all{item.type, text({count}) + item.recipe};
  all.append(item, 0, count);
  const int size = all.places.size();
  const auto [lowest, highest] = std::ranges::minmax(all.places);
  // The margins show what strays a little outside.
  const long origin = 64 - lowest;
  Bytes memory(origin + highest + 64);
  for (unsigned char& byte : memory) byte = between(1, 255);
  Bytes packed;
  Bytes unpacked(memory.size());
  bool overlaps = false;
  for (const long place : all.places) {
    packed.push_back(memory[origin + place]);
    overlaps = overlaps || unpacked[origin + place] != 0;
    unpacked[origin + place] = packed.back();
  }

  const auto trade = [](void* out, int sent, MPI_Datatype as, void* in, int room,
                        MPI_Datatype into) {
    MPI_Sendrecv(out, sent, as, self ^ 1, 0, in, room, into, self ^ 1, 0, MPI_COMM_WORLD,
                 MPI_STATUS_IGNORE);
  };
  Bytes got(size);
  int position = 0;
  MPI_Pack(memory.data() + origin, count, all.type, got.data(), size, &position, MPI_COMM_SELF);
  expect(got == packed, "MPI_Pack", all);
  got.assign(size, 0);
  trade(memory.data() + origin, count, all.type, got.data(), size, MPI_PACKED);
  expect(got == packed, "a send", all);
  if (overlaps) return;
  got.assign(memory.size(), 0);
  position = 0;
  MPI_Unpack(packed.data(), size, &position, got.data() + origin, count, all.type, MPI_COMM_SELF);
  expect(got == unpacked, "MPI_Unpack", all);
  got.assign(memory.size(), 0);
  trade(packed.data(), size, MPI_PACKED, got.data() + origin, count, all.type);
  expect(got == unpacked, "a receive", all);
}

void check(Shape shape) {
  if (shape.places.empty()) return;
  MPI_Type_commit(&shape.type);
  MPI_Aint lower = 0;
  MPI_Aint extent = 0;
  MPI_Type_get_true_extent(shape.type, &lower, &extent);
  const auto [lowest, highest] = std::ranges::minmax(shape.places);
  expect(lower == lowest && lower + extent == highest + 1, "the true bounds", shape);
  check_transfers(shape, 1);
  check_transfers(shape, 3);
  // Open MPI's transports cut so long a message into fragments, anywhere within an element.
  if (between(0, 15) == 0) check_transfers(shape, 150000 / shape.places.size() + 1);
}

void check_huge_vector() {
  constexpr int side = 70000;
  Shape square{{}, "an hvector of more than 2^32 adjoining bytes"};
  MPI_Type_create_hvector(side, side, side, MPI_CHAR, &square.type);
  MPI_Count size = 0;
  MPI_Type_size_x(square.type, &size);
  expect(size == MPI_Count{side} * side && square.extent() == size, "the size", square);
  MPI_Type_free(&square.type);
}

}  // namespace

int main(int, char** arguments) {
  MPI_Init(nullptr, nullptr);
  MPI_Comm_rank(MPI_COMM_WORLD, &self);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  check_huge_vector();
  const int seeds = std::atoi(arguments[1]);
  for (int seed = 0; seed < seeds; ++seed) {
    engine.seed(seed);
    check(nest(between(1, 4)));
    for (MPI_Datatype& type : made) MPI_Type_free(&type);
    made.clear();
  }
  if (self == 0) std::printf("done with %d datatypes, and %d wrong results\n", seeds, wrong);
  return MPI_Finalize();
}
