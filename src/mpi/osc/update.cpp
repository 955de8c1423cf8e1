#include "mpi/osc/update.hpp"

#include <cstring>
#include <shared_mutex>

namespace orrery::mpi::osc {
namespace {

/// So many are worked out with one call of the operator.
constexpr std::size_t batch_size = 64;
/// So many cells are changed under one hold of the lock.
constexpr std::size_t shortest_stretch = 8;
constexpr std::size_t longest_stretch = 2048;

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

/// Returns how many of the cells it has changed.
std::size_t swap_cells(const Update& update, const Record& form, const Gate* gate,
                       std::span<Cell> cells) {
  const Overlap overlap(update, cells.data(), cells.size());
  std::array<Cell, batch_size> before;  // NOLINT(*-member-init): it is filled at once.
  std::array<Cell, batch_size> after;   // NOLINT(*-member-init): so is this.
  load(cells.data(), cells.size(), before.data());
  std::copy_n(before.begin(), cells.size(), after.begin());
  work_out(update, form, overlap, after.data());
  std::size_t swapped = 0;
  while (swapped < cells.size() &&
         swap_in(update, form, gate, &cells[swapped], before[swapped], after[swapped]))
    ++swapped;
  if (update.result != nullptr && swapped > 0) {
    std::memcpy(update.result + overlap.in_update, overlap.within(before.data()),
                Overlap(update, cells.data(), swapped).length);
  }
  return swapped;
}

/// The same under the lock, for cells that lie wholly within the update.
std::size_t store_cells(const Update& update, const Record& form, const AccumulateLock& lock,
                        std::span<Cell> cells) {
  std::array<Cell, 4 * batch_size> copies;  // NOLINT(*-member-init): it is filled at once.
  for (std::size_t done = 0; done < cells.size(); done += copies.size()) {
    const std::size_t count = std::min(cells.size() - done, copies.size());
    const Overlap overlap(update, &cells[done], count);
    const auto* before = reinterpret_cast<const char*>(&cells[done]);
    const char* operand = update.operand + overlap.in_update;
    if (update.result != nullptr)
      std::memcpy(update.result + overlap.in_update, before, overlap.length);
    char* after = overlap.within(copies.data());
    form.effect == Effect::combine ? form.arithmetic.apply(operand, before, after, overlap.length)
                                   : void(std::memcpy(after, operand, overlap.length));
    const std::size_t stored = lock.store(&cells[done], std::span(copies).first(count));
    if (stored < count) return done + stored;
  }
  return cells.size();
}

}  // namespace

/// After stores that have ended early, a swap tells whether the gate was the reason.
std::size_t Update::make(const Record& form, AccumulateLock lock, bool is_owner) const {
  const std::size_t skipped = reinterpret_cast<std::uintptr_t>(values) % sizeof(Cell);
  const std::span cells(reinterpret_cast<Cell*>(values - skipped),
                        (skipped + length + sizeof(Cell) - 1) / sizeof(Cell));
  const std::size_t end_of_whole = (skipped + length) / sizeof(Cell);
  for (std::size_t done = 0; done < cells.size();) {
    const bool is_long =
        operand != nullptr && expected == nullptr && done + shortest_stretch <= end_of_whole;
    const bool begins_within_cell = done == 0 && skipped != 0;
    if (is_long && !begins_within_cell && lock.try_lock()) {
      const auto stretch = cells.subspan(done, std::min(end_of_whole - done, longest_stretch));
      const std::size_t stored = store_cells(*this, form, lock, stretch);
      lock.unlock();
      done += stored;
      if (stored == stretch.size()) continue;
    }
    const std::size_t count =
        is_long && begins_within_cell ? 1 : std::min(cells.size() - done, batch_size);
    const std::shared_lock shared(lock);
    const std::size_t swapped =
        swap_cells(*this, form, is_owner ? nullptr : &lock.gate(), cells.subspan(done, count));
    done += swapped;
    if (swapped < count) return done == 0 ? 0 : done * sizeof(Cell) - skipped;
  }
  return length;
}

}  // namespace orrery::mpi::osc
