#include "agent/insight/metrics_server.hpp"

#include <gmock/gmock.h>

#include "bootstrap/listen_address.hpp"
#include "launch/command.hpp"

namespace orrery::agent {
namespace {

using testing::EndsWith;
using testing::StartsWith;

class MetricsServerTest : public testing::Test {
 protected:
  MetricsServerTest() : MetricsServerTest(os::listen_at(bootstrap::loopback_address()).value()) {}

  Descriptor send(std::string_view text) {
    Descriptor socket = os::dial(address).value();
    EXPECT_TRUE(os::send_all(socket, std::as_bytes(std::span{text}), Clock::now() + 1min));
    return socket;
  }

  /// All that comes before the server hangs up.
  std::string answer_on(const Descriptor& socket, Instant now = {}) {
    std::string answer;
    EXPECT_TRUE(test::eventually([&] {
      server.serve(now);
      std::array<char, 1024> piece{};
      const auto length = os::receive_some(socket, std::as_writable_bytes(std::span{piece}));
      answer.append(piece.data(), length.value_or(0));
      return !length;
    }));
    return answer;
  }

  static constexpr std::string_view scrape = "GET /metrics HTTP/1.1\r\nHost: here\r\n\r\n";
  wire::NetworkAddress address;
  int pages = 0;
  MetricsServer server;

 private:
  explicit MetricsServerTest(Descriptor listener)
      : address(os::local_address(listener).value()),
        server(std::move(listener), [this] { return fmt::format("page {}", ++pages); }) {}
};

TEST_F(MetricsServerTest, ReusesAPageOnlyWhileItIsFresh) {
  const Instant start = Clock::now();
  EXPECT_THAT(answer_on(send(scrape), start),
              AllOf(StartsWith("HTTP/1.1 200"), EndsWith("page 1")));
  EXPECT_THAT(answer_on(send(scrape), start + 1ms), EndsWith("\r\n\r\npage 1"));
  EXPECT_THAT(answer_on(send(scrape), start + MetricsServer::freshness), EndsWith("page 2"));
}

TEST_F(MetricsServerTest, RefusesAnythingElse) {
  EXPECT_THAT(answer_on(send("GET /secret HTTP/1.1\r\n\r\n")), StartsWith("HTTP/1.1 404"));
  EXPECT_EQ(answer_on(send(std::string(MetricsServer::request_limit, 'x'))), "");
  EXPECT_EQ(pages, 0);
}

TEST_F(MetricsServerTest, SilentCallersArePushedOut) {
  std::vector<Descriptor> silent(MetricsServer::scraper_limit);
  for (Descriptor& socket : silent) socket = send("GET");
  EXPECT_THAT(answer_on(send(scrape)), EndsWith("page 1"));
  EXPECT_EQ(answer_on(silent.front()), "");
}

}  // namespace
}  // namespace orrery::agent
