#include "fuzz/pretended_rank.hpp"

#include "fuzz/input.hpp"

namespace orrery::fuzz {
namespace {

/// Each request's buffer has this much of the pretended address space.
constexpr std::uint64_t address_step = gibibyte;

/// The first `length` bytes of the message with this immediate data.
ByteView content_of(std::uint64_t immediate, std::uint64_t length) {
  constexpr std::size_t period = 251;
  static const PretendedRank::Record pattern = [] {
    PretendedRank::Record bytes(2 * mebibyte + period);
    for (std::size_t index = 0; index < bytes.size(); ++index)
      bytes[index] = static_cast<std::byte>(1 + index % period);
    return bytes;
  }();
  return ByteView{pattern}.subspan(immediate % period, length);
}

}  // namespace

class PretendedRank::Link final : public core::PairLink {
 public:
  Link(PretendedRank& owner, HandedRing ring)
      : PairLink(ring.file->memory(), ring.peer->status), owner_(owner), ring_(std::move(ring)) {}

  bool can_read_peer() override { return true; }
  Cause read_peer(std::uint64_t from, wire::Extent into) override {
    const ByteSpan target = owner_.writable(into).value();
    const auto source = ring_.peer->find({from, into.length}, true);
    if (source) copy_bytes(target.data(), *source);
    owner_.meanwhile();
    return source ? Cause::none : Cause::message_withdrawn;
  }
  void watch(std::uint32_t&) override { owner_.meanwhile(); }

 private:
  void ring_doorbell() override { owner_.meanwhile(); }

  PretendedRank& owner_;
  HandedRing ring_;
};

PretendedRank::PretendedRank(wire::PeerId self)
    : id(self), engine(*this, *this, usage, {.self = self, .first_ring_after = 0}) {}

wire::RequestId PretendedRank::send(wire::PeerId peer, std::uint64_t length, bool synchronous) {
  const wire::RequestId request{static_cast<std::uint32_t>(requests.size())};
  const wire::Extent buffer = begin(true, peer, length);
  copy_bytes(requests.back().buffer.data(), content_of(request.value, length));
  engine.send({.synchronous = synchronous,
               .request = request,
               .peer = peer,
               .immediate = request.value,
               .buffer = buffer});
  return request;
}

wire::RequestId PretendedRank::receive(wire::PeerId source, std::uint64_t length) {
  const wire::RequestId request{static_cast<std::uint32_t>(requests.size())};
  engine.receive({.request = request, .source = source, .buffer = begin(false, source, length)});
  return request;
}

void PretendedRank::poll() {
  for (const Record& report : std::exchange(reports, {})) engine.take_report(report);
  engine.poll();
}

wire::Extent PretendedRank::begin(bool sends, wire::PeerId peer, std::uint64_t length) {
  requests.push_back({sends, peer, Record(length)});
  return {(requests.size() - 1) * address_step, length};
}

std::optional<ByteSpan> PretendedRank::find(wire::Extent memory, bool of_send) {
  const std::uint64_t number = memory.address / address_step;
  const std::uint64_t offset = memory.address % address_step;
  if (number >= requests.size()) return std::nullopt;
  Request& request = requests[number];
  if (request.sends != of_send || request.completion ||
      !wire::Extent{0, request.buffer.size()}.holds(offset, memory.length)) {
    return std::nullopt;
  }
  return ByteSpan{request.buffer}.subspan(offset, memory.length);
}

void PretendedRank::complete(const wire::CompletionReport& report) {
  require(report.request.value < requests.size() && !requests[report.request.value].completion,
          "a request completes once");
  require(report.cause <= Cause::system && report.protocol <= Protocol::pipeline,
          "an application sees only causes and protocols that exist");
  Request& request = requests[report.request.value];
  require(request.peer == wire::any_peer || report.cause == Cause::closed ||
              report.peer == request.peer,
          "a completion names the request's own peer");
  const Record buffer = std::exchange(request.buffer, {});
  const ByteView sent = content_of(report.value, std::min(report.length, buffer.size()));
  request.intact = sent.empty() || std::memcmp(sent.data(), buffer.data(), sent.size()) == 0;
  request.completion = report;
  meanwhile();
}

std::optional<ByteView> PretendedRank::readable(wire::Extent memory) {
  const auto bytes = find(memory, true);
  require(bytes.has_value(), "only the buffer of an unfinished send is read");
  meanwhile();
  return bytes;
}

std::optional<ByteSpan> PretendedRank::writable(wire::Extent memory) {
  const auto bytes = find(memory, false);
  require(bytes.has_value(), "only the buffer of an unfinished receive is written");
  meanwhile();
  return bytes;
}

std::unique_ptr<core::PairLink> PretendedRank::open(const wire::PairReport&) {
  auto link = std::make_unique<Link>(*this, handed_rings.front());
  handed_rings.pop_front();
  return link;
}

}  // namespace orrery::fuzz
