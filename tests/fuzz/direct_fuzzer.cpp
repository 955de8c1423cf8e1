// One end of a direct connection. Its socket brings anything, mostly with sound checksums.
#include <set>

#include "base/byte_queue.hpp"
#include "core/bypass/direct_connections.hpp"
#include "core/bypass/pair_rings.hpp"
#include "fuzz/input.hpp"

namespace orrery::fuzz {
namespace {

constexpr wire::PeerId self{{0}, {0}};
constexpr wire::PeerId peer{{1}, {0}};
constexpr std::uint32_t capacity = 8 * kibibyte;
constexpr wire::Extent region{mebibyte, 16 * kibibyte};
constexpr std::size_t read_bytes = 8;
const std::vector<std::byte> zeroes(wire::direct_payload_limit + 1);

/// What is sent in place 1 comes in at place 0, which is the endpoint's.
struct Sockets final : core::DirectSockets {
  bool open(const wire::DirectNotice& /*notice*/) override { return is_open = true; }
  void close(std::size_t /*place*/) override { is_open = false; }
  std::optional<std::size_t> send(std::size_t place, ByteView head, ByteView tail) override {
    if (place == 0) return std::min(head.size() + tail.size(), most_at_once);
    incoming.append(head);
    incoming.append(tail);
    return head.size() + tail.size();
  }
  std::optional<std::size_t> receive(std::size_t /*place*/, ByteSpan room) override {
    require(is_open && !room.empty(), "only an open socket is read, and for at least a byte");
    const std::size_t length = std::min({room.size(), incoming.size(), most_at_once});
    copy_bytes(room.data(), incoming.bytes().first(length));
    incoming.drop_front(length);
    return length;
  }
  bool is_behind(std::size_t /*place*/) override { return most_at_once % 2 == 0; }
  core::DirectPlaces take_arrivals() override { return 1; }

  ByteQueue incoming;
  std::size_t most_at_once = SIZE_MAX;
  bool is_open = false;
};

struct Rank final : core::MatcherHost, core::PairHost, core::DirectHost {
  void open() {
    sockets.incoming.clear();
    status.direct_marks[0].taken.reset();
    status.direct_marks[0].confirmed.reset();
    direct.apply({.event = wire::DirectEvent::opened, .peer = peer, .capacity = capacity});
  }
  void send(ByteView payload, bool is_buffered) {
    wire::SendCommand command{.buffered = is_buffered,
                              .request = {++requests},
                              .peer = peer,
                              .buffer = {page_bytes, payload.size()}};
    if (requests % 7 == 0) direct.end_burst({});
    if (direct.send(command, payload, {})) {
      kept.insert(command.request);
    } else {
      require(kept.empty(), "no message passes one that is kept");
    }
  }
  void read() {
    const wire::AccessCommand command{.mode = wire::AccessMode::read,
                                      .request = {++requests},
                                      .peer = peer,
                                      .buffer = {page_bytes, read_bytes}};
    if (direct.read(command)) asked.insert(command.request);
  }

  Copy copy_out(const wire::CompletionReport& /*report*/, ByteView /*payload*/,
                std::size_t /*length*/) override {
    return Copy::done;
  }
  void complete(const wire::CompletionReport& report) override {
    require(report.request.value == 0 || kept.erase(report.request) == 1, "a send ends once");
  }
  void complete_read(const wire::CompletionReport& report, ByteView bytes) override {
    require(asked.erase(report.request) == 1 && bytes.size() == read_bytes,
            "a read ends once, and with its length");
  }
  bool read_buffer(std::uint64_t address, ByteSpan into) override {
    require(region.holds(address - region.address, into.size()), "only a region is read");
    std::ranges::fill(into, std::byte{});
    return true;
  }
  void submit(ByteView command) override {
    if (static_cast<wire::CommandKind>(command.front()) == wire::CommandKind::access) {
      require(asked.erase(take<wire::AccessCommand>(command).value().request) == 1,
              "only what is asked is repeated");
      return;
    }
    if (static_cast<wire::CommandKind>(command.front()) != wire::CommandKind::send) return;
    repeats.push_back(take<wire::SendCommand>(command).value().request);
    require(kept.erase(repeats.back()) == 1, "only what is kept is repeated");
  }
  void note_tentative(wire::RequestId /*request*/) override {}
  std::unique_ptr<core::PairMemory> map_ring(const wire::PairNotice& /*notice*/) override {
    return nullptr;
  }
  bool is_resident(wire::Extent /*buffer*/) override { return true; }
  bool write_buffer(std::uint64_t /*address*/, ByteView /*bytes*/) override { return false; }
  bool can_fill(wire::Extent /*buffer*/) override { return false; }
  ByteView view_pool(wire::PeerId /*source*/, wire::PooledPayload /*payload*/) override {
    return {};
  }
  void start_ticking() override {}
  void start_polling() override {}
  wire::KeptSends& kept_sends(std::size_t /*place*/) override { return shown; }

  std::uint32_t requests = 0;
  std::set<wire::RequestId> kept;
  std::set<wire::RequestId> asked;
  std::vector<wire::RequestId> repeats;
  wire::KeptSends shown{};
  Sockets sockets;
  wire::MatcherStatus status{};
  core::PolledWords words;
  core::Matcher matcher{*this, status, mebibyte};
  core::PairRings rings{*this, matcher, status, words, self};
  core::DirectConnections direct{*this, sockets, rings.receiver(), status};
};

ByteView some_payload(Input& input) {
  return ByteView{zeroes}.first(input.one_in(32) ? wire::direct_payload_limit - input.below(64)
                                                 : 4 * input.below(256));
}

}  // namespace

void run(Input input) {
  Rank rank;
  rank.matcher.apply(bytes_of(wire::NewsNotice{}));
  rank.rings.reads().readable_regions().emplace(Key{1}, region);
  const auto other_end =
      std::make_unique<core::DirectStream>(rank.sockets, wire::DirectNotice{.place = 1});
  wire::DirectMark& taken = rank.status.direct_marks[0].taken;
  for (Instant now; !input.empty(); now += 100us) {
    if (!rank.sockets.is_open) rank.open();
    switch (input.below(15)) {
      case 0:
      case 1:
      case 2:
        other_end->add({.count = taken.count() + input.among({1U, 1U, 2U, 0U}),
                        .acknowledged = input.below<std::uint32_t>(16),
                        .declined = input.below<std::uint32_t>(64),
                        .wants_answer = input.one_in(2),
                        .kind = static_cast<wire::DirectKind>(input.among({0, 0, 0, 1, 2, 9})),
                        .context = {input.below<std::uint32_t>(4) << 30}},
                       some_payload(input));
        other_end->flush();
        break;
      case 3:
      case 4: rank.send(some_payload(input), rank.requests % 2 == 0); break;
      case 5: input.spoil(rank.sockets.incoming.bytes(), 4); break;
      case 6:
        rank.direct.tick();
        rank.rings.expire(now);
        break;
      case 7:
        rank.matcher.execute(wire::ReceiveCommand{.waits = 0, .source = wire::any_peer});
        break;
      case 8:
        for (const auto request : std::exchange(rank.repeats, {}))
          rank.direct.note_completion(request);
        rank.sockets.most_at_once = input.among<std::size_t>({SIZE_MAX, SIZE_MAX, 1000, 7});
        break;
      case 9: rank.read(); break;
      case 10:
        other_end->add({.kind = wire::DirectKind::read},
                       bytes_of(wire::ReadRequest{
                           {input.below(3)}, 128 * input.below(256), 64 * input.below(256)}));
        other_end->flush();
        break;
      case 11:
        other_end->add({.kind = wire::DirectKind::data, .tag = {input.below(4)}},
                       ByteView{zeroes}.first(read_bytes * input.below(3)));
        other_end->flush();
        break;
      default: rank.direct.poll(now, input.among<std::size_t>({SIZE_MAX, 1})); rank.direct.answer();
    }
    require(rank.status.kept_bytes <= capacity &&
                -rank.status.envelopes_freed <= capacity / wire::PairRing::cell_bytes,
            "what is kept stays within what the agent has set aside");
  }
  rank.direct.note_command(wire::LeaveCommand{});
  rank.rings.reads().repeat_all();
  require(rank.kept.empty() && rank.asked.empty() && !rank.sockets.is_open,
          "a closed connection keeps nothing");
}

}  // namespace orrery::fuzz
