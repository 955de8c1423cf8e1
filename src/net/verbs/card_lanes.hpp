// The two ends of a lane whose bytes a card moves. Its socket only introduces the queue pairs.
//
//   source                                   target
//     |--- header, and an offer for each piece -->|
//     |<========== the card reads each ===========|
//     |<------------- a receipt for each ---------|
//     |--- trailer, after the last receipt ------>|
//
// The target reads, so no peer ever has a key with which to write, and destroying the queue pair
// revokes all that the lane has begun. A card serves pages even if their rank is dead or their
// agent paused. So a slice lands only by its trailer, in which a running agent says that the pages
// were still the slice's after they had been read. journal/verbs.md has the alternatives.
#pragma once

#include "net/tcp/tcp_lanes.hpp"
#include "net/verbs/queue_pair.hpp"

namespace orrery::net {

/// What both ends have in common: a queue pair, and the pieces that its card may be touching.
template <typename End>
class OnCard : public End {
 public:
  template <typename... Arguments>
  explicit OnCard(std::shared_ptr<CardMemory> memory, Arguments&&... arguments)
      : End(std::forward<Arguments>(arguments)...), memory_(std::move(memory)) {}

 protected:
  using Step = Lane::Step;
  using Found = QueuePair::Found;
  using Piece = absl::InlinedVector<Pinned, 2>;

  /// The target gives its address only once it is connected, so the first note finds it ready.
  Step introduce() {
    constexpr bool is_source = std::is_same_v<End, SendingLane>;
    const auto give_address = [&] {
      const auto own = wire::Sealed<wire::CardAddress>::of(pair_->address(), this->seed_);
      return os::send_some(this->file_, bytes_of(own)) == sizeof(own);
    };
    if (!pair_) {
      return step_of(pair_.emplace(memory_->port).open(*memory_, is_source) &&
                     (!is_source || give_address()));
    }
    const auto count = os::receive_some(this->file_, writable_bytes_of(peer_).subspan(peer_read_));
    if (!count) return Step::broke;
    peer_read_ += *count;
    if (!is_connected()) return Step::waits;
    return step_of(peer_.is_sound(this->seed_) && pair_->connect(peer_.content) &&
                   (is_source || give_address()));
  }
  [[nodiscard]] bool is_connected() const { return peer_read_ == sizeof(peer_); }
  void await_peer() {
    this->request_turn(is_connected() ? pair_->doorbell() : this->file_, EPOLLIN);
  }

  template <typename Content>
  Step tell(const Content& content) {
    return step_of(pair_->send(bytes_of(wire::Sealed<Content>::of(content, this->seed_))));
  }
  static Step step_of(bool has_worked) { return has_worked ? Step::moved : Step::broke; }

  void hang_up() override {
    pair_.reset();
    pieces_.clear();
    End::hang_up();
  }

  const std::shared_ptr<CardMemory> memory_;
  std::deque<Piece> pieces_;       ///< The oldest is first.
  std::optional<QueuePair> pair_;  ///< It must be destroyed before the pieces are.

 private:
  wire::Sealed<wire::CardAddress> peer_;
  std::size_t peer_read_ = 0;
};

class OfferingLane final : public OnCard<SendingLane> {
 public:
  using OnCard::OnCard;

 private:
  void add_to(os::SendProgress& progress) const override {
    progress.add(receipts_ > 0, offers_ > 0);
  }

  Step step(ByteSpan /*scratch*/) override {
    if (!is_connected()) return introduce();
    SliceEnd* source = current();
    if (source == nullptr) return Step::waits;
    if (!slice_) {
      begin(source->job);
      if (!slice_->in_place && source->job.is_constant) memory_->distrust(source->job);
      return tell(slice_->header.content);
    }
    source->review_direct_way();
    const bool has_more =
        slice_->state == wire::SourceState::intact && slice_->body_sent < source->job.memory.length;
    if (has_more && pieces_.size() < QueuePair::window) return offer(*source);
    if (pieces_.empty()) return vouch_for(*source);
    const Found found = pair_->poll().first;
    if (found != Found::note) return found == Found::nothing ? Step::waits : Step::broke;
    pieces_.pop_front();
    ++receipts_;
    return Step::moved;
  }

  /// A lane that has no piece on offer waits for nothing, and its socket is always writable.
  void await_room() override {
    is_connected() && pieces_.empty() ? SendingLane::await_room() : await_peer();
  }

  Step offer(const SliceEnd& source) {
    Slice& slice = *slice_;
    const std::size_t offset = slice.body_sent;
    const std::size_t length = std::min(source.job.memory.length - offset, CardMemory::piece_bytes);
    auto piece = slice.in_place ? memory_->pin(source, offset, length) : std::nullopt;
    if (!piece) {
      piece = memory_->stage(length);
      if (!piece) return Step::broke;
      if (source.direct != nullptr) {
        copy_bytes(piece->bytes.data(), {source.direct + offset, length});
      } else if (slice.state = source.read(offset, piece->bytes);
                 slice.state != wire::SourceState::intact) {
        return Step::moved;
      }
      board_.staged_bytes += length;
    }
    pieces_.push_back({*piece});
    ++offers_;
    const Step step = tell(wire::Offer{reinterpret_cast<std::uintptr_t>(piece->bytes.data()),
                                       piece->registration->rkey,
                                       static_cast<std::uint32_t>(piece->bytes.size())});
    if (slice.sum) slice.sum->add(source.job.memory.address + offset, piece->bytes);
    slice.body_sent += piece->bytes.size();
    book(piece->bytes.size());
    return step;
  }

  Step vouch_for(const SliceEnd& source) {
    if (source.memory->has_died() && source.memory->is_gone())
      slice_->state = wire::SourceState::exiting;
    const Step step = tell(
        wire::SliceTrailer{.source = slice_->state, .sum = slice_->sum ? slice_->sum->value : 0});
    if (step == Step::broke) return step;
    slice_.reset();
    finish_current();
    return step;
  }

  std::atomic<std::uint64_t> offers_ = 0;
  std::atomic<std::uint64_t> receipts_ = 0;
};

class ReadingLane final : public OnCard<ReceivingLane> {
 public:
  using OnCard::OnCard;

 private:
  [[nodiscard]] std::uint64_t received() const override { return received_; }
  void end_turn() override { await_peer(); }

  Step step(ByteSpan /*scratch*/) override {
    if (!is_connected()) return introduce();
    if (slice_.target) slice_.target->review_direct_way();
    auto [found, note] = pair_->poll();
    if (found == Found::read) return take_oldest();
    if (found != Found::note) return found == Found::nothing ? Step::waits : Step::broke;

    // The length of a note says what it is.
    if (slice_.header_read == 0) {
      if (note.size() != sizeof(slice_.header)) return Step::broke;
      slice_.header_read = note.size();
      slice_.header = take<decltype(slice_.header)>(note).value();
      offered_ = 0;
      const Step begun = begin();
      if (slice_.target && !slice_.in_place && !slice_.held) memory_->distrust(slice_.target->job);
      return begun;
    }
    if (const auto offer = take<wire::Sealed<wire::Offer>>(note))
      return offer->is_sound(seed_) ? read(offer->content) : break_for_damage();
    const auto trailer = take<decltype(slice_.trailer)>(note);
    if (!trailer || !pieces_.empty() ||
        (trailer->content.source == wire::SourceState::intact && offered_ != slice_.length()))
      return Step::broke;
    slice_.trailer = *trailer;
    return finish();
  }

  Step read(const wire::Offer& offer) {
    if (offer.length == 0 || pieces_.size() == QueuePair::window ||
        offer.length > std::min(slice_.length() - offered_, CardMemory::piece_bytes))
      return Step::broke;
    Piece piece;
    std::size_t pinned = 0;
    while (slice_.in_place && pinned < offer.length) {
      const auto part = memory_->pin(*slice_.target, offered_ + pinned, offer.length - pinned);
      if (!part) break;
      piece.push_back(*part);
      pinned += part->bytes.size();
    }
    if (pinned < offer.length) {
      const auto buffer = memory_->stage(offer.length);
      if (!buffer) return Step::broke;
      piece = {*buffer};
    }
    offered_ += offer.length;
    return step_of(pair_->read(offer, pieces_.emplace_back(std::move(piece))));
  }

  /// The receipt goes first, so that the source can refill its buffer beside this end's copy.
  Step take_oldest() {
    if (!pair_->send({})) return Step::broke;
    for (const Pinned& part : pieces_.front()) {
      if (slice_.held) copy_bytes(place() + slice_.body_read, part.bytes);
      take_piece(slice_.body_read, part.bytes, part.is_staged && !slice_.held);
      slice_.body_read += part.bytes.size();
      received_ += part.bytes.size();
    }
    pieces_.pop_front();
    return Step::moved;
  }

  std::size_t offered_ = 0;  ///< Of the slice under way.
  std::atomic<std::uint64_t> received_ = 0;
};

}  // namespace orrery::net
