#include "launch/seat.hpp"

#include <poll.h>

#include <algorithm>
#include <thread>

#include "base/error_deadline.hpp"
#include "bootstrap/listen_address.hpp"
#include "os/handshake.hpp"

namespace orrery::launch {
namespace {

/// For one attempt at a connection, and for a live agent to hand over its table.
constexpr TimeLimit answer_patience = at_least(10s);
/// A witness that is cut off or paused must not hold a rejoin up for long.
constexpr Duration witness_patience = 200ms;
/// Lets the hub's own timer go first, as it knows who is missing.
constexpr Duration hub_slack = 5s;

tl::unexpected<Failure> failed(std::string reason) {
  return tl::unexpected(Failure{.reason = std::move(reason)});
}

/// Where routes go by the source, a contact may be in reach only from an address of `--listen`, or
/// only from another.
std::vector<os::Route> routes_of(const JobPlan& plan) {
  std::vector<os::Route> routes;
  routes.reserve(2 * plan.contacts.size());
  for (const wire::NetworkAddress& contact : plan.contacts) routes.push_back({.to = contact});
  if (!plan.listen || bootstrap::is_wildcard(plan.listen->first())) return routes;
  for (const wire::NetworkAddress& contact : plan.contacts) {
    const auto usual = os::source_towards(contact);
    for (const wire::NetworkAddress& card : plan.listen->all()) {
      if (os::is_ipv4(contact) == os::is_ipv4(card) && !os::is_loopback(contact) &&
          (!usual || usual->host != card.host))
        routes.push_back({card, contact});
    }
  }
  return routes;
}

std::string describe_silence(const JobPlan& plan) {
  std::vector<std::string> addresses(plan.contacts.size());
  std::ranges::transform(plan.contacts, addresses.begin(), os::to_string);
  return fmt::format("nobody answers at {}", fmt::join(addresses, " or "));
}

/// Keeps dialling while nobody answers, since machines start in any order. The name may come late
/// or lead to an earlier host at first, so the plan's contacts follow it. Gives up on somebody who
/// keeps answering wrongly, unless that is an earlier job whose meeting is over.
Outcome<Descriptor> reach(JobPlan& plan, const wire::Greeting& greeting, Instant deadline) {
  std::optional<std::string> reason;
  std::size_t attempts = 0;
  // Machines that wait for a meeting must not take whichever address has its turn when that opens.
  bool is_open = plan.rejoins();
  int wrong_answers = 0;
  Instant looked_up_at = Clock::now();
  for (; Clock::now() < deadline; std::this_thread::sleep_for(Uplink::redial_pause.get())) {
    if (Clock::now() - looked_up_at >= lookup_interval) {
      auto found = plan.look_up_contacts();
      if (found && !std::ranges::is_permutation(*found, plan.contacts)) plan.contacts = *found;
      looked_up_at = Clock::now();
    }
    const std::vector<os::Route> routes = routes_of(plan);
    if (routes.empty()) continue;
    const std::size_t turn = attempts++ % routes.size();
    const auto [from, contact] = routes[turn];
    auto socket = os::dial_from(from, contact);
    // A socket can connect to itself, when the kernel picks the very port that it dials.
    if (!socket || os::local_address(*socket) == contact) continue;
    const Instant limit = std::min(deadline, Clock::now() + answer_patience / std::ssize(routes));
    if (turn != 0 && !is_open) {
      is_open = os::await(*socket, POLLOUT, limit) && os::remote_address(*socket);
      if (is_open) attempts = 0;
      continue;
    }
    auto handshake = os::Handshake::as_dialler(plan.secret, greeting);
    const auto greeted = handshake.complete(*socket, limit);
    if (greeted) return socket;
    if (!handshake.answered_wrongly()) continue;
    reason = fmt::format("cannot greet {}: {}", os::to_string(contact), greeted.error());
    if (!handshake.newcomers_are_refused() && ++wrong_answers == os::tries_against_damage) break;
  }
  if (plan.contacts.empty()) return failure("found no address for '{}'", plan.contact_name());
  return tl::unexpected(reason.value_or(describe_silence(plan)));
}

/// The agent's sockets and agent id: at `--listen` if it names a host, and else at `reachable`.
Outcome<std::pair<bootstrap::AgentPost, wire::AgentId>> open_post(const JobPlan& plan,
                                                                  wire::MachineId machine,
                                                                  wire::NetworkAddress reachable) {
  reachable.port = 0;
  auto post = bootstrap::AgentPost::open_for_engines(plan.listen.value_or(reachable), plan.engines);
  if (!post) return tl::unexpected(post.error());
  wire::AgentId agent_id = post->new_agent_id(machine);
  if (bootstrap::is_wildcard(agent_id.address)) agent_id.address.host = reachable.host;
  return std::pair{std::move(*post), agent_id};
}

/// A post in the other family of the meeting's name, if this host has a route there.
std::optional<bootstrap::AgentPost> open_alternative(const JobPlan& plan, wire::MachineId machine,
                                                     const wire::NetworkAddress& reachable) {
  if (plan.listen || bootstrap::is_wildcard(reachable)) return std::nullopt;
  for (const wire::NetworkAddress& contact : plan.contacts) {
    if (os::is_ipv4(contact) == os::is_ipv4(reachable)) continue;
    auto opened = os::dial(contact)
                      .and_then(os::local_address)
                      .and_then([&](const wire::NetworkAddress& own) {
                        return open_post(plan, machine, own);
                      });
    if (opened) return std::move(opened->first);
  }
  return std::nullopt;
}

tl::expected<Seat, Failure> meet(const JobPlan& plan, wire::MachineId machine,
                                 Outcome<std::unique_ptr<Uplink>> hub,
                                 const wire::NetworkAddress& reachable) {
  if (!hub) return failed(hub.error());
  auto opened = open_post(plan, machine, reachable);
  if (!opened) return failed(opened.error());
  auto alternative = open_alternative(plan, machine, reachable);
  const Join join{opened->second,
                  static_cast<std::uint32_t>(plan.options.machines),
                  static_cast<std::uint32_t>(plan.options.ranks_per_machine),
                  plan.settings,
                  alternative ? alternative->new_agent_id(machine).address : wire::NetworkAddress{},
                  plan.runs_stewards(),
                  static_cast<std::uint8_t>(plan.engines),
                  os::cards_of(opened->first.network)};
  (*hub)->send(
      {.kind = Message::Kind::join, .body = {bytes_of(join).begin(), bytes_of(join).end()}});

  const Instant deadline = Clock::now() + plan.meeting_patience() + hub_slack;
  const auto answer = (*hub)->await(deadline);
  if (!answer) return failed("the meeting broke up: " + answer.error());
  if (answer->kind == Message::Kind::stop) {
    // Where the hub is this launcher's own, the reason has been given already.
    return tl::unexpected(plan.hosts_meeting() ? Failure{answer->status} : answer->as_failure());
  }
  auto table = wire::JobTable::decode(answer->body);
  if (!table) return failed(table.error());
  if (table->machines.size() != join.machines) return failed("the meeting gave a wrong table");
  if (!table->cards.empty() && table->cards.front().first() == table->machines.front().address)
    (*hub)->add_routes(join.cards, table->cards.front());
  const wire::NetworkAddress chosen = table->machines[machine.value].address;
  if (alternative && chosen == join.alternative)
    return Seat{std::move(*alternative), std::move(*table), std::move(*hub)};
  const auto is_chosen = [&](const wire::NetworkAddress& contact) {
    return contact.host == chosen.host;
  };
  if (!plan.listen && bootstrap::is_wildcard(reachable) &&
      std::ranges::any_of(plan.contacts, is_chosen)) {
    // The port was held at all addresses, and the agent needs only this one.
    opened->first = {};
    auto narrowed = bootstrap::AgentPost::open_for_engines(chosen, plan.engines);
    if (!narrowed) return failed(narrowed.error());
    opened->first = std::move(*narrowed);
  }
  return Seat{std::move(opened->first), std::move(*table), std::move(*hub)};
}

Outcome<wire::JobTable> fetch_table(const Descriptor& agent) {
  return os::receive_reply(agent, Clock::now() + answer_patience).and_then(wire::JobTable::decode);
}

void ask_witnesses(wire::JobTable& table, wire::MachineId machine, const JobPlan& plan) {
  for (const wire::AgentId& witness : table.witnesses_for(machine)) {
    const auto theirs =
        os::dial_and_greet(witness.address, plan.secret, {.purpose = wire::Purpose::table},
                           Clock::now() + witness_patience,
                           plan.listen.value_or(wire::Cards{}).first())
            .and_then(fetch_table);
    if (theirs) table.catch_up_with(*theirs);
  }
}

/// The job's table, and this machine's address as its informant was reached from.
Outcome<std::pair<wire::JobTable, wire::NetworkAddress>> ask_informant(JobPlan& plan) {
  const Instant deadline =
      Clock::now() + std::min<Duration>(plan.meeting_patience(), answer_patience);
  while (true) {
    const auto agent = reach(plan, {.purpose = wire::Purpose::table}, deadline);
    if (!agent) return tl::unexpected(agent.error());
    const auto reachable = os::local_address(*agent);
    if (!reachable) return tl::unexpected(reachable.error());
    const auto reply = os::receive_reply(*agent, Clock::now() + answer_patience);
    auto table = reply.and_then(wire::JobTable::decode);
    if (table) return std::pair{std::move(*table), *reachable};
    // The connection may only have been reset, or the reply damaged.
    std::this_thread::sleep_for(Uplink::redial_pause.get());
    if (reply || Clock::now() >= deadline)
      return failure("cannot fetch the job's table: {}", table.error());
  }
}

tl::expected<Seat, Failure> rejoin(JobPlan& plan, wire::MachineId machine) {
  auto answer = ask_informant(plan);
  if (!answer) return failed(answer.error());
  auto& [table, reachable] = *answer;
  if (machine.value >= table.machines.size()) {
    return failed(fmt::format("the job has no machine {}", machine.value));
  }
  const auto equal = require_equal(plan.settings, "on this machine", table.settings, "in the job");
  if (!equal) return tl::unexpected(Failure{exit_status::bad_usage, equal.error()});
  ask_witnesses(table, machine, plan);
  plan.engines = table.engines.per_machine();
  auto opened = open_post(plan, machine, reachable);
  if (!opened) return failed(opened.error());
  table.seat(opened->second);
  return Seat{std::move(opened->first), std::move(table)};
}

}  // namespace

tl::expected<Seat, Failure> take_seat(JobPlan& plan, wire::MachineId machine, Descriptor local_hub,
                                      const wire::NetworkAddress& meeting_address) {
  if (local_hub)
    return meet(plan, machine, Uplink::open(plan, std::move(local_hub), {}), meeting_address);
  if (plan.rejoins()) return rejoin(plan, machine);

  const wire::Greeting greeting = Uplink::first_greeting();
  auto socket = reach(plan, greeting, Clock::now() + plan.meeting_patience());
  const auto reachable = socket.and_then(os::local_address);
  if (!reachable) return failed(reachable.error());
  return meet(plan, machine, Uplink::open(plan, std::move(*socket), greeting), *reachable);
}

}  // namespace orrery::launch
