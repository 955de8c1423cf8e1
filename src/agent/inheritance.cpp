#include <fcntl.h>
#include <poll.h>

#include "agent/agent.hpp"
#include "base/control_groups.hpp"

namespace orrery::agent {
namespace {

Descriptor inherit(wire::AgentDescriptor which) {
  const int number = static_cast<int>(which);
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

}  // namespace

Outcome<Inheritance> Inheritance::collect() {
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

  auto lending_board = Lenders::create_board();
  if (!lending_board) return tl::unexpected(lending_board.error());

  Inheritance inheritance{*settings, *plan};
  if (std::getenv("ORRERY_PINNED_BYTES") == nullptr)
    inheritance.settings.pinned_bytes = default_pin_budget(*table, plan->machine);
  inheritance.lending_board = std::move(*lending_board);
  inheritance.table = std::make_shared<const wire::JobTable>(std::move(*table));
  inheritance.rank_listener = inherit(AgentDescriptor::rank_listener);
  inheritance.sockets.streams = inherit(AgentDescriptor::stream_listener);
  inheritance.sockets.datagrams = inherit(AgentDescriptor::datagrams);
  if (plan->replaceable != 0) {
    auto ledger = LedgerFile::open(inherit(AgentDescriptor::ledger));
    if (!ledger) return tl::unexpected(ledger.error());
    inheritance.ledger = std::move(*ledger);
  }
  Descriptor starter = inherit(AgentDescriptor::owner);
  os::send_some(starter, bytes_of(wire::Pulse{Clock::now()}));
  // The wait for wire::start_signal, or for the socket's end.
  static_cast<void>(os::await(starter, POLLIN, Instant::max()));
  if (plan->owned != 0) inheritance.owner = std::move(starter);
  return inheritance;
}

}  // namespace orrery::agent
