// Requests to the metrics port, which needs no secret.
#include <sys/socket.h>

#include "agent/insight/metrics_server.hpp"
#include "fuzz/input.hpp"

namespace orrery::fuzz {
namespace {

/// A local listener at a name that the kernel picks, so that no TCP ports are used up.
struct Listener {
  Listener() {
    address.ss_family = AF_UNIX;
    require(::bind(socket.get(), name(), sizeof(sa_family_t)) == 0 &&
                ::listen(socket.get(), SOMAXCONN) == 0 &&
                ::getsockname(socket.get(), name(), &length) == 0,
            "a local socket listens");
  }
  sockaddr* name() { return reinterpret_cast<sockaddr*>(&address); }
  Descriptor call() {
    Descriptor caller(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0));
    require(::connect(caller.get(), name(), length) == 0, "a caller gets through");
    return caller;
  }

  Descriptor socket{::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0)};
  sockaddr_storage address{};
  socklen_t length = sizeof(address);
};

}  // namespace

void run(Input input) {
  constexpr std::string_view scrape = "GET /metrics HTTP/1.1\r\n\r\n";
  Listener listener;
  int pages = 0;
  agent::MetricsServer server(std::move(listener.socket), [&] { return std::to_string(++pages); });
  const auto say = [&](const Descriptor& caller, std::string_view text) {
    os::send_some(caller, std::as_bytes(std::span{text}));
    for (int round = 0; round < 2; ++round) server.serve({});
  };

  std::array<Descriptor, agent::MetricsServer::scraper_limit + 4> callers;
  for (int turn = 0; turn < 64 && !input.empty(); ++turn) {
    Descriptor& caller = callers[input.below(callers.size())];
    if (!caller || input.one_in(8)) caller = listener.call();
    std::string text(scrape);
    if (input.one_in(2)) text.resize(input.below(256) * input.among({1, 40}));
    input.spoil(std::as_writable_bytes(std::span{text}), 2);
    say(caller, text);
  }

  const Descriptor honest = listener.call();
  say(honest, scrape);
  std::array<char, 256> answer{};
  os::receive_some(honest, std::as_writable_bytes(std::span{answer}).first(255));
  require(std::string_view(answer.data()).ends_with("\r\n\r\n1"), "a scraper is still answered");
}

}  // namespace orrery::fuzz
