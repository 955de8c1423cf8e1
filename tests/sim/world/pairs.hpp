// A process's pair rings: the production code, over pretended shared memory and a pretended timer.
#pragma once

#include "core/bypass/pair_rings.hpp"
#include "sim/world/operation.hpp"

namespace orrery::sim {

class World;

class Pairs final : core::PairHost {
 public:
  /// Mistakes that a host could make, which the checks must catch.
  enum class Bug : std::uint8_t {
    none,
    ignores_death,  ///< A sender doesn't look whether its receiver is alive.
    skips_seal,     ///< A ring outlasts the loss of its peer.
    skips_ring,     ///< A message from the agent doesn't wait for those in the ring.
    admits_early,   ///< The ring opens while a message is still on its way through the agent.
    loses_wake_up,
    never_ticks,
    copies_late,       ///< A transfer goes on after the agent has ended its request.
    drops_chunk,       ///< A chunk counts as copied, though it is not.
    serves_withdrawn,  ///< A region stays listed after its withdrawal.
    never_withdraws,   ///< An offer stays open though its message goes through the agent.
  };

  Pairs(World& world, Process& process, core::Matcher& matcher, wire::MatcherStatus& status)
      : world_(world), process_(process), matcher_(matcher), status_(status) {}

  /// As `Host::share_ring`. In a world with delays, this and the mapping fail now and then.
  static bool share(Pairs& sender, Pairs& receiver, const wire::PairNotice& notice);
  bool has_been_handed(const wire::PairNotice& granted);

  /// Only once the process has attached.
  core::PairRings& rings();
  /// The send's completion, if a ring has taken it.
  std::optional<wire::CompletionReport> send(const wire::SendCommand& command,
                                             const Operation& operation);
  /// False if the matcher has to get it.
  bool keep_in_stripe(const wire::ReceiveCommand& command);
  void apply(ByteView notice);
  void seal(wire::PeerId peer);
  [[nodiscard]] bool has_record() const { return words_.has_record(); }
  /// Also ticks, if that is due.
  void poll();
  /// False if the command has to be submitted. It tries the direct connections too.
  bool read(const wire::AccessCommand& command, const Operation& operation);
  /// Follows the end of an exposure or a withdrawal.
  void note_region(const Region& region);
  void note_completion(wire::RequestId request);

  bool is_computing = false;      ///< If so, no thread of the application advances the transfers.
  Duration between_calls = 10us;  ///< Of that thread, otherwise.
  std::uint64_t answered_reads = 0;
  std::uint64_t stripe_messages = 0;  ///< That have met their receives there.
  std::uint64_t accepted_offers = 0;  ///< Of this sender's.
  std::uint64_t chunk_bytes = 0;      ///< That have been received.

 private:
  class Memory;
  using Copy = absl::FunctionRef<bool(std::byte*, ByteView)>;

  std::optional<wire::CompletionReport> offer(const wire::SendCommand& command,
                                              const Operation& operation, Copy copy);
  void look_at_offer();
  void match_in_stripe(std::size_t stripe);
  void complete_read(const wire::CompletionReport& report, ByteView bytes) override;
  bool can_fill(wire::Extent buffer) override;
  ByteView view_pool(wire::PeerId /*source*/, wire::PooledPayload /*payload*/) override {
    return offered_;
  }
  std::unique_ptr<core::PairMemory> map_ring(const wire::PairNotice& notice) override;
  void submit(ByteView command) override;
  void start_ticking() override;
  bool is_resident(wire::Extent /*buffer*/) override { return !has_bad_luck(); }
  bool read_buffer(std::uint64_t address, ByteSpan into) override;
  bool write_buffer(std::uint64_t address, ByteView bytes) override;
  void advance_soon();
  bool has_bad_luck();

  World& world_;
  Process& process_;
  core::Matcher& matcher_;
  wire::MatcherStatus& status_;
  core::PolledWords words_;
  std::optional<core::PairRings> rings_;
  std::map<std::uint64_t, std::unique_ptr<core::PairMemory>> handed_over_;  ///< By serial.
  ByteView offered_;  ///< By whichever sender is in its post.
  bool tick_is_due_ = false;
  bool is_reading_ = false;
  bool advances_soon_ = false;
};

}  // namespace orrery::sim
