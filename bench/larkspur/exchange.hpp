#pragma once

#include "bench/harness/run.hpp"
#include "bench/larkspur/plan.hpp"
#include "bench/phases/phase_recorder.hpp"

namespace orrery::bench {

/// One rank's halos and blocks. In each step the calls come in the order below.
class Exchange {
 public:
  /// `recorder` may be null.
  Exchange(Run& run, Slot first_slot, PhaseRecorder* recorder);

  /// Untimed: lays out the buffers, and fills them with the step's data.
  void prepare(const Plan& plan, int step);
  [[nodiscard]] SlotRange slots() const { return {first_slot_, receives_.size() + sends_.size()}; }

  /// Posts the early receives, and then all the sends.
  void start();
  void post_late_receives();
  void finish();

  /// Untimed: checks what each receive matched, and every byte that it holds.
  void verify();

  struct Crossing {
    std::uint64_t sent_bytes = 0;
    std::uint64_t received_bytes = 0;
  };
  /// What this step moves between this rank and other machines.
  [[nodiscard]] Crossing crossing() const;
  /// Of the messages verified in all steps.
  [[nodiscard]] std::uint64_t received_by(Protocol protocol) const;

 private:
  struct Transfer {
    Message message;
    ByteSpan bytes;
  };

  std::vector<Transfer> lay_out(const std::vector<Message>& messages, Buffer& buffer,
                                bool receiving) const;
  void post_receives(bool late);
  void finish_in_turn(int phase);
  void verify_receive(const Arrival& arrival, ByteView bytes, const Message& expected);
  [[nodiscard]] Pattern pattern_of(const Message& message) const;

  Run& run_;
  Slot first_slot_;
  PhaseRecorder* recorder_;
  Buffer outgoing_;
  Buffer incoming_;
  int step_ = 0;
  std::vector<Transfer> sends_;
  std::vector<Transfer> receives_;
  std::size_t posted_receives_ = 0;
  std::array<std::uint64_t, 4> received_by_protocol_{};
};

}  // namespace orrery::bench
