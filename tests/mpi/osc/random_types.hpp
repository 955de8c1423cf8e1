// Random nested datatypes, each with its own account of where its elements lie.
#pragma once

#include <algorithm>

#include "mpi/dice.hpp"
#include "mpi/osc/program.hpp"

namespace orrery::test {

/// Places and extents are counted in elements.
struct Shape {
  MPI_Datatype type;
  int count = 1;
  std::vector<long> places;

  [[nodiscard]] long lowest() const { return places.empty() ? 0 : std::ranges::min(places); }
  [[nodiscard]] long span() const {
    return places.empty() ? 0 : std::ranges::max(places) - lowest() + 1;
  }
};

class ShapeMaker {
 public:
  ShapeMaker(Dice& dice, MPI_Datatype element) : dice_(dice), element_(element) {
    MPI_Type_size(element, &width_);
  }
  ShapeMaker(const ShapeMaker&) = delete;
  ~ShapeMaker() {
    for (MPI_Datatype& type : made_) MPI_Type_free(&type);
  }

  /// No two of its elements overlap.
  Shape any(long longest_span) {
    for (;;) {
      Shape item = nest(dice_.between(0, 3));
      const bool many = dice_.one_in(8);
      const int count =
          many ? dice_.between(1, longest_span / (item.span() + 1) + 1) : dice_.between(0, 3);
      Shape shape{item.type, count};
      add(shape, item, 0, count);
      std::vector<long> sorted = shape.places;
      std::ranges::sort(sorted);
      if (shape.span() > longest_span || std::ranges::adjacent_find(sorted) != sorted.end())
        continue;
      if (shape.type != element_) MPI_Type_commit(&shape.type);
      return shape;
    }
  }

  /// One with as many elements as `other`.
  Shape like(const Shape& other) {
    if (dice_.one_in(3)) return other;
    const int count = static_cast<int>(other.places.size());
    const int stride = dice_.between(1, 3);
    Shape shape{element_, count};
    for (long index = 0; index < count; ++index) shape.places.push_back(index * stride);
    if (stride == 1) return shape;
    shape.count = 1;
    MPI_Type_vector(count, 1, stride, element_, &shape.type);
    MPI_Type_commit(&shape.type);
    made_.push_back(shape.type);
    return shape;
  }

 private:
  long extent_of(const Shape& shape) const {
    MPI_Aint lower = 0;
    MPI_Aint extent = 0;
    MPI_Type_get_extent(shape.type, &lower, &extent);
    return extent / width_;
  }

  void add(Shape& whole, const Shape& part, long start, int count) const {
    const long extent = extent_of(part);
    for (int index = 0; index < count; ++index) {
      for (const long place : part.places) whole.places.push_back(start + index * extent + place);
    }
  }

  Shape nest(int depth) {
    if (depth == 0) return {element_, 1, {0}};
    Shape shape;
    switch (dice_.between(0, 4)) {
      case 0: shape = vector(nest(depth - 1)); break;
      case 1: shape = indexed(nest(depth - 1)); break;
      case 2: shape = resized(nest(depth - 1)); break;
      case 3: shape = subarray(nest(depth - 1)); break;
      default: shape = structure(depth - 1);
    }
    made_.push_back(shape.type);
    return shape;
  }

  Shape vector(const Shape& part) {
    const int count = dice_.between(1, 5);
    const int length = dice_.between(1, 3);
    int stride = length + dice_.between(0, 2);
    // Open MPI builds the type wrongly if its stride is one byte backwards.
    if (dice_.one_in(3) && stride * extent_of(part) * width_ != 1) stride = -stride;
    Shape shape;
    MPI_Type_vector(count, length, stride, part.type, &shape.type);
    for (int block = 0; block < count; ++block) {
      add(shape, part, block * stride * extent_of(part), length);
    }
    return shape;
  }

  Shape indexed(const Shape& part) {
    std::vector<int> lengths(dice_.between(1, 4));
    std::vector<int> starts;
    Shape shape;
    for (int& length : lengths) {
      // Open MPI repeats a struct at the wrong stride if one of its members is an empty type.
      length = dice_.between(starts.empty() ? 1 : 0, 3);
      starts.push_back(dice_.between(-4, 12));
      add(shape, part, starts.back() * extent_of(part), length);
    }
    MPI_Type_indexed(std::ssize(lengths), lengths.data(), starts.data(), part.type, &shape.type);
    return shape;
  }

  Shape resized(const Shape& part) {
    Shape shape = part;
    const long lower = dice_.between(-3, 3);
    const long extent = part.span() + dice_.between(0, 2);
    MPI_Type_create_resized(part.type, lower * width_, extent * width_, &shape.type);
    return shape;
  }

  Shape subarray(const Shape& part) {
    int sizes[2];
    int lengths[2];
    int starts[2];
    for (int axis = 0; axis < 2; ++axis) {
      sizes[axis] = dice_.between(1, 5);
      lengths[axis] = dice_.between(1, sizes[axis]);
      starts[axis] = dice_.between(0, sizes[axis] - lengths[axis]);
    }
    Shape shape;
    MPI_Type_create_subarray(2, sizes, lengths, starts, MPI_ORDER_C, part.type, &shape.type);
    for (int row = starts[0]; row < starts[0] + lengths[0]; ++row) {
      add(shape, part, (row * sizes[1] + starts[1]) * extent_of(part), lengths[1]);
    }
    return shape;
  }

  Shape structure(int depth) {
    std::vector<int> lengths(dice_.between(1, 3));
    std::vector<MPI_Aint> starts;
    std::vector<MPI_Datatype> types;
    Shape shape;
    for (int& length : lengths) {
      const Shape part = nest(dice_.between(0, depth));
      const long start = dice_.between(-10, 40);
      length = dice_.between(1, 2);
      starts.push_back(start * width_);
      types.push_back(part.type);
      add(shape, part, start, length);
    }
    MPI_Type_create_struct(std::ssize(lengths), lengths.data(), starts.data(), types.data(),
                           &shape.type);
    return shape;
  }

  Dice& dice_;
  MPI_Datatype element_;
  int width_ = 0;
  std::vector<MPI_Datatype> made_;
};

}  // namespace orrery::test
