// The reports that wait for room in one rank's ring, oldest first.
#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "base/bytes.hpp"

namespace orrery::agent {

/// It keeps them in chunks, so a flood takes hardly more memory than the reports that still wait.
class ReportBacklog {
 public:
  [[nodiscard]] bool empty() const { return chunks_.empty(); }
  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }

  /// The two parts make one record.
  void push(ByteView report, ByteView payload) {
    const auto length = static_cast<Length>(report.size() + payload.size());
    const std::size_t needed = sizeof(length) + length;
    if (empty() || chunks_.back().capacity() - chunks_.back().size() < needed)
      chunks_.emplace_back().reserve(std::max(needed, chunk_bytes));
    for (const ByteView part : {bytes_of(length), report, payload})
      chunks_.back().insert(chunks_.back().end(), part.begin(), part.end());
    bytes_ += needed;
  }

  [[nodiscard]] ByteView front() const {
    ByteView rest = ByteView{chunks_.front()}.subspan(start_);
    const Length length = take<Length>(rest).value();
    return rest.first(length);
  }

  void pop() {
    const std::size_t taken = sizeof(Length) + front().size();
    bytes_ -= taken;
    start_ += taken;
    if (start_ < chunks_.front().size()) return;
    chunks_.pop_front();
    start_ = 0;
  }

 private:
  using Length = std::uint32_t;

  static constexpr std::size_t chunk_bytes = 64 * kibibyte;

  std::deque<std::vector<std::byte>> chunks_;  ///< Each record is led by its length.
  std::size_t start_ = 0;                      ///< In the first chunk.
  std::uint64_t bytes_ = 0;
};

}  // namespace orrery::agent
