#include "bootstrap/listen_address.hpp"

#include <gmock/gmock.h>

#include "os/socket.hpp"

namespace orrery::bootstrap {
namespace {

TEST(ListenAddress, SeveralCardsShareAPort) {
  const auto sockets = parse_listen_address("lo,127.0.0.2").and_then(os::open_agent_sockets);
  const wire::Cards cards = os::cards_of(sockets.value());
  ASSERT_EQ(cards.size(), 2U);
  EXPECT_EQ(os::to_string(cards.addresses[1]), fmt::format("127.0.0.2:{}", cards.first().port));
}

TEST(ListenAddress, ABadListOfCardsIsRefused) {
  for (const auto& [text, reason] :
       {std::pair{"lo,127.0.0.1", "twice"},
        {"lo,", "no interface"},
        {"lo,0.0.0.0", "wildcard"},
        {"lo,192.0.2.1", "mixes loopback"},
        {"127.0.0.1:7,127.0.0.2:8", "port of the first"},
        {"lo,127.0.0.2,127.0.0.3,127.0.0.4,127.0.0.5", "more than 4"}}) {
    const auto cards = parse_listen_address(text);
    ASSERT_FALSE(cards) << text;
    EXPECT_THAT(cards.error(), testing::HasSubstr(reason));
  }
}

}  // namespace
}  // namespace orrery::bootstrap
