// A collective's messages, as ordinary requests in its group's private context.
#pragma once

#include "core/collective/transport.hpp"
#include "rank/collective/group_state.hpp"

namespace orrery::rank {

class RequestSlots final : public collective::Transport {
 public:
  using Slot = collective::Slot;

  explicit RequestSlots(GroupState& group) : group_(group) {}

  /// Nothing else allocates.
  void reset(collective::Kind kind, Slot count) {
    kind_ = kind;
    requests_.resize(count);
  }

  void send(Slot slot, const collective::Envelope& envelope, ByteView data) override;
  void receive(Slot slot, const collective::Envelope& envelope, ByteSpan buffer) override;
  std::optional<collective::Ending> ending(Slot slot) override;
  void release(Slot slot) override { requests_[slot] = {}; }
  bool detach(Slot slot, collective::Signature expected) override;
  std::optional<collective::Detached> oldest_detached() override;
  void cancel(Slot slot) override;

 private:
  [[nodiscard]] Tag tag_of(collective::Stream stream) const {
    return collective::tag_of(group_.history().fingerprint, kind_, stream);
  }

  GroupState& group_;
  collective::Kind kind_{};
  std::vector<Request> requests_;
};

}  // namespace orrery::rank
