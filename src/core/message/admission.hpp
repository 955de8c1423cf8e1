// The agent's side of flow control towards its ranks. It charges each message that it passes on to
// two budgets, and the rank's matcher returns the credit. Nothing of that crosses the network, and
// senders hear of a budget only when it runs out:
//
//   payloads:   admitted --budget full--> declined --half free--> invited, and admitted again
//   envelopes:  admitted --cap reached--> held --room--> invited, and admitted again
//
// The stream is always read to its end. What is not admitted is still with its sender.
#pragma once

#include "core/message/backpressure.hpp"

namespace orrery::core {

class Admission : EnginePart {
 public:
  /// An envelope takes more memory on its way than in the matcher, so senders are held back once a
  /// rank has this many to read.
  static constexpr std::uint64_t unread_limit = std::uint64_t{1} << 17;

  Admission(const EnginePart& common, Backpressure& backpressure);

  // These two look at what the matchers have freed only if they would otherwise say no.
  bool has_room(Endpoint& endpoint) { return room_for(endpoint) > 0 || finds_room(endpoint); }
  bool fits(Endpoint& endpoint, std::uint64_t payload_length) {
    return is_in_budget(endpoint, payload_length) || finds_bytes(endpoint, payload_length);
  }
  /// The same for a payload that has just come, which must leave older ones their room.
  bool fits_as_new(Endpoint& endpoint, std::uint64_t payload_length) {
    return fits(endpoint, payload_length) &&
           (!endpoint.credit.reads_ahead ||
            fits(endpoint,
                 payload_length + endpoint.collecting_bytes + read_ahead_bytes(endpoint)));
  }
  [[nodiscard]] std::uint64_t read_ahead_bytes(const Endpoint& endpoint) const {
    const std::uint64_t budget = environment_.settings.unexpected_bytes;
    return endpoint.credit.reads_ahead ? wire::read_ahead_share(budget) : 0;
  }

  bool is_at_cap(Endpoint& endpoint) {
    refresh_all();
    return room_under_cap(endpoint) == 0;
  }

  void charge_envelope(Endpoint& endpoint) {
    ++endpoint.credit.envelopes_charged;
    ++endpoint.credit.unread;
    // A rank that scribbles may have claimed the last room since `has_room`.
    if (environment_.statistics.waiting_envelopes < environment_.settings.envelope_limit)
      set_envelopes(endpoint, endpoint.credit.envelopes + 1);
  }
  static void charge_payload(Endpoint& endpoint, std::uint64_t length) {
    endpoint.credit.bytes_charged += wire::charge_for(length);
    endpoint.credit.bytes += wire::charge_for(length);
  }
  /// The answer to a payload that doesn't fit.
  wire::Nack decline(Endpoint& endpoint, const Machine& machine);

  /// Reads the endpoint's MatcherStatus.
  void refresh(Endpoint& endpoint);
  void refresh_all();
  /// Invites the senders for which there is ample room. If others wait on, it asks the matcher to
  /// say when there will be.
  void review(Endpoint& endpoint);
  /// Invites as many as will fit, in turn. Other ranks may have made the room.
  void tick();
  /// The endpoint has died or left.
  void forget(Endpoint& endpoint) {
    refresh(endpoint);
    set_ring_capacity(endpoint, 0);
    set_envelopes(endpoint, 0);
  }

  // Messages in pair rings are not charged, so twice the rings' capacity is set aside in both
  // budgets.
  /// The most capacity that the rings to one endpoint may have.
  [[nodiscard]] std::uint64_t share_for_rings() const;
  /// Whether a quarter of each budget stays free with so much more capacity.
  [[nodiscard]] bool can_spare(const Endpoint& endpoint, std::uint64_t capacity) const;
  /// Whether the endpoint's rings should give way to messages that come through the agent.
  [[nodiscard]] bool is_tight(const Endpoint& endpoint) const;
  void set_ring_capacity(Endpoint& endpoint, std::uint64_t capacity);

 private:
  [[nodiscard]] bool is_in_budget(const Endpoint& endpoint, std::uint64_t length) const {
    return endpoint.credit.bytes + 2 * endpoint.credit.ring_capacity + wire::charge_for(length) <=
           environment_.settings.unexpected_bytes;
  }
  [[nodiscard]] bool is_half_free(const Endpoint& endpoint) const {
    return endpoint.credit.bytes < environment_.settings.unexpected_bytes / 2;
  }
  [[nodiscard]] bool has_ample_room(const Endpoint& endpoint) const {
    return room_under_cap(endpoint) > endpoint.credit.envelopes / 8 &&
           endpoint.credit.unread <= unread_limit / 2;
  }
  [[nodiscard]] std::uint64_t room_for(const Endpoint& endpoint) const {
    return std::min(room_under_cap(endpoint), unread_limit - endpoint.credit.unread);
  }
  [[nodiscard]] std::uint64_t room_under_cap(const Endpoint& endpoint) const {
    return endpoint.credit.lacks_memory ? 0 : room_beside_rings(endpoint, ring_capacity_);
  }
  [[nodiscard]] std::uint64_t room_beside_rings(const Endpoint& endpoint,
                                                std::uint64_t capacity) const;
  bool finds_room(Endpoint& endpoint);
  bool finds_bytes(Endpoint& endpoint, std::uint64_t length);
  void set_envelopes(Endpoint& endpoint, std::uint64_t count);
  /// What is kept here or set aside for reserves, and for rings of that capacity.
  [[nodiscard]] std::uint64_t taken_with(std::uint64_t capacity) const;
  /// Tells the agent's other engines, in blocks, so that they seldom have to fetch the count.
  void update_block();
  void invite_if_ample(Endpoint& endpoint);
  void ask_for_credit(Endpoint& endpoint);

  Backpressure& backpressure_;
  std::uint64_t reserve_;  ///< Envelopes that each rank may have, whatever the others do.
  std::uint64_t in_ranks_reserves_ = 0;
  std::uint64_t in_other_reserves_ = 0;
  std::uint64_t ring_capacity_ = 0;  ///< Of all endpoints.
  const bool has_siblings_ = directory_.engines().further > 0;
  SharedCount& of_all_engines_ = environment_.host.budgets().envelopes;
  std::uint64_t of_this_engine_ = 0;
  Instant all_refreshed_at_;
};

}  // namespace orrery::core
