// Debian's own programs, unmodified: their answers, and that Orrery carried their bytes.
#include <fstream>

#include "bootstrap/agent_process.hpp"
#include "bootstrap/listen_address.hpp"
#include "launch/command.hpp"
#include "os/socket.hpp"

namespace orrery::test {
namespace {

using testing::HasSubstr;
using testing::Not;
using testing::SizeIs;

struct Debian : testing::Test {
  /// Runs `program` in the scratch folder, on two machines. Each rank then asks its agent how
  /// many bytes it has received.
  std::string run(int ranks_per_machine, const std::string& program,
                  const Variables& variables = {}) {
    const std::string script = fmt::format("cd {} && {} && echo received $({} bytes) bytes",
                                           scratch / "", program, ASK_AGENT);
    Command job(
        orrery_run_over_provider(
            fmt::format("--machines 2 --ranks-per-machine {}", ranks_per_machine), shell(script)),
        variables);
    EXPECT_EQ(job.wait(), 0);
    received.clear();
    for (const std::string& count : find_all(job.output(), R"(received (\d+) bytes)")) {
      received.push_back(std::stol(count));
    }
    EXPECT_THAT(received, SizeIs(2 * ranks_per_machine));
    return job.output() + job.errors();
  }
  void expect_orrery_carried(long bytes) const {
    EXPECT_THAT(received, testing::Each(testing::Gt(bytes)));
  }

  const Scratch scratch;
  std::vector<long> received;
};

TEST_F(Debian, Hpcc) {
  // One value to a line, as HPL reads them: a matrix of order 256 on a grid of 2 by 2.
  std::ofstream(scratch / "hpccinf.txt")
      << "\n\nunused\n8\n1\n256\n1\n32\n0\n1\n2\n2\n16.0\n1\n2\n1\n4\n1\n2\n1\n1\n1\n1\n1\n1\n2\n"
         "64\n0\n0\n1\n8\n\n0\n0\n0\n0\n";
  run(2, "hpcc");
  const std::string report = read_file(scratch / "hpccoutf.txt");
  for (const char* line : {"\nSuccess=1\n", "\nCommWorldProcs=4\n", "\nHPL_N=256\n",
                           "\nMPIRandomAccess_Errors=0\n", "\nPTRANS_residual=0\n"}) {
    EXPECT_THAT(report, HasSubstr(line));
  }
  EXPECT_THAT(report, Not(HasSubstr("FAILED")));
  expect_orrery_carried(10'000'000);
}

TEST_F(Debian, LammpsAgreesWithOpenMpisOwnTransports) {
  std::ofstream(scratch / "crystal") << R"(
    units lj
    lattice bcc 0.9
    region all block 0 9 0 9 0 9
    create_box 1 all
    create_atoms 1 box
    mass 1 1.0
    velocity all create 2.0 1234 loop geom
    pair_style lj/cut 2.5
    pair_coeff 1 1 1.0 1.0
    fix motion all nve
    thermo_style custom step atoms temp pe press
    thermo_modify format float %.15g
    thermo 20
    run 100
  )";
  const std::string program = "lmp -in crystal -log none";
  const std::string state = R"(\n +(\d+ +1458 .*))";
  const Words expected = find_all(run(2, program, {{"OMPI_MCA_pml", "ob1"}}), state);
  EXPECT_THAT(expected, SizeIs(6));
  EXPECT_THAT(received, testing::Each(testing::Lt(10'000))) << "that run was no comparison";
  EXPECT_EQ(find_all(run(2, program), state), expected);
  expect_orrery_carried(1'000'000);
}

TEST_F(Debian, NetPipeInIntegrityMode) {
  const std::string output = run(1, "NPopenmpi -i -n 5 -u 4194304");
  EXPECT_THAT(find_all(output, "(Integrity check passed)"), SizeIs(testing::Gt(35)));
  EXPECT_THAT(output, Not(HasSubstr("failed")));
  expect_orrery_carried(20'000'000);
}

TEST(Libfabric, ListsTheProvider) {
  Command listing({"fi_info", "-p", "orrery"}, {{"FI_PROVIDER_PATH", PROVIDER_FOLDER}});
  EXPECT_EQ(listing.wait(), 0);
  EXPECT_THAT(find_all(listing.output(), "provider: (.*)"), testing::ElementsAre("orrery"));
}

/// Below those that the kernel hands out, so that no other test is given it before it is used.
int vacant_port() {
  wire::NetworkAddress address = os::resolve("0.0.0.0").value();
  do {
    address.port = 20000 + random_value<std::uint16_t>() % 10000;
  } while (!os::open_agent_sockets(address));
  return address.port;
}

TEST(Libfabric, PingPongBetweenProcessesThatShareASecret) {
  const std::string secret = bootstrap::random_phrase();
  // Processes that listen at different addresses have an agent each, as on two hosts.
  const auto start = [&](const std::string& arguments, const char* address) {
    return Command(shell("exec fi_pingpong -p orrery -e rdm -m tagged -c -I 3 " + arguments),
                   {{"FI_PROVIDER_PATH", PROVIDER_FOLDER},
                    {"ORRERY_SECRET", secret},
                    {"ORRERY_LISTEN", address}});
  };
  const int port = vacant_port();
  Command server = start(fmt::format("-B {}", port), "127.0.0.1");
  ASSERT_TRUE(eventually([&] {
    return read_file("/proc/net/tcp").find(fmt::format(":{:04X} 00000000:0000 0A", port)) !=
           std::string::npos;
  }));
  Command client = start(fmt::format("-P {} 127.0.0.1", port), "127.0.0.2");
  EXPECT_EQ(client.wait(), 0);
  EXPECT_EQ(server.wait(), 0);
  EXPECT_THAT(client.output(), HasSubstr("\n1m "));
}

}  // namespace
}  // namespace orrery::test
