#include "team/protocol/squeeze.hpp"

namespace orrery::team {
namespace {

/// Ten times the promises of 64,000 ranks. A few damaged bytes can ask for no more memory than
/// this.
constexpr std::uint64_t word_limit = 1 << 26;

constexpr int digit_bits = 7;
constexpr std::uint64_t goes_on = 1 << digit_bits;

void put_number(std::vector<std::byte>& bytes, std::uint64_t number) {
  for (; number >= goes_on; number >>= digit_bits) {
    bytes.push_back(static_cast<std::byte>(number | goes_on));
  }
  bytes.push_back(static_cast<std::byte>(number));
}

std::optional<std::uint64_t> take_number(std::span<const std::byte>& bytes) {
  std::uint64_t number = 0;
  for (int shift = 0; shift < 64 && !bytes.empty(); shift += digit_bits) {
    const auto digit = static_cast<std::uint64_t>(bytes.front());
    bytes = bytes.subspan(1);
    number |= digit % goes_on << shift;
    if (digit < goes_on) return number;
  }
  return std::nullopt;
}

/// Puts the sign into the lowest bit, so that a short step down is a small number too.
std::uint64_t zigzag(std::uint32_t step) {
  return step << 1 ^ -(step >> 31);
}

std::uint32_t unzigzag(std::uint64_t number) {
  return static_cast<std::uint32_t>(number >> 1 ^ -(number & 1));
}

}  // namespace

std::vector<std::byte> squeeze(std::span<const std::uint32_t> words) {
  std::vector<std::byte> bytes;
  put_number(bytes, words.size());
  for (std::uint32_t last = 0; !words.empty();) {
    const std::uint32_t step = words.front() - last;
    std::size_t run = 1;
    while (run < words.size() && words[run] - words[run - 1] == step) ++run;
    put_number(bytes, zigzag(step) << 1 | (run > 1 ? 1 : 0));
    if (run > 1) put_number(bytes, run);
    last = words[run - 1];
    words = words.subspan(run);
  }
  return bytes;
}

std::optional<Words> expand(std::span<const std::byte>& bytes) {
  const auto count = take_number(bytes);
  if (!count || *count > word_limit) return std::nullopt;
  Words words;
  words.reserve(*count);
  for (std::uint32_t last = 0; words.size() < *count;) {
    const auto code = take_number(bytes);
    if (!code) return std::nullopt;
    const auto run = (*code & 1) != 0 ? take_number(bytes) : 1;
    if (!run || *run > *count - words.size()) return std::nullopt;
    const std::uint32_t step = unzigzag(*code >> 1);
    for (std::uint64_t left = *run; left > 0; --left) words.push_back(last += step);
  }
  return words;
}

}  // namespace orrery::team
