#include "faults/client/mixed_rounds.hpp"

#include <fmt/format.h>
#include <sys/mman.h>

#include <atomic>
#include <cmath>
#include <fstream>
#include <thread>

#include "faults/client/buffers.hpp"
#include "faults/teams.hpp"

namespace orrery::faults {
namespace {

constexpr std::uint32_t turns_per_round = 16;
constexpr Time longest_lateness = 50 * millisecond;
/// Longer values take another schedule.
constexpr std::size_t short_bytes = 8 << 10;

struct Publication {
  Time time = 0;
  Address address;
};

std::filesystem::path address_file(const Options& options, Rank rank) {
  return options.records / fmt::format("rank-{}.addresses", rank.value);
}

/// Guarded memory at an address that has not been used before, and so was never registered.
class FreshBuffer {
 public:
  explicit FreshBuffer(std::size_t length) {
    static std::atomic<std::uintptr_t> next_address{std::uintptr_t{1} << 44};
    length += 2 * guard_bytes;
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    void* wish = reinterpret_cast<void*>(next_address.fetch_add(((length >> 21) + 1) << 21));
    void* start = ::mmap(wish, length, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (start == MAP_FAILED) throw std::bad_alloc();
    all_ = {static_cast<std::byte*>(start), length};
    blank();
  }
  FreshBuffer(const FreshBuffer&) = delete;
  FreshBuffer& operator=(const FreshBuffer&) = delete;
  ~FreshBuffer() { ::munmap(all_.data(), all_.size()); }

  template <typename Value>
  [[nodiscard]] std::span<Value> as() const {
    return {reinterpret_cast<Value*>(all_.data() + guard_bytes),
            (all_.size() - 2 * guard_bytes) / sizeof(Value)};
  }
  void blank() { std::memset(all_.data(), canary, all_.size()); }
  [[nodiscard]] bool is_blank() const { return is_canary(all_); }
  [[nodiscard]] bool has_its_guards() const {
    return is_canary(all_.first(guard_bytes)) && is_canary(all_.last(guard_bytes));
  }

 private:
  static constexpr std::size_t guard_bytes = 64;
  static constexpr int canary = 0xc5;

  static bool is_canary(std::span<const std::byte> bytes) {
    return std::ranges::count(bytes, std::byte{canary}) == std::ssize(bytes);
  }

  std::span<std::byte> all_;
};

/// One collective. Each value depends on the round, the turn, the member and its own position.
class Turn {
 public:
  Turn(Recorder& recorder, const Group& team, Entry entry, Time made, std::size_t most_bytes)
      : recorder_(recorder),
        team_(team),
        entry_(entry),
        made_(made),
        seed_(scramble(scramble(entry.subject) + entry.length)),
        buffer_(length(most_bytes)) {}

  /// One member is late, so that the others get as far as they can without it.
  bool run() {
    if (std::cmp_equal(draw(1) % team_.size(), team_.rank().value)) {
      std::this_thread::sleep_for(Timeout(draw(2) % longest_lateness));
    }
    constexpr std::array calls{&Turn::sum,     &Turn::sum,     &Turn::float_sum, &Turn::maximum,
                               &Turn::barrier, &Turn::barrier, &Turn::allgather, &Turn::broadcast};
    return (this->*calls.at(draw(3) % calls.size()))();
  }

 private:
  [[nodiscard]] std::uint64_t draw(std::uint64_t purpose) const {
    return scramble(scramble(seed_ + purpose));
  }
  [[nodiscard]] std::uint64_t share_of(int member) const { return draw(100 + member); }

  [[nodiscard]] std::size_t length(std::size_t most_bytes) const {
    if (draw(4) % 8 == 0) return short_bytes + draw(5) % 2 * 8;
    const std::size_t limit = draw(4) % 8 < 5 ? short_bytes : most_bytes;
    return 8 * (1 + draw(5) % std::max<std::size_t>(1, limit / 8 >> draw(6) % 8));
  }

  template <typename Call, typename Judge>
  bool record(Operation operation, Call call, Judge is_right) {
    entry_.tag = static_cast<std::uint32_t>(operation);
    entry_.reported_length = static_cast<std::uint32_t>((recorder_.now() - made_) / millisecond);
    if (operation != Operation::barrier) {
      entry_.collective_bytes = static_cast<std::uint32_t>(buffer_.as<std::byte>().size());
    }
    Entry& entry = recorder_.append(entry_);
    const Result<> result = call();
    recorder_.finish(entry, result);
    if (!buffer_.has_its_guards()) entry.findings |= overrun;
    if (result) {
      if (!is_right()) entry.findings |= wrong_bytes;
      entry.value = digest_;
      return true;
    }
    buffer_.blank();
    std::this_thread::sleep_for(Timeout(Buffers::quarantine));
    if (!buffer_.is_blank()) entry.findings |= touched_later;
    return false;
  }

  template <typename Number, typename Mine, typename IsRight>
  bool allreduce(Reduction reduction, Mine mine, IsRight is_right) {
    const std::span values = buffer_.as<Number>();
    for (std::size_t at = 0; at < values.size(); ++at) values[at] = mine(at);
    return record(
        Operation::allreduce, [&] { return team_.allreduce(values, reduction); },
        [&] {
          for (std::size_t at = 0; at < values.size(); ++at) {
            if (!is_right(at, values[at])) return false;
          }
          return true;
        });
  }

  bool sum() {
    const std::uint64_t mine = share_of(team_.rank().value);
    std::uint64_t all = 0;
    for (int member = 0; member < team_.size(); ++member) all += share_of(member);
    return allreduce<std::uint64_t>(
        Reduction::sum, [&](std::size_t at) { return mine * (2 * at + 1); },
        [&](std::size_t at, std::uint64_t value) { return value == all * (2 * at + 1); });
  }

  /// The rounding depends on the order of adding, so the checker compares the members' digests.
  bool float_sum() {
    const auto share = [&](int member) { return 1e-19 * static_cast<double>(share_of(member)); };
    const double mine = share(team_.rank().value);
    double all = 0;
    for (int member = 0; member < team_.size(); ++member) all += share(member);
    return allreduce<double>(
        Reduction::sum, [&](std::size_t at) { return mine * static_cast<double>(at + 1); },
        [&](std::size_t at, double value) {
          digest_ = scramble(digest_ ^ std::bit_cast<std::uint64_t>(value)) | 1;
          return std::abs(value / static_cast<double>(at + 1) - all) < 1e-10;
        });
  }

  /// Members take turns at having the greatest value.
  bool maximum() {
    const auto greatest = [&](std::size_t at) {
      return static_cast<std::int32_t>(seed_ % 1000 + at);
    };
    const auto mine = [&](std::size_t at) {
      const bool wins = std::cmp_equal((seed_ % 1000 + at) % team_.size(), team_.rank().value);
      return wins ? greatest(at) : -1 - greatest(at);
    };
    return allreduce<std::int32_t>(
        Reduction::maximum, mine,
        [&](std::size_t at, std::int32_t value) { return value == greatest(at); });
  }

  bool barrier() {
    return record(
        Operation::barrier, [&] { return team_.barrier(); }, [] { return true; });
  }

  bool broadcast() {
    const Rank root{static_cast<std::int32_t>(draw(7) % team_.size())};
    const std::span data = buffer_.as<std::byte>();
    if (team_.rank() == root) Pattern(seed_).fill(data);
    return record(
        Operation::broadcast, [&] { return team_.broadcast(root, data); },
        [&] { return Pattern(seed_).matches(data); });
  }

  bool allgather() {
    const std::size_t each = buffer_.as<std::uint64_t>().size() / team_.size() * 8;
    if (each == 0) return barrier();
    const std::span all = buffer_.as<std::byte>().first(each * team_.size());
    std::vector<std::byte> mine(each);
    Pattern(seed_, each * team_.rank().value).fill(mine);
    return record(
        Operation::allgather, [&] { return team_.allgather(std::span(mine), all); },
        [&] { return Pattern(seed_).matches(all); });
  }

  Recorder& recorder_;
  const Group& team_;
  Entry entry_;
  Time made_;
  std::uint64_t seed_;
  FreshBuffer buffer_;
  std::uint64_t digest_ = 0;
};

}  // namespace

std::function<void()> MixedRounds::prepare(std::uint64_t round, Context context) {
  publish_address();
  const std::vector<Rank> members = mixed_team(recorder_.header(), round);
  Result<Group> team = job_.world().subgroup(context, members);
  Time made = recorder_.now();
  if (round % 3 == 0) {
    // All members read the addresses of the same moment, whenever they get to it.
    made = static_cast<Time>(round - 1) * round_period - round_notice;
    std::vector<Address> addresses;
    for (const Rank member : members) {
      const auto address = address_of(member, made);
      if (!address || (member == recorder_.header().rank && *address != published_)) return {};
      addresses.push_back(*address);
    }
    team = job_.group(context, addresses);
  }
  if (!team || team->rank() == no_rank) return {};
  return [this, round, made, team = *team] {
    for (std::uint32_t turn = 0; turn < turns_per_round; ++turn) {
      const Entry entry{.subject = round, .length = turn, .kind = Kind::collective};
      if (!Turn(recorder_, team, entry, made, options_.mixed_collectives).run()) return;
    }
  };
}

void MixedRounds::publish_address() {
  const Address address = job_.address();
  if (address == std::exchange(published_, address)) return;
  std::ofstream file(address_file(options_, recorder_.header().rank), std::ios::app);
  const Publication publication{recorder_.now(), address};
  file.write(reinterpret_cast<const char*>(&publication), sizeof publication);
}

std::optional<Address> MixedRounds::address_of(Rank rank, Time as_of) const {
  std::optional<Address> latest;
  std::ifstream file(address_file(options_, rank));
  for (Publication each; file.read(reinterpret_cast<char*>(&each), sizeof each);) {
    if (each.time <= as_of) latest = each.address;
  }
  return latest;
}

}  // namespace orrery::faults
