// One launcher for each machine, all on loopback.
#include <poll.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <csignal>
#include <fstream>
#include <list>
#include <thread>

#include "launch/acceptor.hpp"
#include "launch/command.hpp"
#include "os/handshake.hpp"
#include "wire/job_table.hpp"
#include "wire/records.hpp"

namespace orrery::test {
namespace {

using testing::HasSubstr;
using testing::SizeIs;

class RealMachines : public testing::Test {
 protected:
  /// An address that no other test uses.
  static std::string random_host() {
    const auto part = [] { return random_value<std::uint8_t>() % 250 + 2; };
    return fmt::format("127.{}.{}.{}", part(), part(), part());
  }

  Command& start(const std::string& options, const Words& program, Variables variables = {}) {
    variables.try_emplace("ORRERY_SECRET", "open sesame");
    return launchers_.emplace_back(orrery_run(options, program), variables);
  }

  Command& meet(int index, int count, const std::string& options, const Words& program,
                const Variables& variables = {}) {
    return start(
        fmt::format("--machines {} --machine-index {} --meet {} {}", count, index, meet_, options),
        program, variables);
  }

  /// No agent is at any of its addresses.
  static wire::JobTable table_of_a_dead_job(std::uint16_t machines) {
    wire::JobTable table{.settings = SharedSettings::of({})};
    const auto job = random_value<std::uint64_t>();
    for (wire::MachineId id; id.value < machines; ++id.value) {
      table.machines.push_back(
          {job, random_value<Incarnation>(), os::resolve(random_host() + ":9").value(), id});
      table.ranks.push_back({id, {0}});
    }
    return table;
  }

  /// Starts a machine that rejoins through an informant which gives it `table`, and is then gone.
  Command& rejoin_with(const wire::JobTable& table, int index, const Words& program,
                       const std::string& policy = "continue", int resets = 0) {
    const Descriptor listener = os::resolve("127.0.0.1").and_then(os::listen_at).value();
    Command& launcher =
        start(fmt::format("--on-failure {} --machine-index {} --rejoin {}", policy, index,
                          os::to_string(os::local_address(listener).value())),
              program);
    const Instant deadline = Clock::now() + 1min;
    for (; resets > 0 && os::await(listener, POLLIN, deadline); --resets) {
      const Descriptor cut_off = os::accept_from(listener);
      EXPECT_TRUE(os::Handshake::as_acceptor(secret_).complete(cut_off, deadline));
      os::abort_on_close(cut_off);
    }
    EXPECT_TRUE(os::await(listener, POLLIN, deadline));
    const Descriptor caller = os::accept_from(listener);
    EXPECT_TRUE(os::Handshake::as_acceptor(secret_).complete(caller, deadline));
    const std::vector<std::byte> bytes = table.encode();
    const auto header = wire::RecordHeader::of(bytes);
    for (const ByteView part : {bytes_of(header), ByteView{bytes}})
      EXPECT_TRUE(os::send_all(caller, part, deadline));
    return launcher;
  }

  /// Machine 2 knows of a start of machine 1 at 2 h. The next is given a table that is 1 h old.
  /// Returns that one's launcher.
  Command& seat_below_a_dead_start(const Words& program, const std::string& policy) {
    wire::JobTable table = table_of_a_dead_job(3);
    table.age = 1h;
    wire::JobTable later = table;
    later.machines[1].seated_at = 2h;
    // However long the two launchers take to start, the jump must reach past that seat.
    later.age = 2h + 1min;
    later.machines[1].incarnation = random_value<Incarnation>();
    rejoin_with(later, 2, {NATIVE_RANKS, "greet"});
    return rejoin_with(table, 1, program, policy);
  }

  /// Resets the launcher's connection to the meeting. False if it has none.
  [[nodiscard]] bool reset_link_of(const Command& launcher) const {
    const os::SocketAddress meeting(os::resolve(meet_).value());
    for (const pid_t machine : launcher.family("orrery-machine")) {
      const Descriptor process = open_process(machine).value_or(Descriptor{});
      for (int number = 0; number < 256; ++number) {
        const Descriptor copy(
            static_cast<int>(::syscall(SYS_pidfd_getfd, process.get(), number, 0)));
        sockaddr_storage peer{};
        socklen_t length = sizeof(peer);
        if (::getpeername(copy.get(), reinterpret_cast<sockaddr*>(&peer), &length) != 0 ||
            std::memcmp(&peer, meeting.get(), meeting.length()) != 0) {
          continue;
        }
        const sockaddr nobody{.sa_family = AF_UNSPEC};
        return ::connect(copy.get(), &nobody, sizeof(nobody)) == 0;
      }
    }
    return false;
  }

  /// Waits for the file `go`, and then runs `script`.
  [[nodiscard]] Words after_go(const std::string& script) const {
    return shell(fmt::format("echo ready; until [ -e {} ]; do sleep 0.02; done; {}",
                             scratch_ / "go", script));
  }

  const Secret secret_{"open sesame"};
  Scratch scratch_;
  std::string meet_ = random_host() + ":17654";
  std::list<Command> launchers_;
};

TEST_F(RealMachines, MeetInAnyOrderAndMayDifferInSize) {
  std::ofstream(scratch_ / "secret") << "open sesame\n";
  Command& last = meet(2, 3, "--ranks-per-machine 3", {NATIVE_RANKS, "sum"});
  meet(1, 3, "--listen " + random_host() + " --secret-file " + scratch_ / "secret",
       {NATIVE_RANKS, "sum"}, {{"ORRERY_SECRET", ""}});
  meet(0, 3, "--ranks-per-machine 2", {NATIVE_RANKS, "sum"});
  for (Command& launcher : launchers_) EXPECT_EQ(launcher.wait(), 0);
  EXPECT_THAT(find_all(last.output(), "rank [345] of 6 on machine 2 of 3, sum 15"), SizeIs(3));
}

TEST_F(RealMachines, TheWrongSecretOrShapeIsRefusedAndHarmsNobody) {
  Command& first = meet(0, 2, "", {"true"});
  Command& stranger = meet(1, 2, "", {"true"}, {{"ORRERY_SECRET", "a wrong guess"}});
  EXPECT_EQ(stranger.wait(), 1);
  EXPECT_THAT(stranger.errors(), HasSubstr("different secret"));
  Command& confused = meet(1, 3, "", {"true"});
  EXPECT_EQ(confused.wait(), 2);
  EXPECT_THAT(confused.errors(), HasSubstr("--machines 3"));

  std::vector<Descriptor> flood;
  while (flood.size() < launch::Acceptor::stranger_limit + 50) {
    flood.push_back(os::resolve(meet_).and_then(os::dial).value());
  }
  EXPECT_EQ(meet(1, 2, "", {"true"}).wait(), 0);
  EXPECT_EQ(first.wait(), 0);
}

TEST_F(RealMachines, AJobWhoseMachinesDifferInASharedSettingIsRefused) {
  const std::map<std::string, std::string> refusals{
      {"--checksum off", "ORRERY_CHECKSUM is 'off' on machine 1 but 'on' on machine 0"},
      {"--network ethernet-1",
       "ORRERY_NETWORK is 'ethernet-1' on machine 1 but 'native' on machine 0"}};
  for (const auto& [option, refusal] : refusals) {
    launchers_.clear();
    meet(0, 2, "", {"echo", "started"});
    meet(1, 2, option, {"echo", "started"});
    for (Command& launcher : launchers_) {
      EXPECT_EQ(launcher.wait(), 2);
      EXPECT_THAT(launcher.errors(), HasSubstr(refusal));
      EXPECT_EQ(launcher.output(), "");
    }
  }
}

TEST_F(RealMachines, MayDifferInTheirOwnBudgetsAndChoices) {
  meet(0, 2, "--checksum off", {NATIVE_RANKS, "sum"});
  meet(1, 2, "--checksum off --unexpected-bytes 1M --protocol pipeline --couriers off",
       {NATIVE_RANKS, "sum"});
  for (Command& launcher : launchers_) EXPECT_EQ(launcher.wait(), 0);
}

TEST_F(RealMachines, AMachineCannotRejoinWithOtherSharedSettings) {
  const Words program = shell("echo ready; exec sleep 600");
  Command& first = meet(0, 2, "--checksum off --on-failure continue -v", program);
  meet(1, 2, "--checksum off --on-failure continue", program).await("ready");
  const std::string agent = first.await(R"(agent of machine 0 is process \d+ at (.*)\n)")[0];
  Command& late = start("--machine-index 1 --rejoin " + agent, {"true"});
  EXPECT_EQ(late.wait(), 2);
  EXPECT_THAT(late.errors(),
              HasSubstr("ORRERY_CHECKSUM is 'on' on this machine but 'off' in the job"));
}

TEST_F(RealMachines, ARejoinAsksAgainAfterADamagedAnswerOrTable) {
  const Descriptor listener = os::resolve("127.0.0.1").and_then(os::listen_at).value();
  Command& launcher = start(
      "--machine-index 1 --rejoin " + os::to_string(os::local_address(listener).value()), {"true"});
  const Instant deadline = Clock::now() + 30s;
  const auto next_caller = [&](const Secret& secret) {
    EXPECT_TRUE(os::await(listener, POLLIN, deadline));
    Descriptor caller = os::accept_from(listener);
    std::ignore = os::Handshake::as_acceptor(secret).complete(caller, deadline);
    return caller;
  };
  // To the dialler, a damaged proof is that of another secret.
  next_caller(Secret("not the secret of this job"));
  wire::JobTable table = table_of_a_dead_job(2);
  table.settings.checksum = 0;
  const auto header = wire::RecordHeader::of(table.encode());
  for (const std::uint8_t damage : {1, 0}) {
    table.settings.checksum = damage;
    const Descriptor caller = next_caller(secret_);
    EXPECT_TRUE(os::send_all(caller, bytes_of(header), deadline));
    EXPECT_TRUE(os::send_all(caller, table.encode(), deadline));
  }
  // Only the sound table differs from this machine in a setting.
  EXPECT_EQ(launcher.wait(), 2);
  EXPECT_THAT(launcher.errors(), HasSubstr("'on' on this machine but 'off' in the job"));
}

TEST_F(RealMachines, AMeetingThatNeverFillsNamesWhoIsMissing) {
  Command& first = meet(0, 3, "--meet-timeout 1", {"true"});
  EXPECT_EQ(first.wait(), 1);
  EXPECT_THAT(first.errors(), HasSubstr("missing: 1, 2"));
  Command& late = meet(1, 3, "--meet-timeout 0.3", {"true"});
  EXPECT_EQ(late.wait(), 1);
  EXPECT_THAT(late.errors(), HasSubstr("nobody answers at " + meet_));
}

TEST_F(RealMachines, AFailedRankStopsEveryLauncher) {
  for (const int index : {0, 1, 2}) {
    meet(index, 3, "", shell("[ $ORRERY_RANK = 1 ] && exit 42; exec sleep 600"));
  }
  for (Command& launcher : launchers_) {
    EXPECT_EQ(launcher.wait(), 42);
    EXPECT_THAT(launcher.errors(), HasSubstr("rank 1 on machine 1 exited with status 42"));
  }
}

TEST_F(RealMachines, EveryLauncherBlamesTheRankThatLeftFirst) {
  for (const std::string policy : {"stop", "continue"}) {
    launchers_.clear();
    for (const int index : {0, 1, 2}) {
      meet(index, 3, "--on-failure " + policy, {NATIVE_RANKS, "culprit", "0", "200"});
    }
    for (Command& launcher : launchers_) {
      EXPECT_EQ(launcher.wait(), 42) << policy;
      EXPECT_THAT(launcher.errors(), HasSubstr("rank 0 on machine 0 exited with status 42"));
    }
  }
}

TEST_F(RealMachines, ResetsDuringTheMeetingAndAfterItCostNothing) {
  meet(0, 3, "", after_go("true"));
  Command& second = meet(1, 3, "", after_go("true"));
  for (int count = 0; count < 3; ++count) {
    ASSERT_TRUE(eventually([&] { return reset_link_of(second); }));
    std::this_thread::sleep_for(200ms);
  }
  meet(2, 3, "", after_go("true"));
  for (Command& launcher : launchers_) launcher.await("ready");
  ASSERT_TRUE(eventually([&] { return reset_link_of(second); }));
  std::ofstream{scratch_ / "go"};
  for (Command& launcher : launchers_) {
    EXPECT_EQ(launcher.wait(), 0);
    EXPECT_EQ(launcher.errors(), "");
  }
}

TEST_F(RealMachines, ALauncherThatComesEarlyWaitsForTheNextJobAtThatAddress) {
  Command& first = meet(0, 2, "", after_go("true"));
  meet(1, 2, "", after_go("true")).await("ready");
  Command& early = meet(1, 2, "", {"true"});
  std::this_thread::sleep_for(300ms);
  std::ofstream{scratch_ / "go"};
  EXPECT_EQ(first.wait(), 0);
  EXPECT_EQ(meet(0, 2, "", {"true"}).wait(), 0);
  EXPECT_EQ(early.wait(), 0);
}

TEST_F(RealMachines, AFailureReachesEveryLauncherWithoutTheMeetingPoint) {
  const Words program =
      shell(fmt::format("{} successor 0 && [ $ORRERY_RANK != 1 ] || exit 42", NATIVE_RANKS));
  Command& first = meet(0, 3, "--on-failure continue", program);
  Command& second = meet(1, 3, "--on-failure continue", program);
  Command& third = meet(2, 3, "--on-failure continue -v", program);
  for (Command& launcher : launchers_) launcher.await("is waiting");
  ::kill(first.process(), SIGKILL);
  ASSERT_TRUE(eventually([&] { return first.family().empty(); }));
  const std::string agent = third.await(R"(agent of machine 2 is process \d+ at (.*)\n)")[0];
  Command& rejoined = start("--on-failure continue --machine-index 0 --rejoin " + agent, program);
  for (Command* launcher : {&second, &third, &rejoined}) {
    EXPECT_EQ(launcher->wait(), 42);
    EXPECT_THAT(launcher->errors(), HasSubstr("status 42"));
  }
}

TEST_F(RealMachines, ACrashLoopStopsEveryLauncherWithoutTheMeetingPoint) {
  const std::string options = "--on-failure restart --restarts-per-minute 1 -v";
  const Words sleeper = shell("echo ready; exec sleep 600");
  for (const bool of_agent : {false, true}) {
    launchers_.clear();
    std::filesystem::remove(scratch_ / "go");
    Command& first = meet(0, 3, options, sleeper);
    Command& second = meet(1, 3, options, after_go("exit 7"));
    Command& third = meet(2, 3, options, sleeper);
    for (Command& launcher : launchers_) launcher.await("ready");
    ::kill(first.process(), SIGKILL);
    ASSERT_TRUE(eventually([&] { return first.family().empty(); }));
    const std::string agent = third.await(R"(agent of machine 2 is process \d+ at (.*)\n)")[0];
    Command& rejoined = start(options + " --machine-index 0 --rejoin " + agent, sleeper);
    rejoined.await("ready");
    if (!of_agent) std::ofstream{scratch_ / "go"};
    for (std::size_t count = 1; of_agent && count <= 2; ++count) {
      const Words agents = second.await(R"(agent of machine 1 is process (\d+) )", count);
      ::kill(std::stoi(agents.back()), SIGKILL);
    }
    for (Command* launcher : {&second, &third, &rejoined}) {
      EXPECT_EQ(launcher->wait(), of_agent ? 128 + SIGKILL : 7) << launcher->errors();
      EXPECT_THAT(launcher->errors(), HasSubstr("stopping the job"));
    }
  }
}

TEST_F(RealMachines, AJobOnOneHostFailsIfTheMachineThatRejoinedItFailsOrIsGone) {
  for (const bool gone : {false, true}) {
    launchers_.clear();
    std::filesystem::remove(scratch_ / "go");
    Command& job = start("--machines 2 --on-failure continue -v",
                         after_go("[ $ORRERY_RANK = 0 ] || exec sleep 600"));
    job.await("ready", 2);
    const std::string agent = job.await(R"(agent of machine 0 is process \d+ at (.*)\n)")[0];
    const std::string rank = job.await(R"(rank 1 is process (\d+)\n)")[0];
    Command kill(shell(fmt::format("kill -KILL $(ps -o ppid= -p {})", rank)));
    ASSERT_EQ(kill.wait(), 0);
    Command& rejoined =
        start("--on-failure continue --machine-index 1 --rejoin " + agent, after_go("exit 7"));
    job.await("machine 1 has rejoined");
    if (gone) {
      ::kill(rejoined.process(), SIGKILL);
      ASSERT_TRUE(eventually([&] { return rejoined.family().empty(); }));
    }
    std::ofstream{scratch_ / "go"};
    EXPECT_EQ(job.wait(), gone ? 1 : 7);
    EXPECT_THAT(job.errors(), HasSubstr(gone ? "machine 1 is gone" : "status 7"));
  }
}

TEST_F(RealMachines, AMachineThatNeverComesBackIsNoSuccess) {
  for (const int index : {0, 1, 2}) meet(index, 3, "--on-failure restart", after_go("true"));
  for (Command& launcher : launchers_) launcher.await("ready");
  ::kill(launchers_.back().process(), SIGKILL);
  ASSERT_TRUE(eventually([&] { return launchers_.back().family().empty(); }));
  launchers_.pop_back();
  std::ofstream{scratch_ / "go"};
  for (Command& launcher : launchers_) {
    EXPECT_EQ(launcher.wait(), 1);
    EXPECT_EQ(launcher.errors(), "orrery: machine 2 is gone\n");
  }
}

TEST_F(RealMachines, AStartThatHasBeenReplacedNeitherStopsTheJobNorGivesItsStatus) {
  for (const auto& [policy, replaced] :
       {std::pair{"continue", 1}, {"restart", 1}, {"restart", 0}}) {
    launchers_.clear();
    for (const char* file : {"go", "fail"}) std::filesystem::remove(scratch_ / file);
    const std::string options = fmt::format("--on-failure {} --restarts-per-minute 1 -v", policy);
    Command& zombie =
        meet(replaced, 2, options,
             shell(fmt::format("until [ -e {} ]; do sleep 0.02; done; exit 7", scratch_ / "fail")));
    Command& other = meet(1 - replaced, 2, options, after_go("true"));
    const std::string agent = other.await(R"(agent of machine \d is process \d+ at (.*)\n)")[0];
    Command& successor =
        start(fmt::format("{} --machine-index {} --rejoin {}", options, replaced, agent),
              after_go("true"));
    (replaced == 0 ? zombie : other).await("has rejoined");
    std::ofstream{scratch_ / "fail"};
    zombie.await("exited with status 7");
    std::this_thread::sleep_for(500ms);
    std::ofstream{scratch_ / "go"};
    EXPECT_EQ(other.wait(), 0) << policy << other.errors();
    EXPECT_EQ(successor.wait(), 0) << policy << successor.errors();
    EXPECT_EQ(zombie.wait(), 7);
  }
}

TEST_F(RealMachines, RanksThatTheirOwnLauncherHasEndedAreNoFailureOfTheJob) {
  // The second keeps its agent alive for long enough to tell of the first.
  const Words program = shell("[ $ORRERY_RANK = 2 ] && trap '' TERM; echo ready; exec sleep 600");
  Command& first = meet(0, 2, "--on-failure continue -v", after_go("true"));
  Command& second = meet(1, 2, "--on-failure continue --ranks-per-machine 2 --grace 1.5", program);
  second.await("ready", 2);
  ::kill(second.process(), SIGTERM);
  EXPECT_EQ(second.wait(), 128 + SIGTERM);
  const std::string agent = first.await(R"(agent of machine 0 is process \d+ at (.*)\n)")[0];
  Command& successor = start("--on-failure continue --machine-index 1 --rejoin " + agent, {"true"});
  first.await("machine 1 has rejoined");
  std::ofstream{scratch_ / "go"};
  EXPECT_EQ(successor.wait(), 0) << successor.errors();
  EXPECT_EQ(first.wait(), 0) << first.errors();
}

TEST_F(RealMachines, OutputThatIsLostAfterTheLastRankHasEndedFailsEveryLauncher) {
  // Its reader takes nothing, and then resets the connection.
  constexpr const char* read_badly = R"(
import socket, subprocess, sys, time
listener = socket.create_server(("127.0.0.1", 0))
output = socket.create_connection(listener.getsockname())
reader = listener.accept()[0]
try:
    while True:
        output.send(bytes(65536), socket.MSG_DONTWAIT)
except BlockingIOError:
    output.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1)
launcher = subprocess.Popen(sys.argv[1:], stdout=output, stderr=subprocess.PIPE)
launcher.stderr.readline()
time.sleep(1)
reader.close()
sys.exit(launcher.wait()))";
  for (const std::string policy : {"stop", "continue"}) {
    launchers_.clear();
    Words words = orrery_run(
        fmt::format("--on-failure {} --machines 2 --machine-index 1 --meet {}", policy, meet_),
        shell("head -c 50000 /dev/zero; echo printed >&2"));
    words.insert(words.begin(), {"/usr/bin/python3", "-c", read_badly});
    launchers_.emplace_back(words, Variables{{"ORRERY_SECRET", "open sesame"}});
    Command& first = meet(0, 2, "--on-failure " + policy, {"true"});
    for (Command& launcher : launchers_) EXPECT_EQ(launcher.wait(), 1) << policy;
    EXPECT_THAT(first.errors(), HasSubstr("cannot write the output of rank 1"));
  }
}

TEST_F(RealMachines, AKilledLauncherStopsTheOthers) {
  for (const int victim : {0, 2}) {
    launchers_.clear();
    for (const int index : {0, 1, 2}) meet(index, 3, "", shell("echo ready; exec sleep 600"));
    for (Command& launcher : launchers_) launcher.await("ready");
    ::kill(std::next(launchers_.begin(), victim)->process(), SIGKILL);
    Command& bystander = *std::next(launchers_.begin());
    EXPECT_EQ(bystander.wait(), 1);
    EXPECT_THAT(bystander.errors(), HasSubstr(fmt::format("machine {} is gone", victim)));
    for (Command& launcher : launchers_) EXPECT_GT(launcher.wait(), 0);
  }
}

TEST_F(RealMachines, TheOrderToStopGivesTheStatusIfTheHubDiesBeforeItsVerdict) {
  const Words sleeper = shell("trap 'echo told; exit' TERM; echo ready; sleep 600 & wait");
  for (const std::string policy : {"stop", "restart --restarts-per-minute 1"}) {
    launchers_.clear();
    std::filesystem::remove(scratch_ / "go");
    Command& first = meet(0, 3, "--on-failure " + policy, after_go("exit 42"));
    Command& told = meet(1, 3, "--on-failure " + policy, sleeper);
    Command& frozen = meet(2, 3, "--on-failure " + policy, sleeper);
    for (Command& launcher : launchers_) launcher.await("ready");
    // The hub waits for this machine's word.
    const pid_t machine = frozen.family("orrery-machine").at(0);
    ::kill(machine, SIGSTOP);
    std::ofstream{scratch_ / "go"};
    told.await("told");
    ::kill(first.process(), SIGKILL);
    ASSERT_TRUE(eventually([&] { return first.family().empty(); }));
    ::kill(machine, SIGCONT);
    for (Command* launcher : {&told, &frozen}) {
      EXPECT_EQ(launcher->wait(), 42) << policy << launcher->errors();
      EXPECT_THAT(launcher->errors(), HasSubstr("status 42"));
    }
  }
}

TEST_F(RealMachines, TheMeetingPointsMachineRejoinsThroughAnyAgent) {
  const Words program{NATIVE_RANKS, "successor", "0"};
  Command& first = meet(0, 3, "--on-failure continue", program);
  Command& second = meet(1, 3, "--on-failure continue", program);
  Command& third = meet(2, 3, "--on-failure continue -v", program);
  for (Command& launcher : launchers_) launcher.await("is waiting");
  ::kill(first.process(), SIGKILL);
  ASSERT_TRUE(eventually([&] { return first.family().empty(); }));

  const std::string agent = third.await(R"(agent of machine 2 is process \d+ at (.*)\n)")[0];
  EXPECT_EQ(start("--machine-index 3 --rejoin " + agent, program).wait(), 1);
  EXPECT_EQ(start("--machine-index 0 --rejoin " + agent, program).wait(), 0);
  for (Command* survivor : {&second, &third}) {
    EXPECT_EQ(survivor->wait(), 0);
    EXPECT_THAT(survivor->output(), HasSubstr("heard the successor"));
  }
}

TEST_F(RealMachines, ARejoinSurvivesAReset) {
  EXPECT_EQ(rejoin_with(table_of_a_dead_job(1), 0, {"true"}, "continue", 1).wait(), 0);
}

TEST_F(RealMachines, TwoThatRejoinFindEachOtherThoughTheirInformantIsGone) {
  const wire::JobTable table = table_of_a_dead_job(3);
  std::vector<Command*> rejoined;
  for (const int index : {1, 2})
    rejoined.push_back(&rejoin_with(table, index, {NATIVE_RANKS, "greet"}));
  for (Command* launcher : rejoined) launcher->await("carried on");
}

TEST_F(RealMachines, AStartThatIsSeatedBelowADeadOneEndsAndTakesNoNewSeatUnasked) {
  for (const char* policy : {"restart", "continue"}) {
    launchers_.clear();
    Command& outranked = seat_below_a_dead_start({NATIVE_RANKS, "greet"}, policy);
    EXPECT_NE(outranked.wait(), 0);
    EXPECT_THAT(outranked.errors(), HasSubstr("was taken for older than an earlier start"));
    EXPECT_THAT(outranked.errors(), HasSubstr("start this machine again with --rejoin"));
    EXPECT_EQ(outranked.output(), "");
  }
}

TEST_F(RealMachines, ALeaveNamesTheRankWhoseMachineCannotBeTold) {
  const Words program{NATIVE_RANKS, "part", scratch_ / "go"};
  Command& first = meet(0, 2, "--on-failure continue", program);
  Command& second = meet(1, 2, "--on-failure continue", program);
  second.await("sent");
  ::kill(first.process(), SIGKILL);
  ASSERT_TRUE(eventually([&] { return first.family().empty(); }));
  std::ofstream(scratch_ / "go") << "go\n";
  EXPECT_EQ(second.wait(), 1);
  EXPECT_THAT(second.errors(),
              testing::MatchesRegex("orrery-agent: machine 1 drops machine 0 [^\n]*\n"
                                    "orrery: machine 0 is gone\n"));
  EXPECT_THAT(second.output(), testing::ContainsRegex("leave.*rank 0"));
}

TEST_F(RealMachines, AMachineThatRejoinsHasACoreForEachOfItsRanks) {
  const Words program{"sh", "-c", "echo rank $ORRERY_RANK on cores $ORRERY_RANK_CORES; sleep 60"};
  Command& first = meet(0, 2, "--on-failure continue -v", program);
  Command& second = meet(1, 2, "--on-failure continue --ranks-per-machine 2", program);
  second.await("rank 2 on cores");
  ::kill(second.process(), SIGKILL);
  ASSERT_TRUE(eventually([&] { return second.family().empty(); }));

  const std::string agent = first.await(R"(agent of machine 0 is process \d+ at (.*)\n)")[0];
  Command& successor = start("--bind core --machine-index 1 --rejoin " + agent, program);
  EXPECT_THAT(successor.await(R"(rank 2 on cores (\d+))"), SizeIs(1));
}

TEST_F(RealMachines, MpiRanksFindEachOther) {
  for (const int index : {1, 0}) {
    meet(index, 2, "--ranks-per-machine 2", {MPI_RANKS});
  }
  for (Command& launcher : launchers_) {
    EXPECT_EQ(launcher.wait(), 0);
    EXPECT_THAT(find_all(launcher.output(), "of 4, 2 on its host, sum 6"), SizeIs(2));
  }
}

TEST_F(RealMachines, MpichRunsAsOneJobOnMachinesThatDiffer) {
  Command& first = meet(0, 2, "--ranks-per-machine 1", {MPICH_RANKS});
  Command& second = meet(1, 2, "--ranks-per-machine 3", {MPICH_RANKS});
  EXPECT_EQ(first.wait(), 0);
  EXPECT_EQ(second.wait(), 0);
  EXPECT_THAT(first.output(), HasSubstr("rank 0 of 4, 1 on its host, sum 6"));
  EXPECT_THAT(find_all(second.output(), "of 4, 3 on its host, sum 6"), SizeIs(3));
}

}  // namespace
}  // namespace orrery::test
