#pragma once

#include <sched.h>

#include <array>
#include <atomic>
#include <bit>
#include <bitset>

namespace orrery::ipc {

/// It has the layout of the kernel's masks.
using CoreSet = std::bitset<CPU_SETSIZE>;

/// A set of processor cores in shared memory, which any thread may change. All zeroes is empty.
class SharedCoreSet {
 public:
  void insert(unsigned core) { word_of(core).fetch_or(bit_of(core), std::memory_order_relaxed); }
  void erase(unsigned core) { word_of(core).fetch_and(~bit_of(core), std::memory_order_relaxed); }
  [[nodiscard]] bool contains(unsigned core) const {
    const auto& word = words_[core / word_bits % words_.size()];
    return (word.load(std::memory_order_relaxed) & bit_of(core)) != 0;
  }

  void add_to(CoreSet& all) const {
    for (std::size_t index = 0; index < words_.size(); ++index) {
      if (const std::uint64_t word = words_[index].load(std::memory_order_relaxed); word != 0)
        all |= CoreSet(word) << index * word_bits;
    }
  }
  [[nodiscard]] CoreSet load() const {
    CoreSet cores;
    add_to(cores);
    return cores;
  }
  void store(const CoreSet& cores) {
    const auto words = std::bit_cast<std::array<std::uint64_t, CPU_SETSIZE / word_bits>>(cores);
    for (std::size_t index = 0; index < words_.size(); ++index)
      words_[index].store(words[index], std::memory_order_relaxed);
  }

 private:
  static constexpr std::size_t word_bits = 64;

  static std::uint64_t bit_of(unsigned core) { return std::uint64_t{1} << core % word_bits; }
  std::atomic<std::uint64_t>& word_of(unsigned core) {
    return words_[core / word_bits % words_.size()];
  }

  std::array<std::atomic<std::uint64_t>, CPU_SETSIZE / word_bits> words_;
};

}  // namespace orrery::ipc
