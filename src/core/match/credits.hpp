// The matcher's side of flow control: it returns the credit that the agent has charged.
#pragma once

#include "core/match/matcher_output.hpp"

namespace orrery::core {

/// The counts lie in shared memory, so returning credit sends no record unless senders wait for it.
class Credits {
 public:
  Credits(MatcherOutput& output, wire::MatcherStatus& status) : output_(output), status_(status) {}

  void note_read() {
    status_.envelopes_read.store(++read_, std::memory_order_relaxed);
    answer_if_due();
  }
  void give_back(std::uint64_t envelopes, std::uint64_t payload_length) {
    add(envelopes, wire::charge_for(payload_length));
    answer_if_due();
  }
  /// For a message that is kept, though the agent has not charged it.
  void charge(std::uint64_t envelopes, std::uint64_t payload_length) {
    add(-envelopes, -wire::charge_for(payload_length));
  }
  void apply(const wire::CreditNotice& notice) {
    wanted_ = notice;
    answer_if_due();
  }
  [[nodiscard]] std::uint64_t envelopes_freed() const { return envelopes_; }

 private:
  static bool has_reached(std::uint64_t count, std::uint64_t mark) {
    return static_cast<std::int64_t>(count - mark) >= 0;
  }
  void add(std::uint64_t envelopes, std::uint64_t bytes) {
    status_.envelopes_freed.store(envelopes_ += envelopes, std::memory_order_relaxed);
    status_.bytes_freed.store(bytes_ += bytes, std::memory_order_relaxed);
  }
  void answer_if_due() {
    if (!wanted_) [[likely]] {
      return;
    }
    if (has_reached(read_, wanted_->envelopes_read) ||
        has_reached(envelopes_, wanted_->envelopes_freed) ||
        has_reached(bytes_, wanted_->bytes_freed)) {
      wanted_.reset();
      output_.submit(wire::CreditCommand{});
    }
  }

  MatcherOutput& output_;
  wire::MatcherStatus& status_;
  std::uint64_t read_ = 0;
  std::uint64_t envelopes_ = 0;
  std::uint64_t bytes_ = 0;
  std::optional<wire::CreditNotice> wanted_;
};

}  // namespace orrery::core
