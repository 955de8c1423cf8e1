#include "core/membership/herald.hpp"

#include "wire/job_table.hpp"

namespace orrery::core {
namespace {

/// The first news goes at once. What follows it gathers, so that many notices share a datagram.
constexpr Duration notice_interval = 40ms;

std::uint16_t in_milliseconds(Duration age) {
  return static_cast<std::uint16_t>(std::min<Duration::rep>(age / 1ms, UINT16_MAX));
}

}  // namespace

Herald::Herald(Environment& environment, Directory& directory)
    : tidings{.roll_call = !directory.self().card.original()},
      environment_(environment),
      directory_(directory),
      started_at_(environment.now),
      job_began_at_(environment.now - directory.job_age_at_start()) {}

void Herald::hear_job_age(Duration age) {
  if (age <= job_age() || age >= wire::job_age_limit) return;
  adopted_age_ += age - job_age();
  job_began_at_ = environment_.host_now() - age;
}

std::uint64_t Herald::stamp() const {
  return static_cast<std::uint64_t>((environment_.now - started_at_).count()) + 1;
}

std::optional<Instant> Herald::challenge_time(std::uint64_t echo) const {
  if (echo == 0 || echo > stamp()) return std::nullopt;
  return started_at_ + Duration(echo - 1);
}

Instant Herald::sending_time(const wire::Beat& beat) const {
  if (beat.sender.job != directory_.self().card.job) return environment_.now;
  return environment_.now - std::max(job_age() - std::max(beat.job_age, 0ns), 0ns);
}

wire::Beat Herald::beat_for(const Machine& machine) const {
  const Link& link = machine.link;
  return {.sender = directory_.self().card,
          .wanted = machine.card.incarnation,
          .job_age = job_age(),
          .epoch = link.epoch,
          .connection = link.connection_number,
          .roster_changed = tidings.roster_changed,
          .finished = static_cast<std::uint16_t>(tidings.finished),
          .wants_connection = link.wanted() && link.connection == ConnectionState::none,
          .roll_call = tidings.roll_call,
          .black_hole = link.ended_in_black_hole(),
          .job_status = tidings.job_status,
          .farewell = tidings.farewell,
          .stop_status = tidings.stop_status,
          .stalled = link.ended_in_stall()};
}

void Herald::send(const wire::NetworkAddress& address, const wire::Beat& beat,
                  std::span<const wire::Notice> notices) {
  beat.echo != 0 ? send_echo(address, beat, notices) : transmit(address, beat, {}, notices);
}

/// An echo renews a lease, so it has to tell of every endpoint that the lease doesn't vouch for.
void Herald::send_echo(const wire::NetworkAddress& address, wire::Beat echo,
                       std::span<const wire::Notice> notices) {
  const Instant now = environment_.now;
  echo.roster_changed = tidings.roster_changed;
  echo.silence_ms = in_milliseconds(now - tidings.oldest_pulse.value_or(now));
  std::span rest{std::as_const(tidings.failures)};
  do {
    std::array<wire::Failure, wire::failures_per_beat> part;
    echo.failures = static_cast<std::uint8_t>(std::min(rest.size(), part.size()));
    for (std::size_t index = 0; index < echo.failures; ++index) {
      part[index] = rest[index].failure;
      part[index].age_ms = in_milliseconds(now - rest[index].silent_since);
    }
    rest = rest.subspan(echo.failures);
    echo.more_parts = !rest.empty();
    transmit(address, echo, std::span{part}.first(echo.failures), notices);
    ++echo.part;
    echo.stamp = 0;
  } while (!rest.empty());
}

/// Notices that the failures leave no room for are left out.
void Herald::transmit(const wire::NetworkAddress& address, wire::Beat beat,
                      std::span<const wire::Failure> failures,
                      std::span<const wire::Notice> notices) {
  describe_clock(beat);
  std::array<std::byte, wire::beat_limit> datagram;
  const std::size_t room = datagram.size() - sizeof(beat) - failures.size_bytes();
  notices = notices.first(std::min(notices.size(), room / sizeof(wire::Notice)));
  std::size_t length = 0;
  for (const ByteView part : {bytes_of(beat), std::as_bytes(failures), std::as_bytes(notices)}) {
    copy_bytes(datagram.data() + length, part);
    length += part.size();
  }
  environment_.host.send_datagram(address, ByteView{datagram}.first(length));
}

void Herald::describe_clock(wire::Beat& beat) const {
  beat.uptime_ms = static_cast<std::uint32_t>((environment_.host_now() - started_at_) / 1ms);
  beat.seated_over = directory_.seated_over();
  beat.adopted_age = adopted_age_;
}

void Herald::advertise() {
  wire::Beat beat{.sender = directory_.self().card, .wanted = wire::anybody, .job_age = job_age()};
  describe_clock(beat);
  environment_.host.multicast(bytes_of(beat));
}

void Herald::challenge(Machine& machine) {
  wire::Beat beat = beat_for(machine);
  beat.stamp = stamp();
  machine.lease.challenged(environment_.now);
  send(machine.card.address, beat);
}

void Herald::challenge_unhurriedly(const Machine& machine) {
  wire::Beat beat = beat_for(machine);
  beat.stamp = stamp();
  beat.unhurried = 1;
  send(machine.card.address, beat);
}

void Herald::flush() {
  if (outgoing_.empty() || environment_.now - notified_at_ < notice_interval) return;
  notified_at_ = environment_.now;
  for (const auto& [id, notices] : std::exchange(outgoing_, {})) {
    const Machine& machine = directory_[id];
    for (std::span rest{notices}; !rest.empty();) {
      const std::size_t count = std::min(rest.size(), wire::notices_per_beat);
      send(machine.card.address, beat_for(machine), rest.first(count));
      rest = rest.subspan(count);
    }
  }
}

}  // namespace orrery::core
