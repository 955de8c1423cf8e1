#include "mpi/osc/update.hpp"

#include <algorithm>
#include <cstring>

namespace orrery::mpi::osc {
namespace {

/// So many are worked out with one call of the operator.
constexpr std::size_t batch_size = 64;

/// The program may be storing into the bytes beside the elements.
[[gnu::no_sanitize_thread]] void load(const Cell* from, std::size_t count, Cell* to) {
  const auto* word = reinterpret_cast<const volatile std::uint64_t*>(from);
  for (Cell& cell : std::span(to, count)) {
    for (std::uint64_t& half : cell) half = *word++;
  }
}

/// What some cells have in common with an update.
struct Overlap {
  Overlap(const Update& update, const Cell* cells, std::size_t count) {
    const auto* first = reinterpret_cast<const char*>(cells);
    const char* start = std::max<const char*>(first, update.values);
    in_cells = start - first;
    in_update = start - update.values;
    length = std::min(count * sizeof(Cell) - in_cells, update.length - in_update);
  }

  char* within(Cell* copies) const { return reinterpret_cast<char*>(copies) + in_cells; }

  std::size_t in_cells;
  std::size_t in_update;
  std::size_t length;
};

void work_out(const Update& update, const Record& form, const Overlap& overlap, Cell* copies) {
  if (update.operand == nullptr) return;
  char* values = overlap.within(copies);
  const char* operand = update.operand + overlap.in_update;
  if (form.effect == Effect::combine) return form.arithmetic.apply(operand, values, overlap.length);
  if (form.effect == Effect::replace ||
      std::memcmp(values, update.expected + overlap.in_update, overlap.length) == 0) {
    std::memcpy(values, operand, overlap.length);
  }
}

/// Returns false if it is barred. An element that one load takes whole needs no swap if it stays as
/// it is.
bool swap_in(const Update& update, const Record& form, const Gate* gate, Cell* cell, Cell& old,
             Cell& wanted) {
  const bool loads_are_whole = form.arithmetic.size < sizeof(Cell);
  while (!loads_are_whole || old[0] != wanted[0] || old[1] != wanted[1]) {
    const Gate::Swap swap =
        gate != nullptr ? gate->swap(cell, old, wanted) : Gate::swap_own(cell, old, wanted);
    if (swap != Gate::Swap::differed) return swap == Gate::Swap::done;
    wanted = old;
    work_out(update, form, Overlap(update, cell, 1), &wanted);
  }
  return true;
}

}  // namespace

std::size_t Update::make(const Record& form, const Gate* gate) const {
  const std::size_t skipped = reinterpret_cast<std::uintptr_t>(values) % sizeof(Cell);
  auto* cells = reinterpret_cast<Cell*>(values - skipped);
  for (std::size_t left = (skipped + length + sizeof(Cell) - 1) / sizeof(Cell); left > 0;) {
    const std::size_t count = std::min(left, batch_size);
    const Overlap overlap(*this, cells, count);
    std::array<Cell, batch_size> before;  // NOLINT(*-member-init): it is filled at once.
    std::array<Cell, batch_size> after;   // NOLINT(*-member-init): so is this.
    load(cells, count, before.data());
    std::copy_n(before.begin(), count, after.begin());
    work_out(*this, form, overlap, after.data());
    std::size_t swapped = 0;
    while (swapped < count &&
           swap_in(*this, form, gate, cells + swapped, before[swapped], after[swapped]))
      ++swapped;
    const std::size_t made = swapped == 0 ? 0 : Overlap(*this, cells, swapped).length;
    if (result != nullptr)
      std::memcpy(result + overlap.in_update, overlap.within(before.data()), made);
    if (swapped < count) return overlap.in_update + made;
    cells += count;
    left -= count;
  }
  return length;
}

}  // namespace orrery::mpi::osc
