// relay A B CUT TRIP: passes frames between two interfaces. Behind the message "TRIGGER" and its
// acknowledgement, TCP is cut for CUT ms. For 7 s after that, a round trip takes TRIP ms.
#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <poll.h>
#include <unistd.h>

#include <chrono>
#include <cstdlib>
#include <deque>
#include <optional>
#include <string>
#include <utility>

using Clock = std::chrono::steady_clock;
using namespace std::chrono_literals;

int open_port(const char* name) {
  const int port = socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK, 0), on = 1;
  setsockopt(port, SOL_PACKET, PACKET_VNET_HDR, &on, sizeof(on));
  setsockopt(port, SOL_PACKET, PACKET_IGNORE_OUTGOING, &on, sizeof(on));
  const sockaddr_ll address{AF_PACKET, htons(ETH_P_ALL), int(if_nametoindex(name))};
  if (bind(port, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) std::exit(1);
  return port;
}

/// The offsets count the 10 bytes of the virtio header. The launchers meet at port 7000.
bool is_agents_tcp(const std::string& frame) {
  return frame.size() >= 64 && frame[22] == 8 && frame[23] == 0 && frame[33] == IPPROTO_TCP &&
         frame.substr(44, 2) != "\x1b\x58" && frame.substr(46, 2) != "\x1b\x58";
}

int main(int, char** arguments) {
  struct Frame {
    Clock::time_point due;
    int port;
    std::string bytes;
  };
  constexpr std::size_t bare_segment_bytes = 76;
  pollfd ports[] = {{open_port(arguments[1]), POLLIN}, {open_port(arguments[2]), POLLIN}};
  const auto cut = std::atoi(arguments[3]) * 1ms;
  const auto delay = std::atoi(arguments[4]) * 500us;
  std::optional<Clock::time_point> healed_at;
  int receiver = -1;
  static char buffer[1 << 17];
  for (std::deque<Frame> frames;;) {
    poll(ports, 2, frames.empty() ? -1 : 1);
    for (const int from : {0, 1}) {
      for (ssize_t count; (count = read(ports[from].fd, buffer, sizeof(buffer))) > 0;) {
        const std::string bytes(buffer, count);
        const auto now = Clock::now();
        if (healed_at && now < *healed_at && is_agents_tcp(bytes)) {
          if (from != receiver || bytes.size() <= bare_segment_bytes) continue;
          receiver = -1;
        }
        if (!healed_at && bytes.find("TRIGGER") != bytes.npos) {
          healed_at = now + cut;
          receiver = 1 - from;
        }
        const bool is_queued = healed_at && now >= *healed_at && now < *healed_at + 7s;
        frames.push_back({is_queued ? now + delay : now, ports[1 - from].fd, bytes});
      }
    }
    for (; !frames.empty() && frames.front().due <= Clock::now(); frames.pop_front())
      (void)!write(frames.front().port, frames.front().bytes.data(), frames.front().bytes.size());
  }
}
