// A faulty network card, which passes packets between the tap devices `outer` and `inner`. Now and
// then it sends a TCP packet from `inner` with a stale payload: that of the one before it, if that
// was as long and of another connection. TCP's checksum is left to the card, and so misses that.
// Argument: 1 for that fault, or 0 to send the stale payload with one bit changed.
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <span>
#include <vector>

int open_tap(const char* name) {
  const int tap = open("/dev/net/tun", O_RDWR);
  ifreq request{};
  std::strcpy(request.ifr_name, name);
  request.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR;
  if (ioctl(tap, TUNSETIFF, &request) != 0 || ioctl(tap, TUNSETOFFLOAD, TUN_F_CSUM) != 0)
    std::exit(2);
  return tap;
}

void damage(std::span<unsigned char> packet, bool is_exact) {
  static std::vector<unsigned char> last_ports;
  static std::vector<unsigned char> last_payload;
  static int chances = 0;
  constexpr std::size_t ip = 10 + 14;  // Behind the headers of the tap and of Ethernet.
  constexpr std::size_t tcp = ip + 20;
  if (packet.size() < 1000 || packet[ip] != 0x45 || packet[ip + 9] != 6) return;
  const auto ports = packet.subspan(tcp, 4);
  const auto payload = packet.subspan(tcp + packet[tcp + 12] / 16 * 4);
  if (payload.size() == last_payload.size() && !std::ranges::equal(ports, last_ports) &&
      ++chances % 101 == 0) {
    std::ranges::copy(last_payload, payload.begin());
    if (!is_exact) payload.back() ^= 1;
    std::puts("damaged");
    std::fflush(stdout);
  }
  last_ports.assign(ports.begin(), ports.end());
  last_payload.assign(payload.begin(), payload.end());
}

int main(int, char** arguments) {
  pollfd taps[]{{open_tap("inner"), POLLIN, 0}, {open_tap("outer"), POLLIN, 0}};
  static unsigned char packet[1 << 16];
  while (poll(taps, 2, 30000) > 0) {
    for (const int side : {0, 1}) {
      if (taps[side].revents == 0) continue;
      const ssize_t length = read(taps[side].fd, packet, sizeof(packet));
      if (length <= 0) return 1;
      if (side == 0) damage(std::span{packet}.first(length), std::atoi(arguments[1]) != 0);
      if (write(taps[1 - side].fd, packet, length) < 0) std::perror("write");
    }
  }
}
