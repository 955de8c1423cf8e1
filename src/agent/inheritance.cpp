#include <fcntl.h>
#include <poll.h>

#include "agent/agent.hpp"

namespace orrery::agent {
namespace {

Descriptor inherit(wire::AgentDescriptor which) {
  const int number = static_cast<int>(which);
  const int flags = ::fcntl(number, F_GETFL);
  if (flags < 0) return {};
  ::fcntl(number, F_SETFL, flags | O_NONBLOCK);
  return Descriptor(number);
}

}  // namespace

Outcome<Inheritance> Inheritance::collect() {
  using wire::AgentDescriptor;
  const auto settings = Settings::from_environment();
  if (!settings) return tl::unexpected(settings.error());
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
  if (plan->owned != 0) {
    inheritance.owner = inherit(AgentDescriptor::owner);
    // The wait for wire::start_signal, or for the owner's end.
    static_cast<void>(os::await(inheritance.owner, POLLIN, Instant::max()));
  }
  return inheritance;
}

}  // namespace orrery::agent
