#include "cli/status/discovery.hpp"

#include <sys/stat.h>

#include <algorithm>
#include <map>

#include "base/proc_files.hpp"
#include "launch/rerun/roles.hpp"

namespace orrery::cli {
namespace {

/// Shorter ones would be mistaken for process ids.
constexpr std::size_t shortest_name = 8;

struct FoundAgent {
  wire::AgentPlan plan;
  wire::JobTable table;
};

std::string command_of(pid_t process) {
  std::string words = proc::text_of(proc::open("/proc/{}/cmdline", process));
  words = words.substr(0, words.find('\n'));
  std::ranges::replace(words, '\0', ' ');
  words.erase(words.find_last_not_of(' ') + 1);
  return words.erase(0, words.rfind('/', words.find(' ')) + 1);
}

/// Root could open anybody's, but what another user has written is not to be trusted.
std::vector<std::byte> read_plan_file(pid_t process) {
  const std::string path =
      fmt::format("/proc/{}/fd/{}", process, static_cast<int>(wire::AgentDescriptor::plan));
  std::error_code ignored;
  if (!std::filesystem::read_symlink(path, ignored).string().starts_with("/memfd:orrery-plan ")) {
    return {};
  }
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  struct stat status {};
  if (::fstat(file.get(), &status) != 0 || status.st_uid != ::geteuid()) return {};
  return read_memory_file(file).value_or(std::vector<std::byte>{});
}

/// Under `rerun`, it is the attempt that the user wants to see.
bool serves_stewards(pid_t agent) {
  return std::ranges::any_of(
      proc::entries_of(proc::open("/proc/{}/environ", agent)),
      [](const auto& entry) { return entry.starts_with(launch::rerun_variable::folder); });
}

std::optional<FoundAgent> read_plan(pid_t process) {
  const std::vector<std::byte> content = read_plan_file(process);
  ByteView bytes = content;
  const auto plan = take<wire::AgentPlan>(bytes);
  if (plan && plan->wire_version != wire::version) return std::nullopt;
  auto table = wire::JobTable::decode(bytes);
  if (!plan || !table || plan->machine.value >= table->machines.size()) return std::nullopt;
  return FoundAgent{*plan, std::move(*table)};
}

}  // namespace

std::string JobAccess::name() const {
  return fmt::format("{:016x}", table.machines.front().job);
}

bool LocalJob::answers_to(const std::string& choice) const {
  if (choice.size() >= shortest_name) return access.name().starts_with(choice);
  return std::ranges::any_of(agents, [&](pid_t process) {
    while (process > 0 && std::to_string(process) != choice)
      process = proc::status_of(process).parent;
    return process > 0;
  });
}

bool has_agent_of_another_version() {
  return std::ranges::any_of(proc::numbers_in("/proc"), [](pid_t process) {
    const std::vector<std::byte> content = read_plan_file(process);
    ByteView bytes = content;
    const auto plan = take<wire::AgentPlan>(bytes);
    return plan && plan->wire_version != wire::version;
  });
}

std::vector<LocalJob> find_local_jobs() {
  std::map<std::uint64_t, LocalJob> by_name;
  for (const pid_t process : proc::numbers_in("/proc")) {
    const auto agent = read_plan(process);
    if (!agent || serves_stewards(process)) continue;
    const wire::AgentId& agent_id = agent->table.machines[agent->plan.machine.value];
    LocalJob& job = by_name[agent_id.job];
    if (job.agents.empty()) {
      job.access = {agent->plan.secret, agent->table};
      if (agent->plan.owned != 0) job.command = command_of(proc::status_of(process).parent);
    }
    // An agent that has rejoined is at an address that the others' plans don't have.
    if (agent_id.machine.value < job.access.table.machines.size()) {
      job.access.table.machines[agent_id.machine.value] = agent_id;
    }
    job.agents.push_back(process);
  }
  std::vector<LocalJob> jobs;
  jobs.reserve(by_name.size());
  for (auto& [name, job] : by_name) jobs.push_back(std::move(job));
  return jobs;
}

}  // namespace orrery::cli
