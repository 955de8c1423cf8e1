#include "core/collective/signature.hpp"

#include "wire/blame.hpp"

namespace orrery::collective {
namespace {

/// Of the lengths that every member knows. Each message's own length is checked as well.
std::uint64_t digest_of_lengths(const Call& call) {
  std::uint64_t digest = wire::stir(call.width << 40, call.varies ? 0 : call.length);
  if (call.kind == Kind::allgather || call.kind == Kind::reduce_scatter) {
    for (const Part& part : call.kind == Kind::allgather ? call.output_parts : call.input_parts)
      digest = wire::stir(digest, part.length);
  }
  return digest >> (64 - operator_shift) & ~(is_an_offer | asks_for_segment);
}

}  // namespace

Signature signature_of(const Call& call) {
  const std::uint64_t kind = 2 * static_cast<std::uint64_t>(call.kind) + (call.varies ? 1 : 0);
  const std::uint64_t root =
      call.kind == Kind::allreduce ? call.modes : call.root % (1 << (kind_shift - root_shift));
  return {kind << kind_shift | root << root_shift |
          std::uint64_t{call.operator_code} << operator_shift | digest_of_lengths(call)};
}

bool have_same_kind_and_root(Signature one, Signature other) {
  return (one.value ^ other.value) >> root_shift == 0;
}

const char* disagreement(Signature one, Signature other) {
  const std::uint64_t difference = without_modes(one).value ^ without_modes(other).value;
  if (difference >> kind_shift != 0) return "the members are in different collectives";
  if (difference >> root_shift != 0) return "the members' roots differ";
  if (difference >> operator_shift != 0) return "the members' types or operators differ";
  return "the members' lengths differ";
}

}  // namespace orrery::collective
