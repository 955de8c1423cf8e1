// Measures the host for promise 5, without Orrery.
//
//     faults-host-probe link NAMESPACE NAMESPACE ADDRESS
//         Prints raw TCP's bytes a second from the first network namespace to ADDRESS in the
//         second, a raw copy's bytes a second, and TCP's round trip in seconds.
//     faults-host-probe stalls
//         Prints "CORE START END" whenever the host runs nothing on a core, until stdin is closed.
#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string_view>
#include <thread>
#include <vector>

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::system_clock;

/// Larger than the caches, as the client's buffers are in sum.
constexpr std::size_t block_bytes = 256 << 20;
constexpr auto sleeper_period = 2ms;
/// A timer that fires less late than this shows no stall.
constexpr auto shortest_stall = 1ms;

void require(bool condition, const char* what) {
  if (condition) return;
  std::perror(what);
  std::_Exit(1);
}

double in_seconds(Clock::duration duration) {
  return std::chrono::duration<double>(duration).count();
}

template <typename Action>
double median_seconds(int runs, Action action) {
  std::vector<double> times;
  for (int run = 0; run < runs; ++run) {
    const auto start = Clock::now();
    action();
    times.push_back(in_seconds(Clock::now() - start));
  }
  std::ranges::sort(times);
  return times[times.size() / 2];
}

int socket_in(const char* name_space) {
  require(::setns(::open(name_space, O_RDONLY), CLONE_NEWNET) == 0, name_space);
  const int socket = ::socket(AF_INET, SOCK_STREAM, 0);
  const int on = 1;
  ::setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  return socket;
}

void send_all(int socket, const char* bytes, std::size_t length) {
  require(::send(socket, bytes, length, 0) == static_cast<ssize_t>(length), "send");
}

void receive_all(int socket, char* bytes, std::size_t length) {
  require(::recv(socket, bytes, length, MSG_WAITALL) == static_cast<ssize_t>(length), "recv");
}

void measure_link(const char* near_space, const char* far_space, const char* far_host) {
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(7000)};
  ::inet_pton(AF_INET, far_host, &address.sin_addr);
  const auto* name = reinterpret_cast<const sockaddr*>(&address);
  const int listener = socket_in(far_space);
  require(::bind(listener, name, sizeof address) == 0 && ::listen(listener, 1) == 0, "listen");
  const int near = socket_in(near_space);
  require(::connect(near, name, sizeof address) == 0, "connect");
  const int far = ::accept(listener, nullptr, nullptr);

  std::vector<char> source(block_bytes, 1);
  std::vector<char> target(block_bytes, 2);
  const auto exchange = [&](int runs, std::size_t length) {
    const std::jthread answerer([&] {
      for (int run = 0; run < runs; ++run) {
        receive_all(far, target.data(), length);
        send_all(far, target.data(), 1);
      }
    });
    return median_seconds(runs, [&] {
      send_all(near, source.data(), length);
      receive_all(near, source.data(), 1);
    });
  };
  const double round_trip = exchange(1001, 1);
  const double transfer = exchange(5, block_bytes);
  const double copy =
      median_seconds(5, [&] { std::memcpy(target.data(), source.data(), block_bytes); });
  std::printf("%.0f %.0f %.6f\n", block_bytes / transfer, block_bytes / copy, round_trip);
}

/// No ordinary thread can keep a real-time one from its core, so only the host makes it late.
void sleep_on(const std::stop_token& stop, int core) {
  cpu_set_t only{};
  CPU_SET(core, &only);
  const sched_param priority{.sched_priority = 50};
  require(::sched_setaffinity(0, sizeof only, &only) == 0 &&
              ::sched_setscheduler(0, SCHED_FIFO, &priority) == 0,
          "no real-time sleeper, so no stall of the host is subtracted");
  while (!stop.stop_requested()) {
    const auto due = Clock::now() + sleeper_period;
    std::this_thread::sleep_for(sleeper_period);
    const auto woken = Clock::now();
    if (woken < due + shortest_stall) continue;
    std::printf("%d %.4f %.4f\n", core, in_seconds(due.time_since_epoch()),
                in_seconds(woken.time_since_epoch()));
  }
}

void report_stalls() {
  std::setvbuf(stdout, nullptr, _IOLBF, BUFSIZ);
  cpu_set_t allowed{};
  ::sched_getaffinity(0, sizeof allowed, &allowed);
  std::vector<std::jthread> sleepers;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) sleepers.emplace_back(sleep_on, core);
  }
  while (std::getchar() != EOF) {
  }
}

}  // namespace

int main(int count, char** arguments) {
  const std::string_view command = count > 1 ? arguments[1] : "";
  if (command == "link" && count == 5) {
    measure_link(arguments[2], arguments[3], arguments[4]);
  } else if (command == "stalls") {
    report_stalls();
  } else {
    return 2;
  }
}
