// One member's call of a collective, without the addresses of its buffers.
#pragma once

#include "orrery/collective_types.hpp"

namespace orrery::collective {

/// In the order of their `Operation`s.
enum class Kind : std::uint8_t {
  barrier,
  broadcast,
  allgather,
  allreduce,
  reduce,
  gather,
  scatter,
  alltoall,
  reduce_scatter,
  scan,
  exclusive_scan,
  sparse_exchange,
};
inline constexpr std::size_t kind_count = static_cast<std::size_t>(Kind::sparse_exchange) + 1;

/// Where each member's block lies in a buffer: as listed, or else one after another.
struct Blocks {
  std::size_t each = 0;
  std::span<const Part> listed;

  Part operator[](int rank) const {
    return listed.empty() ? Part{rank * each, each} : listed[rank];
  }
};

/// A collective reads its input and writes its output. A broadcast has only an output.
///
/// The input may be the output of a reduction or an alltoall, begin with that of a reduce-scatter,
/// lie within that of a gather or allgather, and hold that of a scatter.
struct Call {
  Kind kind{};
  /// Whether the members' blocks may differ in length. Their places are then listed below, except
  /// at those members of a gather or scatter that are not its root.
  bool varies = false;
  bool in_place = false;  ///< Only an alltoall needs to be told.
  bool commutative = true;
  /// Tells operators apart as far as members can compare them. See `Reducer::code`.
  std::uint8_t operator_code = 0;
  /// For an allreduce: the same at members whose floating-point modes are. They need not be.
  std::uint8_t modes = 0;
  int root = 0;
  /// The bytes of the values, or of one member's block. If blocks vary, of this member's own.
  std::size_t length = 0;
  std::size_t width = 1;  ///< The bytes of one value of a reduction.
  /// Those of a reduce-scatter follow one another without gaps.
  std::span<const Part> input_parts;
  std::span<const Part> output_parts;

  [[nodiscard]] Blocks input_blocks() const { return {length, input_parts}; }
  [[nodiscard]] Blocks output_blocks() const { return {length, output_parts}; }

  /// Whether the schedule and signature of `other` serve this call too. Lists are not compared, as
  /// their callers need not keep them.
  [[nodiscard]] bool repeats(const Call& other) const {
    return !varies && !other.varies && kind == other.kind && length == other.length &&
           root == other.root && operator_code == other.operator_code && width == other.width &&
           modes == other.modes && in_place == other.in_place && commutative == other.commutative;
  }
};

}  // namespace orrery::collective
