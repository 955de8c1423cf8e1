// A collective's messages, as ordinary requests in its group's private context.
#pragma once

#include "core/collective/transport.hpp"
#include "rank/collective/group_state.hpp"

namespace orrery::rank {

class RequestSlots final : public collective::Transport {
 public:
  using Slot = collective::Slot;

  explicit RequestSlots(GroupState& group) : group_(group) {}

  void begin(collective::Kind kind) {
    kind_ = kind;
    has_met_detached_ = false;
  }
  [[nodiscard]] Tag tag_of(collective::Stream stream) const {
    return collective::tag_of(group_.history().fingerprint, kind_, stream);
  }

  void reserve(Slot count) override {
    requests_.resize(std::max<std::size_t>(count, requests_.size()));
    is_with_agent_.resize(requests_.size());
    may_go_on_alone_.resize(requests_.size());
  }
  void send(Slot slot, const collective::Envelope& envelope, ByteView data) override;
  void receive(Slot slot, const collective::Envelope& envelope, ByteSpan buffer) override;
  std::optional<collective::Ending> ending(Slot slot) override;
  void release(Slot slot) override { requests_[slot] = {}; }
  bool detach(Slot slot, collective::Signature expected) override;
  std::optional<collective::Detached> oldest_detached() override;
  void cancel(Slot slot) override;
  bool shares_memory_with(int peer) override;
  collective::SharedBlock take_block(std::size_t length) override;
  void give_back(const collective::SharedBlock& block) override;
  bool read_block(int peer, std::uint64_t offset, std::size_t length,
                  absl::FunctionRef<bool(ByteView)> read) override;
  void wake(int peer) override;

  /// Whether an unfinished message is known to go through the agent.
  [[nodiscard]] bool needs_agent();
  /// For a collective that has to wait, perhaps for a receive that an earlier one has detached.
  void await_detached();

 private:
  [[nodiscard]] bool is_beside(int peer) const;

  GroupState& group_;
  collective::Kind kind_{};
  std::vector<Request> requests_;  ///< A send that has ended may have none.
  std::vector<bool> is_with_agent_;
  std::vector<bool> may_go_on_alone_;
  bool has_met_detached_ = false;  ///< Whether the oldest was unfinished at the last look.
};

}  // namespace orrery::rank
