// ranks KIND STEPS: in each step, all ranks make one thing of that kind, use it, and free it.
// Rank 0 prints by how many KB its heap and its agent have grown over the last three quarters.
#include <malloc.h>

#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <orrery/orrery.hpp>
#include <string>
#include <vector>

using namespace orrery;

/// Its private memory, and its ledger.
static long bytes_of_agent(const Job& job) {
  const std::string folder = "/proc/" + std::to_string(job.statistics().value().agent_process);
  long bytes = 0;
  std::ifstream status(folder + "/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("RssAnon:")) bytes += 1024 * std::atol(line.c_str() + 8);
  }
  for (const auto& file : std::filesystem::directory_iterator(folder + "/fd")) {
    std::error_code closed;
    if (std::filesystem::read_symlink(file, closed).string().find("ledger") != std::string::npos)
      bytes += static_cast<long>(std::filesystem::file_size(file));
  }
  return bytes;
}

static long bytes_of_heap() {
  return static_cast<long>(mallinfo2().uordblks + mallinfo2().hblkhd);
}

template <typename Value>
static std::vector<Value> from_all(const Group& world, const Value& own) {
  std::vector<Value> all(world.size());
  world.allgather(std::span{&own, 1}, std::span{all}).value();
  return all;
}

static void use_endpoints(const Job& job) {
  const Endpoint endpoint = Endpoint::open().value();
  const auto addresses = from_all(job.world(), endpoint.address());
  endpoint.group(Context{1}, addresses).value().barrier().value();
}

/// Rank 0 keeps its endpoint, and answers a new one of each other rank.
static void serve_clients(const Job& job, bool in_a_collective) {
  const Group world = job.world();
  if (world.rank() == Rank{0}) {
    const auto addresses = from_all(world, job.address());
    const Group group = job.group(Context{1}, addresses).value();
    if (in_a_collective) group.barrier().value();
    for (Rank client{1}; client.value < static_cast<int>(world.size()); ++client.value) {
      group.receive(client, Tag{1}, {}).wait().value();
      group.send(client, Tag{2}, {}).wait().value();
    }
    return;
  }
  const Endpoint endpoint = Endpoint::open().value();
  const Group group = endpoint.group(Context{1}, from_all(world, endpoint.address())).value();
  if (in_a_collective) group.barrier().value();
  group.send(Rank{0}, Tag{1}, {}).wait().value();
  group.receive(Rank{0}, Tag{2}, {}).wait().value();
}

static void use_regions(const Job& job) {
  const Group world = job.world();
  std::uint64_t word = 0;
  const Region region =
      job.expose(std::as_writable_bytes(std::span{&word, 1}), Access::read).value();
  const auto keys = from_all(world, region.key());
  const Rank next{(world.rank().value + 1) % static_cast<int>(world.size())};
  std::uint64_t copy = 0;
  world.read({next, keys[next.value], 0}, std::span{&copy, 1}).wait().value();
  world.barrier().value();
}

int main(int /*count*/, char** words) {
  const std::string kind = words[1];
  const int steps = std::atoi(words[2]);
  const Job job = Job::join().value();
  const Group world = job.world();
  long heap = 0;
  long agent = 0;
  for (int step = 0; step < steps; ++step) {
    if (step == steps / 4) {
      agent = bytes_of_agent(job);
      heap = bytes_of_heap();
    }
    const Context context{static_cast<std::uint32_t>(1 + step)};
    if (kind == "endpoints") use_endpoints(job);
    if (kind == "clients" || kind == "lists") serve_clients(job, kind == "lists");
    if (kind == "regions") use_regions(job);
    if (kind == "contexts") world.with_context(context).value().barrier().value();
    if (kind == "duplicates") world.duplicate().value().barrier().value();
    if (kind == "splits") {
      const int colour = (world.rank().value + step / 2) % 2 * (step % 2);
      world.split(colour).value().barrier().value();
    }
  }
  if (world.rank() == Rank{0})
    std::printf("%ld %ld\n", (bytes_of_heap() - heap) / 1024, (bytes_of_agent(job) - agent) / 1024);
  world.barrier().value();
}
