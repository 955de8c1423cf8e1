// Measures the host for promise 5, without Orrery.
//
//     faults-probe link NAMESPACE NAMESPACE ADDRESS
//         Prints raw TCP's bytes a second from the first network namespace to ADDRESS in the
//         second, a raw copy's bytes a second, and TCP's round trip in seconds.
//     faults-probe stalls
//         Prints when the host runs nothing on a core, and whom that holds up, as stalls.hpp says.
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

#include "faults/probe/stalls.hpp"

namespace {

using Clock = std::chrono::system_clock;

/// Larger than the caches, as the client's buffers are in sum.
constexpr std::size_t block_bytes = 256 << 20;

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

}  // namespace

int main(int count, char** arguments) {
  const std::string_view command = count > 1 ? arguments[1] : "";
  if (command == "link" && count == 5) {
    measure_link(arguments[2], arguments[3], arguments[4]);
  } else if (command == "stalls") {
    orrery::faults::report_stalls();
  } else {
    return 2;
  }
}
