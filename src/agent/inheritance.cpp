#include <fcntl.h>
#include <poll.h>

#include "agent/agent.hpp"
#include "base/control_groups.hpp"

namespace orrery::agent {
namespace {

Descriptor inherit(wire::AgentDescriptor which, std::size_t engine = 0) {
  const int number =
      static_cast<int>(which) + static_cast<int>(engine) * wire::descriptors_per_engine;
  const int flags = ::fcntl(number, F_GETFL);
  if (flags < 0) return {};
  ::fcntl(number, F_SETFL, flags | O_NONBLOCK);
  return Descriptor(number);
}

/// The usual budget is for eight ranks. More ranks get as much each, up to half of the memory.
std::uint64_t default_pin_budget(const wire::JobTable& table, wire::MachineId machine) {
  constexpr std::uint64_t usual_ranks = 8;
  const std::uint64_t usual = Settings{}.pinned_bytes;
  const std::uint64_t ranks = std::ranges::count(table.ranks, machine, &wire::PeerId::machine);
  if (ranks <= usual_ranks) return usual;
  return std::max(usual, std::min(usual / usual_ranks * ranks, usable_memory() / 2));
}

/// Its ranks' part of the agent's cores, or an equal part of the spare ones.
ipc::CoreSet cores_of_engine(const wire::JobTable& table, wire::CoreLayout layout,
                             std::size_t index) {
  if (layout == wire::CoreLayout::unknown) return {};
  const auto all = numbers_in<std::size_t>(wire::agent_cores_variable);
  const bool is_full = layout == wire::CoreLayout::full;
  const std::size_t whole =
      is_full ? table.ranks.size() / table.machines.size() : table.engines.per_machine();
  const std::size_t part = is_full ? table.engines.ranks_each : 1;
  const auto start_of = [&](std::size_t engine) {
    return all.size() * std::min(engine * part, whole) / whole;
  };
  ipc::CoreSet cores;
  for (std::size_t place = start_of(index); place < start_of(index + 1); ++place)
    cores.set(all[place]);
  return cores;
}

}  // namespace

Outcome<std::vector<Inheritance>> Inheritance::collect() {
  using wire::AgentDescriptor;
  const auto settings = Settings::from_environment();
  if (!settings) return tl::unexpected(settings.error());
  TimeLimit::set_error_deadline(settings->error_deadline);
  Descriptor plan_file = inherit(AgentDescriptor::plan);
  const auto content = read_memory_file(plan_file);
  plan_file.release();
  ByteView bytes = content ? ByteView{*content} : ByteView{};
  const auto plan = take<wire::AgentPlan>(bytes);
  if (!plan) return failure("this program is started by `orrery run` or the library, not by hand");
  if (plan->wire_version != wire::version) {
    return failure(
        "this job is of another version of Orrery than this agent, whose wire version is {}; was "
        "it installed while the job ran?",
        wire::version);
  }
  auto table = wire::JobTable::decode(bytes);
  if (!table) return tl::unexpected(table.error());
  if (plan->machine.value >= table->machines.size())
    return failure("this machine is not in the job");
  const auto equal = require_equal(SharedSettings::of(*settings), "for this agent", table->settings,
                                   "for its job");
  if (!equal) return tl::unexpected(equal.error());

  Settings of_engine = *settings;
  if (std::getenv("ORRERY_PINNED_BYTES") == nullptr)
    of_engine.pinned_bytes = default_pin_budget(*table, plan->machine);
  const wire::EngineMap engines = table->engines;
  const auto by_engine = std::make_shared<const wire::JobTable>(table->by_engine());
  Descriptor starter = inherit(AgentDescriptor::owner);

  std::vector<Inheritance> all;
  for (std::size_t index = 0; index < engines.per_machine(); ++index) {
    auto lending_board = Lenders::create_board();
    if (!lending_board) return tl::unexpected(lending_board.error());
    Inheritance& one = all.emplace_back(Inheritance{of_engine, *plan});
    one.plan.machine = engines.engine(plan->machine, index);
    if (engines.further > 0) one.cores = cores_of_engine(*table, plan->cores, index);
    one.lending_board = std::move(*lending_board);
    one.table = by_engine;
    one.rank_listener = inherit(AgentDescriptor::rank_listener, index);
    one.sockets.streams = inherit(AgentDescriptor::stream_listener, index);
    one.sockets.datagrams = inherit(AgentDescriptor::datagrams, index);
    for (std::size_t card = 0; card < plan->further_cards; ++card) {
      const std::size_t place = engines.per_machine() + index * plan->further_cards + card;
      one.sockets.further.push_back({inherit(AgentDescriptor::stream_listener, place),
                                     inherit(AgentDescriptor::datagrams, place)});
    }
    if (plan->replaceable != 0) {
      auto ledger = LedgerFile::open(inherit(AgentDescriptor::ledger, index));
      if (!ledger) return tl::unexpected(ledger.error());
      one.ledger = std::move(*ledger);
    }
    if (index > 0) one.owner = Descriptor(::dup(starter.get()));
    if (index > 0 && !one.owner) return system_failure("share the owner's socket");
  }
  os::send_some(starter, bytes_of(wire::Pulse{Clock::now()}));
  // The wait for wire::start_signal, or for the socket's end.
  static_cast<void>(os::await(starter, POLLIN, Instant::max()));
  if (plan->owned != 0) all.front().owner = std::move(starter);
  return all;
}

}  // namespace orrery::agent
