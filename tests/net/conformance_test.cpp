// What core::Network and net::Backend promise, on every backend. No test times anything. The
// machines get no ticks and sleep between events, so a backend that fails to wake them fails too.
#include "net/machine.hpp"

namespace orrery::net {
namespace {

using Kind = Event::Kind;

class Conformance : public testing::TestWithParam<std::tuple<std::size_t, bool>> {
 protected:
  static constexpr std::size_t slice_count = 4;
  static constexpr std::size_t slice_bytes = 300'001;
  static constexpr std::uint64_t first_slice_ack = 100;

  Conformance() {
    a.peer = b.self;
    b.peer = a.self;
    for (std::size_t index = 0; index < source.size(); ++index)
      source[index] = std::byte(1 + index % 251);
  }

  /// `make verbs` gives these tests a card, and fails if they are skipped.
  void SetUp() override {
    if (!a.refusal.empty()) GTEST_SKIP() << a.refusal;
  }

  /// The limit only ends a test that would hang.
  [[nodiscard]] bool run_until(absl::FunctionRef<bool()> is_done) {
    for (const Instant limit = Clock::now() + 1min; Clock::now() < limit;) {
      a.run_round();
      b.run_round();
      if (is_done()) return true;
      std::array watched{pollfd{a.descriptor().get(), POLLIN},
                         pollfd{b.descriptor().get(), POLLIN}};
      if (a.prepare_to_sleep() && b.prepare_to_sleep())
        ::poll(watched.data(), watched.size(), 1min / 1ms);
    }
    return false;
  }

  void dial() { a->dial(a.other, b.self.address, a.greeting(wire::Purpose::control), false); }

  void connect() {
    dial();
    ASSERT_TRUE(run_until([&] { return a.stream.size() >= sizeof(wire::Hello); }));
    EXPECT_TRUE(std::ranges::equal(std::exchange(a.stream, {}), bytes_of(Machine::hello)));
  }

  /// As the engine does, it offers more only after `writable`.
  void transmit_all(Machine& from, ByteView bytes) {
    std::optional<std::size_t> seen;
    ASSERT_TRUE(run_until([&] {
      const std::size_t count = from.count(Kind::writable);
      if (std::exchange(seen, count) != count)
        bytes = bytes.subspan(from->transmit(from.other, bytes));
      return bytes.empty();
    }));
  }

  /// Slices are numbered from 1. Those with odd numbers are registered.
  static core::SliceJob job(Machine& machine, ByteView buffer, std::uint64_t slice) {
    core::SliceJob job{.slice = {slice},
                       .slice_ack = first_slice_ack + slice,
                       .memory = {test::address_of(part(buffer, slice).data()), slice_bytes},
                       .registered = slice % 2 == 1};
    if (job.registered)
      job.keys = {
          machine->register_memory({}, job.memory, core::MemoryUse::slices, Access::read_write)
              .value()};
    return job;
  }
  static ByteView part(ByteView buffer, std::uint64_t slice) {
    return buffer.subspan((slice - 1) * slice_bytes, slice_bytes);
  }

  /// Returns once the target can be written to, with the key for that.
  wire::RemoteKey open(Machine& to, const core::SliceJob& written) {
    if (const auto opening = to->expect_slice(a.self.machine, written)) return opening->key;
    const auto find = [&] {
      return std::ranges::find_if(to.events, [&](const Event& event) {
        return event.kind == Kind::opened && event.number == written.slice.value;
      });
    };
    EXPECT_TRUE(run_until([&] { return find() != to.events.end(); }));
    return find() != to.events.end() ? find()->opening.key : wire::RemoteKey{};
  }
  void send(Machine& to, core::SliceJob read, wire::RemoteKey key) {
    read.remote_key = key;
    a->send_slice(to.self.machine, read);
  }
  /// For a slice that has just been forgotten, or has lost its connection.
  void await_revocation(wire::SliceId slice) {
    const std::size_t before = b.count(Kind::released);
    if (!b->is_being_revoked(slice)) return;
    EXPECT_TRUE(run_until([&] { return b.count(Kind::released) > before; }));
    EXPECT_FALSE(b->is_being_revoked(slice));
  }
  [[nodiscard]] bool is_a_card() const { return settings.network != NetworkName::native; }
  /// Verbs pins in its lanes, with all rights, and has revoked by the time that it has
  /// disconnected.
  [[nodiscard]] bool is_emulated() const { return profile_of(settings.network).emulated(); }

  void transfer(Machine& to, const core::SliceJob& read, const core::SliceJob& written) {
    send(to, read, open(to, written));
  }
  void transfer(Machine& to, std::uint64_t slice) {
    transfer(to, job(a, source, slice), job(to, target, slice));
  }

  /// Returns the outcome of each slice that has landed.
  std::map<std::uint64_t, Cause> await_slices(Machine& to, std::size_t sent, std::size_t landed) {
    EXPECT_TRUE(
        run_until([&] { return a.count(Kind::sent) >= sent && to.count(Kind::landed) >= landed; }));
    std::map<std::uint64_t, Cause> outcomes;
    for (const Event& event : to.events) {
      if (event.kind != Kind::landed) continue;
      EXPECT_TRUE(outcomes.emplace(event.number, event.cause).second);
    }
    EXPECT_EQ(outcomes.size(), landed);
    return outcomes;
  }

  [[nodiscard]] bool has_arrived(std::uint64_t slice) const {
    return std::memcmp(part(source, slice).data(), part(target, slice).data(), slice_bytes) == 0;
  }
  [[nodiscard]] bool is_untouched(std::uint64_t slice) const {
    return std::ranges::count(part(target, slice), std::byte{0}) == slice_bytes;
  }

  void expect_all_slices_to_arrive(Machine& to) {
    for (std::uint64_t slice = 1; slice <= slice_count; ++slice) transfer(to, slice);
    for (const auto& [slice, cause] : await_slices(to, slice_count, slice_count)) {
      EXPECT_EQ(cause, Cause::none);
      EXPECT_TRUE(has_arrived(slice));
      EXPECT_EQ(std::ranges::count(a.events, first_slice_ack + slice, &Event::number), 1);
    }
  }

  std::vector<std::byte> source{slice_count * slice_bytes};
  std::vector<std::byte> target{slice_count * slice_bytes};
  const Settings settings = [] {
    Settings chosen;
    chosen.network = static_cast<NetworkName>(std::get<0>(GetParam()));
    chosen.checksum = std::get<1>(GetParam());
    return chosen;
  }();
  const Secret secret = random_value<Secret>();
  Machine a{{0}, settings, secret};
  Machine b{{1}, settings, secret};
};

TEST_P(Conformance, OnlyDatagramsWithTheSecretArrive) {
  Machine stranger({0}, settings, random_value<Secret>());
  stranger->send_datagram(b.self.address, ByteView{target}.first(200));
  a->send_datagram(b.self.address, ByteView{target}.first(300));
  ASSERT_TRUE(run_until([&] { return !b.datagrams.empty(); }));
  EXPECT_EQ(b.datagrams, std::vector(1, std::vector<std::byte>(300)));
}

TEST_P(Conformance, TheStreamKeepsItsOrderInBothDirections) {
  connect();
  EXPECT_EQ(a.count(Kind::dialled), 1);
  EXPECT_EQ(b.count(Kind::accepted), 1);
  transmit_all(a, source);
  transmit_all(b, source);
  ASSERT_TRUE(
      run_until([&] { return std::min(a.stream.size(), b.stream.size()) >= source.size(); }));
  EXPECT_TRUE(a.stream == source && b.stream == source);
  EXPECT_FALSE(a.has_lost_connection() || b.has_lost_connection());
}

TEST_P(Conformance, AStreamThatIsNotReadHoldsUpNoSlice) {
  connect();
  b.reads = false;
  transmit_all(a, ByteView{source}.first(100));
  expect_all_slices_to_arrive(b);
  EXPECT_TRUE(b.stream.empty());
  b.reads = true;
  EXPECT_TRUE(run_until([&] { return b.stream.size() == 100; }));
}

TEST_P(Conformance, ARefusedDialFails) {
  b.accepts = false;
  dial();
  EXPECT_TRUE(run_until([&] { return a.has_lost_connection(); }));
  EXPECT_TRUE(a.stream.empty());
  EXPECT_TRUE(b.events.empty());
}

TEST_P(Conformance, AMachineCopiesToItselfWithNoConnection) {
  EXPECT_FALSE(a->lacks_lanes(a.self.machine));
  expect_all_slices_to_arrive(a);
}

TEST_P(Conformance, OneKeyServesAllSlicesOfARegion) {
  connect();
  const wire::Extent region{test::address_of(target.data()), target.size()};
  const core::MemoryKey key =
      b->register_memory({}, region, core::MemoryUse::region, Access::write).value();
  ASSERT_TRUE(run_until([&] { return b->state_of(key, Access::write) == core::KeyState::ready; }));
  for (std::uint64_t slice = 1; slice <= slice_count; ++slice) {
    transfer(b, job(a, source, slice),
             {.slice = {slice},
              .memory = region.part((slice - 1) * slice_bytes, slice_bytes),
              .registered = true,
              .keys = {key},
              .guarded = true});
  }
  for (const auto& [slice, cause] : await_slices(b, slice_count, slice_count))
    EXPECT_EQ(b->take_stored_bytes({slice}), slice_bytes);
  EXPECT_TRUE(target == source);
  b->deregister_memory(key);
}

TEST_P(Conformance, TheWholePinBudgetCanBeRegisteredAgainAndAgain) {
  Settings small = settings;
  small.pinned_bytes = target.size();
  Machine machine({0}, small, secret);
  for (const auto use :
       {core::MemoryUse::region, core::MemoryUse::slices, core::MemoryUse::region}) {
    const auto key = machine->register_memory({}, {test::address_of(target.data()), target.size()},
                                              use, Access::read_write);
    ASSERT_TRUE(key);
    machine->deregister_memory(*key);
  }
}

TEST_P(Conformance, ABadBufferFailsItsOwnSliceOnly) {
  connect();
  core::SliceJob unreadable = job(a, source, 2);
  core::SliceJob guarded = job(b, target, 2);
  core::SliceJob unwritable = job(b, target, 4);
  unreadable.memory.address = unwritable.memory.address = 8;
  guarded.guarded = true;
  transfer(b, unreadable, guarded);
  transfer(b, job(a, source, 4), unwritable);
  transfer(b, 1);
  const std::map<std::uint64_t, Cause> expected{
      {1, Cause::none}, {2, Cause::message_withdrawn}, {4, Cause::bad_buffer}};
  EXPECT_EQ(await_slices(b, 3, 3), expected);
  EXPECT_TRUE(has_arrived(1));
  EXPECT_TRUE(is_untouched(2));
}

TEST_P(Conformance, ACancelledOrUnexpectedSliceTouchesNothing) {
  connect();
  const std::array keys{open(b, job(b, target, 1)), open(b, job(b, target, 2)), wire::RemoteKey{}};
  b->forget_slice(b.other, {1});
  await_revocation({1});
  const bool discarded = b->discard_slice(b.other, {2});
  for (const std::uint64_t slice : {1, 2, 3}) send(b, job(a, source, slice), keys.at(slice - 1));
  await_slices(b, 3, discarded ? 0 : 1);
  transfer(b, 4);
  await_slices(b, 4, discarded ? 1 : 2);
  EXPECT_TRUE(is_untouched(1) && is_untouched(3) && has_arrived(4));
  EXPECT_TRUE(discarded ? is_untouched(2) : has_arrived(2));
  EXPECT_FALSE(a.has_lost_connection() || b.has_lost_connection());
}

TEST_P(Conformance, ANewConnectionInheritsNothingFromTheLast) {
  connect();
  const wire::RemoteKey old_key = open(b, job(b, target, 1));
  transmit_all(a, ByteView{source}.first(100));
  b.run_round();
  b->disconnect(b.other);
  EXPECT_FALSE(b->still_stores({1}));
  await_revocation({1});
  ASSERT_TRUE(run_until([&] { return a.has_lost_connection(); }));
  a->disconnect(a.other);

  connect();
  const ByteView bytes = ByteView{source}.last(50);
  transmit_all(a, bytes);
  send(b, job(a, source, 1), old_key);
  transfer(b, 2);
  await_slices(b, 2, 1);
  ASSERT_TRUE(run_until([&] { return b.stream.size() >= bytes.size(); }));
  EXPECT_TRUE(std::ranges::equal(b.stream, bytes));
  EXPECT_TRUE(is_untouched(1) && has_arrived(2));
}

TEST_P(Conformance, AWrongRemoteKeyTouchesNothingAndCostsOnlyTheConnection) {
  connect();
  const wire::RemoteKey key = open(b, job(b, target, 1));
  send(b, job(a, source, 1), {key.value + 1});
  ASSERT_TRUE(run_until([&] { return a.has_lost_connection() || b.has_lost_connection(); }));
  EXPECT_EQ(b.count(Kind::landed), 0);
  a->disconnect(a.other);
  b->disconnect(b.other);
  await_revocation({1});
  connect();
  transfer(b, 3);
  EXPECT_EQ(await_slices(b, 1, 1)[3], Cause::none);
  EXPECT_TRUE(is_untouched(1) && has_arrived(3));
}

TEST_P(Conformance, OnlyASliceThatACardCanStoreWaitsForItsRevocation) {
  connect();
  core::SliceJob guarded = job(b, target, 3);
  guarded.guarded = true;
  for (const core::SliceJob& end : {job(b, target, 1), job(b, target, 2), guarded}) open(b, end);
  b->disconnect(b.other);
  EXPECT_EQ(b->is_being_revoked({1}), is_emulated());
  EXPECT_FALSE(b->is_being_revoked({2}) || b->is_being_revoked({3}));
  await_revocation({1});
}

TEST_P(Conformance, ACardsKeyTakesTimeAndHasRights) {
  const wire::Extent memory{test::address_of(b.arena().data()), mebibyte};
  const core::MemoryKey key =
      b->register_memory({}, memory, core::MemoryUse::slices, Access::read).value();
  EXPECT_EQ(b->state_of(key, Access::read) == core::KeyState::pending, is_emulated());
  EXPECT_EQ(b->state_of(key, Access::write) == core::KeyState::unusable, is_emulated());
  b->deregister_memory(key);
}

TEST_P(Conformance, ACardsKeyIsUnusableOnceOneOfItsPagesHasBeenFreed) {
  const auto key_at = [&](std::uint64_t offset) {
    const wire::Extent memory{test::address_of(&b.arena()[offset]), mebibyte};
    return b->register_memory({}, memory, core::MemoryUse::slices, Access::read).value();
  };
  const auto is_usable = [&](core::MemoryKey key) {
    return b->state_of(key, Access::read) != core::KeyState::unusable;
  };
  const core::MemoryKey freed = key_at(mebibyte);
  const core::MemoryKey kept = key_at(2 * mebibyte);
  b.free_pages(2 * mebibyte - page_bytes, page_bytes);
  EXPECT_EQ(is_usable(freed), !is_a_card());
  EXPECT_TRUE(is_usable(kept) && is_usable(key_at(mebibyte)));
}

std::string name_of(const testing::TestParamInfo<Conformance::ParamType>& info) {
  std::string name(network_profiles.at(std::get<0>(info.param)).name);
  std::ranges::replace(name, '-', '_');
  return std::get<1>(info.param) ? name : name + "_unchecked";
}

INSTANTIATE_TEST_SUITE_P(Networks, Conformance,
                         testing::Combine(testing::Range<std::size_t>(0, network_profiles.size()),
                                          testing::Bool()),
                         name_of);

}  // namespace
}  // namespace orrery::net
