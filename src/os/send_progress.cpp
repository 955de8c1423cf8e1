#include "os/send_progress.hpp"

// The C library's own tcp_info lacks the newer fields, and its header clashes with this one.
#include <linux/tcp.h>
#include <netinet/in.h>

#include <algorithm>
#include <cstddef>
#include <optional>
#include <utility>

#include "os/socket.hpp"

namespace orrery::os {
namespace {

/// Heartbeats can be this long, so a path that drops less is simply broken.
constexpr std::size_t small_packet_bytes = 1200;
/// TCP_SYN_SENT and TCP_CLOSE, which only the C library's header names.
constexpr int dialling_state = 2;
constexpr int closed_state = 7;
/// A path counts as sound again after so many samples without a loss.
constexpr int samples_to_recover = 20;

std::optional<tcp_info> info_of(const Descriptor& socket) {
  tcp_info info{};
  socklen_t length = sizeof(info);
  if (::getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &length) != 0) return std::nullopt;
  // Linux 5.3 doesn't tell the receiver's window. A window of one byte gives the right answers
  // there: it is not closed, and yet explains why nothing is in flight while the receiver answers
  // probes.
  if (length < offsetof(tcp_info, tcpi_snd_wnd) + sizeof(info.tcpi_snd_wnd)) info.tcpi_snd_wnd = 1;
  return info;
}

}  // namespace

Flow Flow::of(const Descriptor& socket) {
  const auto found = info_of(socket);
  if (!found) return {};
  const tcp_info& info = *found;
  return {.delivered = info.tcpi_bytes_acked + info.tcpi_delivered,
          .received = info.tcpi_bytes_received + info.tcpi_rcv_ooopack,
          .has_undelivered = info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0,
          .waits_for_room = info.tcpi_snd_wnd < info.tcpi_snd_mss && info.tcpi_probes < 2 &&
                            (info.tcpi_unacked == 0 || info.tcpi_snd_wnd == 0),
          .is_unheard = info.tcpi_state == dialling_state || info.tcpi_retransmits > 0,
          .is_cramped = info.tcpi_notsent_bytes > 0 && 2 * info.tcpi_unacked > info.tcpi_snd_cwnd &&
                        info.tcpi_snd_cwnd >= info.tcpi_snd_ssthresh &&
                        info.tcpi_rtt < 2 * std::uint64_t{info.tcpi_min_rtt},
          .repeated_packets = info.tcpi_total_retrans,
          .acknowledged_ago = info.tcpi_last_ack_recv * 1ms,
          .queue_us = info.tcpi_rtt - std::min(info.tcpi_rtt, info.tcpi_min_rtt),
          .round_trip = info.tcpi_rtt * 1us,
          .bytes_per_second = info.tcpi_delivery_rate};
}

Duration StuckTimer::sample(const Flow& flow, Duration elapsed) {
  const bool moved = std::exchange(delivered_, flow.delivered) != flow.delivered;
  stuck_for_ = moved || !flow.has_undelivered || flow.waits_for_room ? 0ns : stuck_for_ + elapsed;
  return std::max(stuck_for_ - std::min<Duration>(4 * flow.round_trip, 2s), Duration{});
}

void LossWatch::sample(const Descriptor& socket, const Flow& flow) {
  static const bool old = getenv("X_OLD");
  if (old) return;
  const bool has_lost =
      std::exchange(repeated_packets_, flow.repeated_packets) != flow.repeated_packets;
  if (has_lost && (flow.is_cramped || is_lossy())) {
    if (!is_lossy()) choose_congestion_control(socket, Path::lossy);
    samples_left_ = samples_to_recover;
  } else if (is_lossy() && --samples_left_ == 0) {
    choose_congestion_control(socket, Path::sound);
  }
}

void SendProgress::add(const Descriptor& socket) {
  const auto found = info_of(socket);
  if (!found) return;
  const tcp_info& info = *found;
  any_has_delivered_ |= info.tcpi_bytes_acked > small_packet_bytes;
  // A connection that has been reset still counts its undelivered bytes, but tries no more.
  if (info.tcpi_state == closed_state) return;
  if (undelivered_bytes(socket) <= small_packet_bytes || info.tcpi_snd_wnd == 0) return;
  const bool lost_on_the_way = info.tcpi_backoff > 0;
  const bool refused_by_this_host = info.tcpi_unacked == 0;
  repeats_large_packet_ |= lost_on_the_way || refused_by_this_host;
}

bool SendProgress::large_packets_are_stuck() const {
  return repeats_large_packet_ && !any_has_delivered_;
}

}  // namespace orrery::os
