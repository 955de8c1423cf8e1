#include "cli/doctor/checks.hpp"

#include "cli/tools.hpp"

namespace orrery::cli {
namespace {

using test::Command;
using testing::ContainsRegex;
using testing::HasSubstr;
using Health = Diagnosis::Health;

launch::Topology cores(int count, int threads_per_core = 1) {
  launch::Topology topology{.cores = std::vector<launch::PhysicalCore>(count)};
  for (int thread = 0; thread < count * threads_per_core; ++thread)
    topology.cores[thread % count].threads.push_back(thread);
  return topology;
}

const HostFacts healthy{.open_files = 20'000,
                        .tasks = 32'768,
                        .shm_free_bytes = 64 * gibibyte,
                        .interfaces = {"eth0"},
                        .topology = cores(32)};

/// The one remedy that the host needs, which must be of that gravity.
std::string remedy(Health health, const std::function<void(HostFacts&)>& spoil,
                   const JobShape& job = {.machines = 3, .ranks_per_machine = 8}) {
  HostFacts host = healthy;
  spoil(host);
  std::vector<Diagnosis> diagnoses = examine(host, job);
  std::erase_if(diagnoses, [](const Diagnosis& one) { return one.health == Health::good; });
  EXPECT_EQ(diagnoses.size(), 1);
  EXPECT_EQ(diagnoses.at(0).health, health);
  return diagnoses.at(0).remedy;
}

TEST(Doctor, EachFaultHasItsRemedy) {
  const auto deny = [](HostFacts& host) { host.cross_process_calls = failure("denied"); };
  EXPECT_THAT(remedy(Health::warning, deny), HasSubstr("SYS_PTRACE"));
  EXPECT_THAT(remedy(Health::warning, [&](HostFacts& host) { deny(host), host.ptrace_scope = 2; }),
              HasSubstr("ptrace_scope=1"));
  EXPECT_THAT(remedy(Health::broken,
                     [&](HostFacts& host) { deny(host), host.memory_file = failure("no"); }),
              HasSubstr("/proc"));
  EXPECT_THAT(remedy(Health::warning, [](HostFacts& host) { host.open_files = 100; }),
              HasSubstr("nofile"));
  EXPECT_THAT(remedy(Health::broken, [](HostFacts& host) { host.tasks = 30; }),
              HasSubstr("pid_max"));
  EXPECT_THAT(remedy(Health::warning, [](HostFacts& host) { host.shm_free_bytes = 64 * mebibyte; }),
              HasSubstr("123 MB"));
  EXPECT_THAT(remedy(Health::warning, [](HostFacts& host) { host.topology = cores(24); }),
              HasSubstr("at most 7 ranks"));
  EXPECT_THAT(remedy(Health::warning, [](HostFacts& host) { host.topology = cores(24, 2); }),
              HasSubstr("at most 7 ranks"));
  EXPECT_THAT(remedy(Health::warning, [](HostFacts& host) { host.topology.quota = 2; }),
              HasSubstr("27 cores"));
}

TEST(Doctor, CountsWhatCouriersTake) {
  EXPECT_THAT(remedy(Health::warning, [](HostFacts& host) { host.pipe_pages = 16'384; }),
              HasSubstr("fs.pipe-user-pages-soft=114688"));
  EXPECT_THAT(remedy(Health::warning, [](HostFacts& host) { host.pipe_bytes = 65'536; }),
              HasSubstr("fs.pipe-max-size=1048576"));
  // Their threads alone are 192, and their descriptors 320 for each agent.
  EXPECT_THAT(remedy(Health::broken, [](HostFacts& host) { host.tasks = 192; }),
              HasSubstr("pid_max"));
  EXPECT_THAT(remedy(Health::warning, [](HostFacts& host) { host.open_files = 320; }),
              HasSubstr("nofile"));
}

TEST(Doctor, CountsAPollingThreadForEachCoreOfAFullMachine) {
  HostFacts host = healthy;
  host.topology = cores(128);
  host.tasks = 128 * 13;  // Eleven for each rank, and two for each core.
  const std::vector<Diagnosis> diagnoses = examine(host, {.machines = 1, .ranks_per_machine = 128});
  EXPECT_EQ(std::ranges::count(diagnoses, Health::broken, &Diagnosis::health), 1);
}

TEST(Doctor, InterfacesMatterOnlyBetweenRealMachines) {
  const JobShape real{.machines = 3, .on_one_host = false};
  EXPECT_THAT(remedy(
                  Health::broken, [](HostFacts& host) { host.interfaces = {}; }, real),
              HasSubstr("IPv4"));
  EXPECT_THAT(remedy(
                  Health::warning,
                  [](HostFacts& host) {
                    host.interfaces = {"eth0", "ib0"};
                  },
                  real),
              HasSubstr("--listen"));
}

TEST(Doctor, PassesThisHost) {
  EXPECT_THAT(test::said_by({"doctor"}), ContainsRegex("ok +shared memory"));
}

TEST(Doctor, NoticesRealRestrictions) {
  Command filtered({DENY_CALLS, "process_vm_readv,process_vm_writev", ORRERY_COMMAND, "doctor"});
  EXPECT_EQ(filtered.wait(), 0);
  EXPECT_THAT(filtered.output(), ContainsRegex("warning +cross-process access +cannot use"));
  EXPECT_THAT(test::said_by({"doctor"}, 1, {{"ORRERY_LISTEN", "127.0.0.1:none"}}),
              ContainsRegex("BROKEN +interfaces"));

  Command confined(test::shell("ulimit -f 100; ulimit -n 50; exec " ORRERY_COMMAND " doctor"));
  EXPECT_EQ(confined.wait(), 1);
  EXPECT_THAT(confined.output(), AllOf(ContainsRegex("BROKEN +shared memory"),
                                       ContainsRegex("warning +open files +the hard limit is 50")));

  if (SANITIZED) return;  // They can't live in a small address space.
  Command cramped(test::shell("ulimit -v 20000; ulimit -n 50; exec " ORRERY_COMMAND " doctor"));
  EXPECT_EQ(cramped.wait(), 1);
  EXPECT_THAT(cramped.output(), AllOf(ContainsRegex("BROKEN +trial job"), HasSubstr("ulimit -v"),
                                      ContainsRegex("warning +open files +the hard limit is 50")));

  Command roomy(test::shell("ulimit -v 1000000; ulimit -n 50; exec " ORRERY_COMMAND " doctor"));
  EXPECT_EQ(roomy.wait(), 0);
  EXPECT_THAT(roomy.output(), AllOf(ContainsRegex("ok +trial job"),
                                    ContainsRegex("warning +open files +the hard limit is 50")));
}

}  // namespace
}  // namespace orrery::cli
