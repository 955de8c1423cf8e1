// Two pair rings to one receiver. One sender also scribbles on its ring, and the other is honest.
#include "core/bypass/pair_rings.hpp"
#include "fuzz/input.hpp"

namespace orrery::fuzz {
namespace {

using wire::PairRing;

constexpr wire::PeerId receiver{{0}, {0}};
constexpr wire::PeerId scribbler{{0}, {1}};
constexpr wire::PeerId honest{{0}, {2}};
constexpr std::uint32_t capacity = PairRing::smallest;
constexpr wire::Extent block{page_bytes, 1500};

/// Each is an allocation of its own, so that AddressSanitizer sees any step outside it.
struct alignas(wire::PairHeader) Bytes : std::array<std::byte, PairRing::bytes_for(capacity)> {};

bool copy_plainly(std::byte* target, ByteView source) {
  copy_bytes(target, source);
  return true;
}

struct Sender {
  bool send(Tag tag, ByteView payload) {
    if (is_sealed || !writer.has_room(payload.size())) return false;
    is_sealed = writer.write({.tag = tag, .immediate = sent}, payload, copy_plainly) ==
                wire::PairWriter::Outcome::sealed;
    sent += is_sealed ? 0 : 1;
    return !is_sealed;
  }

  std::unique_ptr<Bytes> bytes = std::make_unique<Bytes>();
  wire::PairWriter writer{{bytes->data(), capacity}};
  std::uint64_t sent = 0;
  bool is_sealed = false;
};

class Memory final : public core::PairMemory {
 public:
  explicit Memory(std::byte* start) : start_(start) {}
  [[nodiscard]] std::byte* start() const override { return start_; }

 private:
  std::byte* start_;
};

struct Rank final : core::MatcherHost, core::PairHost {
  Rank() {
    rings.apply(bytes_of(wire::NewsNotice{}));
    for (const wire::PeerId peer : {scribbler, honest}) tell(wire::PairEvent::opened, peer);
    // The first probe for a peer holds up all receives until the agent has answered.
    rings.execute(wire::ReceiveCommand{.waits = 0, .source = scribbler});
    rings.apply(bytes_of(wire::EchoNotice{}));
  }
  void tell(wire::PairEvent event, wire::PeerId peer) {
    rings.apply(bytes_of(wire::PairNotice{.event = event, .peer = peer, .capacity = capacity}));
  }

  Copy copy_out(const wire::CompletionReport& /*report*/, ByteView payload,
                std::size_t length) override {
    received.assign(payload.begin(), payload.begin() + static_cast<std::ptrdiff_t>(length));
    return Copy::done;
  }
  void complete(const wire::CompletionReport& report) override { last = report; }
  void note_tentative(wire::RequestId /*request*/) override {}
  void submit(ByteView /*command*/) override {}
  std::unique_ptr<core::PairMemory> map_ring(const wire::PairNotice& notice) override {
    return std::make_unique<Memory>((notice.peer == honest ? good : bad).bytes->data());
  }
  void start_ticking() override {}
  bool is_resident(wire::Extent /*buffer*/) override { return true; }
  bool read_buffer(std::uint64_t /*address*/, ByteSpan /*into*/) override { return false; }
  bool write_buffer(std::uint64_t address, ByteView bytes) override {
    require(block.holds(address - block.address, bytes.size()), "a chunk stays within its buffer");
    return true;
  }
  void complete_read(const wire::CompletionReport& /*report*/, ByteView /*bytes*/) override {
    require(false, "only a read that was asked for ends");
  }
  bool can_fill(wire::Extent /*buffer*/) override { return true; }
  ByteView view_pool(wire::PeerId /*source*/, wire::PooledPayload payload) override {
    const ByteView pool{*bad.bytes};
    return wire::Extent{0, pool.size()}.holds(payload.offset, payload.length)
               ? pool.subspan(payload.offset, payload.length)
               : ByteView{};
  }

  Sender good;
  Sender bad;
  std::vector<std::byte> received;
  std::optional<wire::CompletionReport> last;
  wire::MatcherStatus status{};
  core::PolledWords words;
  core::Matcher matcher{*this, status, mebibyte};
  core::PairRings rings{*this, matcher, status, words, receiver};
};

/// While the receiver keeps too much, the ring is full, and the message would go through the agent.
void pass_honest_message(Rank& rank, ByteView payload) {
  if (!rank.good.send({}, payload)) return require(!rank.good.is_sealed, "the other ring lasts");
  rank.last.reset();
  rank.received.clear();
  rank.rings.execute(wire::ReceiveCommand{.source = honest, .buffer = {page_bytes, capacity}});
  rank.tell(wire::PairEvent::woken, honest);
  require(rank.last && rank.last->cause == Cause::none && rank.last->value == rank.good.sent - 1 &&
              std::ranges::equal(rank.received, payload),
          "the honest sender's message arrives");
}

}  // namespace

void run(Input input) {
  Rank rank;
  core::PairReceiver& rings = rank.rings.receiver();
  for (std::uint32_t receives = 0; !input.empty();) {
    switch (input.below(11)) {
      case 0: pass_honest_message(rank, input.bytes(input.below(64))); break;
      case 1: rank.bad.send(input.any<Tag>(), input.bytes(4 * input.below(256))); break;
      case 2: rings.poll(input.among<std::size_t>({1, SIZE_MAX})); break;
      case 3: rings.tick({}); break;
      case 4: rank.rings.execute(wire::ReceiveCommand{.waits = 0, .source = scribbler}); break;
      case 5: input.spoil(*rank.bad.bytes, 2); break;
      case 6:
        for (std::size_t cell = input.below(16); cell < capacity / PairRing::cell_bytes; ++cell)
          rank.bad.writer.ring().word_at(cell * PairRing::cell_bytes) = 5 * input.below(256);
        break;
      case 7:
        rank.rings.apply(bytes_of(
            wire::PairNotice{.event = wire::PairEvent::pull, .peer = scribbler, .buffer = block}));
        break;
      case 8:
        if (const std::size_t length = 250 * input.below(5); rank.bad.writer.has_room(length)) {
          rank.bad.writer.fill({.kind = wire::PairRecord::chunk, .immediate = 250 * input.below(8)},
                               length, [](ByteSpan, std::size_t) { return true; });
        }
        break;
      case 9:
        if (const wire::PooledPayload place{64 * input.below(128), 64 * input.below(128)};
            rank.bad.writer.has_room(sizeof(place))) {
          if (input.one_in(2))
            rank.rings.execute(wire::ReceiveCommand{
                .request = {++receives}, .source = scribbler, .buffer = block});
          rank.bad.writer.write({.kind = wire::PairRecord{input.below<std::uint32_t>(6)}},
                                bytes_of(place), copy_plainly);
        }
        break;
      default: std::ignore = rings.try_to_arm();
    }
    require(rank.status.kept_bytes <= std::uint64_t{4} * capacity &&
                -rank.status.envelopes_freed <= 4 * capacity / PairRing::cell_bytes,
            "what is kept stays within what the agent has set aside");
  }
  rings.seal_all();
  require(!rank.good.send({}, {}) && rank.words.empty(), "a sealed ring takes nothing");
}

}  // namespace orrery::fuzz
