// The rank has a message from each of 2,000 further endpoints, whose processes then end. It prints
// by how many KB its heap has grown over the last three quarters.
#include <fcntl.h>
#include <malloc.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>

using namespace orrery;
using namespace std::chrono_literals;

namespace {

constexpr int steps = 2000;
constexpr int clients_in_a_process = 20;

long bytes_of_heap() {
  return static_cast<long>(mallinfo2().uordblks + mallinfo2().hblkhd);
}

/// Tells its endpoints' addresses on its output, and reads the server's from its input.
[[noreturn]] void run_clients() {
  Address server;
  if (read(STDIN_FILENO, &server, sizeof(server)) != sizeof(server)) _exit(1);
  std::vector<Endpoint> endpoints;
  while (endpoints.size() < clients_in_a_process) {
    const Endpoint& endpoint = endpoints.emplace_back(Endpoint::open().value());
    const std::vector<Address> both{server, endpoint.address()};
    if (write(STDOUT_FILENO, &both[1], sizeof(Address)) != sizeof(Address)) _exit(1);
    const Group group = endpoint.group(Context{1}, both).value();
    group.send(Rank{0}, Tag{1}, {}).wait().value();
    group.receive(Rank{0}, Tag{2}, {}).wait().value();
  }
  if (std::getenv("CONTROL") != nullptr) endpoints.clear();
  if (read(STDIN_FILENO, &server, 1) != 0) _exit(1);
  _exit(0);
}

void serve_a_process(const Job& job) {
  int orders[2], addresses[2];
  if (pipe2(orders, O_CLOEXEC) != 0 || pipe2(addresses, O_CLOEXEC) != 0) std::abort();
  if (fork() == 0) {
    dup2(orders[0], STDIN_FILENO);
    dup2(addresses[1], STDOUT_FILENO);
    _exit(execl("/proc/self/exe", "ranks", "clients", nullptr));
  }
  close(orders[0]);
  close(addresses[1]);
  std::vector<Address> both(2, job.address());
  if (write(orders[1], both.data(), sizeof(Address)) != sizeof(Address)) std::abort();
  for (int client = 0; client < clients_in_a_process; ++client) {
    if (read(addresses[0], &both[1], sizeof(Address)) != sizeof(Address)) std::abort();
    const Group group = job.group(Context{1}, both).value();
    group.receive(Rank{1}, Tag{1}, {}).wait().value();
    group.send(Rank{1}, Tag{2}, {}).wait().value();
  }
  close(orders[1]);
  close(addresses[0]);
  int status = 0;
  if (wait(&status) < 0 || status != 0) std::abort();
  while (const auto event = job.next_event(20ms)) job.acknowledge(*event);
}

}  // namespace

int main(int count, char** /*words*/) {
  if (count > 1) run_clients();
  const Job job = Job::join().value();
  long heap = 0;
  for (int step = 0; step < steps; step += clients_in_a_process) {
    if (step == steps / 4) heap = bytes_of_heap();
    serve_a_process(job);
  }
  std::printf("%ld\n", (bytes_of_heap() - heap) / 1024);
}
