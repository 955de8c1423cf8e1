#include "bootstrap/listen_address.hpp"
#include "cli/tools.hpp"
#include "os/socket.hpp"

namespace orrery::test {
namespace {

std::string scrape(const wire::NetworkAddress& address) {
  const std::string url = fmt::format("http://{}/metrics", os::to_string(address));
  Command client({"/usr/bin/python3", "-c",
                  "import sys, urllib.request as web\n"
                  "print(web.build_opener(web.ProxyHandler({})).open(sys.argv[1]).read().decode())",
                  url});
  client.wait();
  return client.output();
}

TEST(Metrics, EachMachineOfAHostServesAtThePortPlusItsNumber) {
  // Machine 0 finds its port taken, which must not harm the job. Both ports lie below those that
  // the kernel hands out, as any connection could take the second before the agent listens there.
  wire::NetworkAddress first = bootstrap::loopback_address();
  wire::NetworkAddress second = first;
  Descriptor taken;
  for (first.port = 30000; first.port < 32000; first.port += 2) {
    second.port = first.port + 1;
    auto listener = os::listen_at(first);
    if (!listener || !os::listen_at(second)) continue;
    taken = std::move(*listener);
    break;
  }
  ASSERT_TRUE(taken);

  WaitingJob job(
      orrery_run("--machines 2 --metrics " + os::to_string(first), {WAITING_RANKS, "mismatch"}), 2);
  job.status_with("tag_mismatch");
  EXPECT_THAT(job.errors(), HasSubstr("machine 0 has no metrics"));
  EXPECT_THAT(scrape(second),
              AllOf(HasSubstr("# TYPE orrery_received_bytes_total counter\n"),
                    ContainsRegex("orrery_unmatched_messages.[^\n]*machine=\"1\"} 1\n"),
                    ContainsRegex("orrery_waiting_operations.[^\n]*machine=\"1\"} 1\n")));
}

}  // namespace
}  // namespace orrery::test
