// Someone without the secret stands between a dialler and an acceptor, and may split, change,
// replace or reflect whatever they say.
#include <vector>

#include "fuzz/input.hpp"
#include "os/handshake.hpp"
#include "os/socket_pair.hpp"

namespace orrery::fuzz {
namespace {

using os::Handshake;

struct Side {
  explicit Side(const Handshake& fresh) : handshake(fresh) {}

  void advance() {
    if (outcome == false) outcome = handshake.advance(sockets.near);
    std::array<std::byte, 256> bytes{};
    const std::size_t count = os::receive_some(sockets.far, bytes).value_or(0);
    said.insert(said.end(), bytes.begin(), bytes.begin() + count);
  }
  void hear(ByteView bytes) {
    bytes = bytes.first(os::send_some(sockets.far, bytes).value_or(0));
    heard.insert(heard.end(), bytes.begin(), bytes.end());
    advance();
  }
  [[nodiscard]] bool heard_exactly(const Side& other) const {
    return !other.said.empty() && heard.size() >= other.said.size() &&
           std::equal(other.said.begin(), other.said.end(), heard.begin());
  }

  Handshake handshake;
  Outcome<bool> outcome = false;
  test::SocketPair sockets;
  std::vector<std::byte> said;
  std::vector<std::byte> heard;
};

void relay(Input& input, const Side& from, Side& to) {
  const ByteView rest = ByteView{from.said}.subspan(std::min(to.heard.size(), from.said.size()));
  std::vector<std::byte> bytes(rest.begin(), rest.end());
  if (input.one_in(4)) bytes.resize(std::min(bytes.size(), input.below(64)));
  input.spoil(bytes, 8);
  to.hear(bytes);
}

}  // namespace

void run(Input input) {
  static const Secret secret("fuzz");
  static const Secret other("other");
  const bool same_secret = !input.one_in(8);
  const auto greeting = input.any<wire::Greeting>();
  Side dialler(Handshake::as_dialler(same_secret ? secret : other, greeting));
  Side acceptor(Handshake::as_acceptor(secret, greeting.wanted));
  if (greeting.purpose == wire::Purpose::knock)
    require(dialler.handshake.knock(dialler.sockets.near), "a knock leaves in one piece");
  dialler.advance();

  for (int turn = 1; turn <= 16; ++turn) {
    Side& to = turn % 2 == 0 ? dialler : acceptor;
    switch (input.below(16)) {
      case 14: to.hear(input.bytes(input.below(256))); break;
      case 15: relay(input, to, to); break;
      default: relay(input, turn % 2 == 0 ? acceptor : dialler, to);
    }
  }
  require(dialler.outcome != true || (same_secret && dialler.heard_exactly(acceptor)),
          "a dialler believes only a holder of the secret");
  require(acceptor.outcome != true ||
              (same_secret && acceptor.heard_exactly(dialler) &&
               std::ranges::equal(bytes_of(acceptor.handshake.greeting()), bytes_of(greeting))),
          "an acceptor believes only the greeting that a holder of the secret sent");
}

}  // namespace orrery::fuzz
