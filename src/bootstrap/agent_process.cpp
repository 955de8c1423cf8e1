#include "bootstrap/agent_process.hpp"

#include <sys/mman.h>
#include <sys/socket.h>

#include <array>

#include "bootstrap/installation.hpp"
#include "ipc/local_socket.hpp"

namespace orrery::bootstrap {
namespace {

Outcome<Descriptor> write_plan(const AgentStart& start, bool owned) {
  wire::AgentPlan plan{start.secret, start.machine, static_cast<std::uint8_t>(owned), start.layout,
                       static_cast<std::uint8_t>(!start.ledgers.empty())};
  plan.further_cards = start.post.network.further.size();
  std::vector<std::byte> content = start.table.encode();
  content.insert(content.begin(), bytes_of(plan).begin(), bytes_of(plan).end());
  return create_memory_file("orrery-plan", content);
}

Outcome<OwnedAgent> spawn_agent(const AgentStart& start, Kinship kinship) {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return system_failure("create the agent's owner socket");
  }
  Descriptor ours(ends[0]);
  const Descriptor theirs(ends[1]);
  const auto program = find_agent_program();
  if (!program) return tl::unexpected(program.error());
  const auto plan = write_plan(start, kinship == Kinship::child);
  if (!plan) return tl::unexpected(plan.error());

  ProcessPlan process{.program = *program,
                      .arguments = {program->string()},
                      .environment = Environment::of_this_process(),
                      .descriptors = {null_device, null_device, start.errors},
                      .cores = start.cores,
                      .kinship = kinship};
  process.environment.remove(Secret::variable);
  process.environment.set(variable::machine, std::to_string(start.machine.value));
  process.environment.set(wire::rank_processes_variable,
                          fmt::to_string(fmt::join(start.rank_processes, " ")));
  process.environment.set(wire::agent_cores_variable, fmt::to_string(fmt::join(start.cores, " ")));
  std::size_t engine = 0;
  const auto hand_over = [&](wire::AgentDescriptor place, const Descriptor& descriptor) {
    process.descriptors.resize(
        static_cast<std::size_t>(place) + engine * wire::descriptors_per_engine, null_device);
    process.descriptors.push_back(descriptor.get());
  };
  hand_over(wire::AgentDescriptor::plan, *plan);
  for (; engine < start.table.engines.per_machine(); ++engine) {
    const AgentPost& post = start.post.of_engine(engine);
    hand_over(wire::AgentDescriptor::rank_listener, post.ranks);
    hand_over(wire::AgentDescriptor::stream_listener, post.network.streams);
    hand_over(wire::AgentDescriptor::datagrams, post.network.datagrams);
    if (engine == 0) hand_over(wire::AgentDescriptor::owner, theirs);
    if (!start.ledgers.empty()) hand_over(wire::AgentDescriptor::ledger, start.ledgers[engine]);
  }
  for (std::size_t index = 0; index < start.table.engines.per_machine(); ++index) {
    for (const os::AgentSockets& card : start.post.of_engine(index).network.further) {
      hand_over(wire::AgentDescriptor::stream_listener, card.streams);
      hand_over(wire::AgentDescriptor::datagrams, card.datagrams);
      ++engine;
    }
  }
  return spawn(process).map([&](pid_t started) { return OwnedAgent{started, std::move(ours)}; });
}

/// A process may have several further endpoints, and the first that is found dead counts.
void note(const wire::Departure& departure, AgentNews& news) {
  constexpr Duration longest_between_endpoints = 1s;
  news.ran_at = std::max(news.ran_at, departure.at);
  if (departure.slot != wire::no_slot) {
    news.departures.try_emplace(departure.slot.value, departure.at);
    return;
  }
  Instant& death = news.deaths.try_emplace(departure.launched_as, departure.at).first->second;
  if (departure.at - death > longest_between_endpoints) death = departure.at;
}

}  // namespace

Outcome<AgentPost> AgentPost::open(const wire::Cards& cards) {
  std::string name = "orrery-" + random_phrase();
  auto listener = ipc::listen_locally(name);
  if (!listener) return tl::unexpected(listener.error());
  ipc::PublicSocket ranks(std::move(*listener));
  auto network = os::open_agent_sockets(cards);
  if (!network) return tl::unexpected(network.error());
  return AgentPost{std::move(name), std::move(ranks), std::move(*network)};
}

/// The ports after a free one may be taken.
Outcome<AgentPost> AgentPost::open_for_engines(const wire::Cards& cards, std::size_t engines) {
  for (int tries_left = cards.first().port == 0 ? 1000 : 1;;) {
    auto post = open(cards);
    if (!post) return post;
    std::uint16_t port = post->network.address.port;
    std::string reason = "the agent's engines need more ports than follow its own";
    while (post->further.size() + 1 < engines && ++port != 0) {
      auto opened = open(cards.at_port(port));
      if (!opened) {
        reason = opened.error();
        break;
      }
      post->further.push_back(std::move(*opened));
    }
    if (post->further.size() + 1 == engines) return post;
    if (--tries_left == 0) return tl::unexpected(reason);
  }
}

wire::AgentId AgentPost::new_agent_id(wire::MachineId machine) const {
  return {
      .incarnation = random_value<Incarnation>(), .address = network.address, .machine = machine};
}

bool OwnedAgent::hear(AgentNews& news) const {
  while (true) {
    std::array<std::byte, sizeof(wire::Pulse)> buffer{};
    const ssize_t length = ::recv(owner.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
    // A reset comes first, if it left packets unread.
    if (length == 0 || (length < 0 && errno != ECONNRESET)) return length < 0 && errno == EAGAIN;
    news.heard_at = Clock::now();
    ByteView packet = buffer;
    if (length == sizeof(wire::JobBeginning)) {
      news.job_began_at = std::min(news.job_began_at, take<wire::JobBeginning>(packet)->at);
    } else if (length == sizeof(wire::Departure)) {
      note(take<wire::Departure>(packet).value(), news);
    } else if (length == sizeof(wire::JobEnding)) {
      news.ending = take<wire::JobEnding>(packet);
    } else if (length == sizeof(wire::Rejoin)) {
      news.rejoined.push_back(take<wire::Rejoin>(packet)->machine);
    } else if (length == sizeof(wire::StopOrder)) {
      news.stop = take<wire::StopOrder>(packet).value();
    } else if (length == sizeof(wire::TeamNews)) {
      news.team = take<wire::TeamNews>(packet).value();
    } else if (length == sizeof(wire::Pulse)) {
      news.ran_at = std::max(news.ran_at, take<wire::Pulse>(packet)->at);
    }
  }
}

Outcome<Descriptor> create_ledger() {
  Descriptor file(::memfd_create("orrery-ledger", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file) return system_failure("create the agent's ledger");
  return file;
}

Outcome<OwnedAgent> start_owned_agent(const AgentStart& start) {
  return spawn_agent(start, Kinship::child);
}

Outcome<Descriptor> start_detached_agent(const AgentStart& start) {
  return spawn_agent(start, Kinship::detached).map([](OwnedAgent agent) {
    return std::move(agent.owner);
  });
}

std::string random_phrase() {
  return fmt::format("{:016x}{:016x}", random_value<std::uint64_t>(),
                     random_value<std::uint64_t>());
}

}  // namespace orrery::bootstrap
