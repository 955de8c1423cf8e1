#include "cli/status/survey.hpp"

#include <atomic>
#include <map>
#include <set>
#include <thread>

#include "os/handshake.hpp"

namespace orrery::cli {
namespace {

/// Agents that are asked at once. Each silent one holds a thread for the whole patience.
constexpr std::size_t thread_limit = 64;

Outcome<std::vector<std::byte>> ask(const wire::NetworkAddress& agent, const Secret& secret,
                                    wire::Purpose purpose, Duration patience) {
  const Instant deadline = Clock::now() + patience;
  for (int tries = 1;; ++tries) {
    auto reply = os::dial_and_greet(agent, secret, {.purpose = purpose}, deadline)
                     .and_then([&](const Descriptor& socket) {
                       return os::receive_reply(socket, deadline);
                     });
    if (reply || tries == os::tries_against_damage || Clock::now() >= deadline) return reply;
  }
}

/// The agent there may be the card's successor, but not a stranger who has the same secret.
Response ask_for_snapshot(const wire::AgentId& agent_id, const Secret& secret, Duration patience) {
  auto snapshot = ask(agent_id.address, secret, wire::Purpose::snapshot, patience)
                      .and_then(wire::Snapshot::decode);
  if (!snapshot) return {agent_id, std::move(snapshot)};
  const wire::AgentId answered = snapshot->header.agent_id;
  if (answered.job != agent_id.job || answered.machine != agent_id.machine) {
    return {agent_id, failure("another machine's agent is at its address")};
  }
  return {answered, std::move(snapshot)};
}

std::vector<Response> ask_all(const std::vector<wire::AgentId>& agent_ids, const Secret& secret,
                              Duration patience) {
  std::vector<Response> responses(agent_ids.size());
  std::atomic<std::size_t> next = 0;
  std::vector<std::jthread> threads(std::min(thread_limit, agent_ids.size()));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (std::size_t index = next++; index < agent_ids.size(); index = next++) {
        responses[index] = ask_for_snapshot(agent_ids[index], secret, patience);
      }
    });
  }
  threads.clear();
  return responses;
}

}  // namespace

std::vector<Response> survey(const JobAccess& job, Duration patience) {
  const auto place_of = [&](const wire::AgentId& agent_id) {
    return std::tuple{agent_id.job != job.table.machines.front().job, agent_id.job,
                      agent_id.machine};
  };
  std::map<decltype(place_of({})), Response> places;
  std::set<Incarnation> asked;
  const std::vector<wire::AgentId> engines = job.table.by_engine().machines;
  for (const wire::AgentId& agent_id : engines) asked.insert(agent_id.incarnation);

  for (std::vector<wire::AgentId> agent_ids = engines; !agent_ids.empty();) {
    for (Response& response : ask_all(std::exchange(agent_ids, {}), job.secret, patience)) {
      asked.insert(response.agent_id.incarnation);
      if (response.snapshot) {
        for (const wire::SnapshotLink& link : response.snapshot->links) {
          if (asked.insert(link.agent_id.incarnation).second) agent_ids.push_back(link.agent_id);
        }
      }
      const auto [place, is_new] = places.try_emplace(place_of(response.agent_id));
      if (is_new || response.agent_id.succeeds(place->second.agent_id)) {
        place->second = std::move(response);
      }
    }
  }

  std::vector<Response> responses;
  responses.reserve(places.size());
  for (auto& [place, response] : places) responses.push_back(std::move(response));
  return responses;
}

Outcome<JobAccess> enter_through(const wire::NetworkAddress& agent, const Secret& secret,
                                 Duration patience) {
  return ask(agent, secret, wire::Purpose::table, patience)
      .and_then(wire::JobTable::decode)
      .map([&](wire::JobTable table) {
        return JobAccess{secret, std::move(table)};
      });
}

}  // namespace orrery::cli
