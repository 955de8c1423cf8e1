// Every kind of request against every event that can befall it, in a job of two ranks.
//
// Rank 0 is the subject. It posts all cells of the table, the event comes, and only then does its
// peer post. Each kind has two pairs of endpoints: a cold one, and one that has had enough traffic
// for rings, direct connections and segments.
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>
#include <list>

#include "rank/requests/kinds.hpp"
#include "rank/scarce_heap.hpp"

namespace orrery::conformance {
namespace {

using Family = Kind::Family;
using testing::AnyOf;
using testing::Contains;
using testing::Not;

constexpr std::size_t short_buffer = kibibyte;
constexpr std::uint64_t sent = 1;
constexpr std::uint64_t stored_later = 2;

struct Cell : Side {
  [[nodiscard]] bool is(Family family) const { return kind.family == family; }
  [[nodiscard]] bool is_claimed() const { return claim.message().length > 0; }
  [[nodiscard]] bool posts_buffer() const {
    const bool takes_parcels = !is_source && kind.name == std::string_view{"sparse exchange"};
    return kind.moves_bytes && !claimed_send.valid() && !takes_parcels;
  }
  void post() { request = kind.post(*this); }
  void post_barrier_ahead() {
    if (is_queued) ahead = group.start_barrier();
  }
  Cause outcome() { return cause_of(request.wait(60s)); }
  /// Whether the subject's request can't succeed until the peer has posted.
  [[nodiscard]] bool needs_peer() const {
    return !is(Family::access) && !is_claimed() && (is_queued || !is_source);
  }
  [[nodiscard]] bool has_sent_bytes() const {
    return !kind.moves_bytes ||
           is_filled(parcels.empty() ? bytes : std::span<const std::byte>{parcels[0].data}, sent);
  }

  Kind kind;
  bool is_warm = false;
  bool is_queued = false;  ///< Whether a barrier is ahead of it in its group.
  Allocation memory;
  Region region;
  Request ahead;
  Request request;
};

std::ostream& operator<<(std::ostream& out, const Cell& cell) {
  return out << (cell.is_warm ? "warm " : "cold ") << (cell.is_queued ? "queued " : "")
             << cell.kind.name << " of " << cell.bytes.size() << " bytes, at its "
             << (cell.is_source ? "source" : "target");
}

class EveryRequest : public Conformance {
 protected:
  EveryRequest() {
    for (const Kind& kind : all_kinds()) {
      for (const bool is_warm : {false, true}) add_cells(kind, is_warm);
    }
    must(group.barrier());
  }

  /// Nothing but a pause of the agent keeps an access unfinished, so `resume_agent` must follow.
  void post_at_subject(const std::function<void(Cell&)>& post = &Cell::post) {
    for (Cell& cell : cells) {
      if (cell.is(Family::access)) ::kill(agent, SIGSTOP);
      cell.post_barrier_ahead();
      post(cell);
    }
  }
  void resume_agent() const { ::kill(agent, SIGCONT); }

  void post_at_peer() {
    must(group.barrier());
    for (Cell& cell : cells) {
      if (is_subject || cell.is(Family::access)) continue;
      cell.post_barrier_ahead();
      cell.post();
    }
  }

  void expect_all_to_succeed() {
    for (Cell& cell : cells) {
      if (!cell.request.valid()) continue;
      EXPECT_EQ(cell.outcome(), Cause::none) << cell;
    }
    must(group.barrier());
    for (const Cell& cell : cells)
      EXPECT_TRUE(cell.memory.bytes().empty() || cell.has_sent_bytes()) << cell;
  }

  /// Whatever has become of the other member, each request ends, and none succeeds falsely.
  void expect_true_outcomes() {
    for (Cell& cell : cells) {
      if (!cell.request.valid()) continue;
      ASSERT_NE(cell.outcome(), Cause::timed_out) << cell;
      EXPECT_TRUE(cell.outcome() != Cause::none || cell.has_sent_bytes()) << cell;
    }
  }

  /// For the subject, whose peer has not posted.
  void expect_failures(Cause cause) {
    expect_true_outcomes();
    for (Cell& cell : cells) {
      const Cause of_group = cell.is(Family::collective) ? Cause::group_broken : cause;
      EXPECT_THAT(cell.outcome(), AnyOf(cause, of_group, cell.needs_peer() ? cause : Cause::none))
          << cell;
    }
  }

  void expect_no_late_store() {
    must(group.barrier());
    for (const Cell& cell : cells)
      EXPECT_TRUE(!is_subject || is_filled(cell.bytes, stored_later)) << cell;
  }

  /// The subject first tries buffers that end with `bad`, and then the right ones.
  void expect_refusals(std::span<std::byte> bad, const std::function<bool(const Cell&)>& is_meant) {
    for (Cell& cell : cells) {
      if (!is_subject || !cell.posts_buffer() || !is_meant(cell)) continue;
      const std::span good = std::exchange(cell.bytes, bad.last(cell.bytes.size()));
      cell.post();
      EXPECT_TRUE(cell.request.refused()) << cell;
      EXPECT_EQ(cell.outcome(), Cause::bad_buffer) << cell;
      cell.bytes = good;
    }
    if (is_subject) {
      post_at_subject();
      resume_agent();
    }
    post_at_peer();
    expect_all_to_succeed();
  }

  const bool is_subject = self == Rank{0};
  const pid_t agent = static_cast<pid_t>(must(job().statistics()).agent_process);
  std::list<Endpoint> endpoints;
  std::list<Cell> cells;

 private:
  void add_cells(const Kind& kind, bool is_warm) {
    const Endpoint& endpoint = endpoints.emplace_back(must(Endpoint::open()));
    std::vector<Address> members = gather(endpoint.address());
    for (const bool is_source : {is_subject, !is_subject}) {
      for (const std::size_t length : {short_buffer, longest_buffer}) {
        for (const bool is_queued : {false, true}) {
          if (is_queued && kind.family != Family::collective) continue;
          Cell& cell = cells.emplace_back();
          cell.group = must(endpoint.group(fresh_context(), members));
          cell.is_source = is_source;
          cell.kind = kind;
          cell.is_warm = is_warm;
          cell.is_queued = is_queued;
          prepare(cell, endpoint, length);
        }
      }
      std::ranges::reverse(members);
    }
  }

  void prepare(Cell& cell, const Endpoint& endpoint, std::size_t length) {
    for (int round = 0; cell.is_warm && round < 40; ++round) must(cell.group.barrier());
    cell.memory = must(Allocation::create(length));
    cell.bytes = cell.memory.bytes();
    if (cell.is_source) fill(cell.bytes, sent);
    if (cell.is(Family::access)) {
      if (!is_subject) cell.region = must(endpoint.expose(cell.bytes, Access::read_write));
      cell.others_bytes = {cell.other(), cell.region.key()};
      must(group.broadcast(Rank{1}, one(cell.others_bytes.key)));
    }
    cell.kind.prepare(cell);
  }
};

TEST_F(EveryRequest, KeepsItsFreedAllocationFromTheNextOwner) {
  std::vector<Allocation> next;
  if (is_subject) {
    post_at_subject();
    for (Cell& cell : cells) {
      cell.memory = {};
      next.push_back(must(Allocation::create(cell.bytes.size())));
    }
    for (const Allocation& allocation : next) fill(allocation.bytes(), stored_later);
    resume_agent();
  }
  post_at_peer();
  expect_all_to_succeed();
  for (const Allocation& allocation : next)
    EXPECT_TRUE(is_filled(allocation.bytes(), stored_later));
}

using EveryRequestOverSeveralAllocations = Conformance;

/// The first block lies in ordinary memory, and the fourth allocation has none.
TEST_F(EveryRequestOverSeveralAllocations, KeepsJustThoseWithABlock) {
  constexpr std::size_t length = 4 * kibibyte;
  const auto address_of = [](const std::byte* start) {
    return reinterpret_cast<std::uintptr_t>(start);
  };
  const std::span ordinary = fresh_pages(length, PROT_READ | PROT_WRITE);
  std::vector<Block> blocks{{address_of(ordinary.data()), length}};
  std::vector<Allocation> memory(5);
  for (Allocation& allocation : memory) {
    allocation = must(Allocation::create(length));
    if (&allocation != &memory[3])
      blocks.push_back({address_of(allocation.bytes().data()), length});
  }
  const std::byte* const first = memory[0].bytes().data();
  const std::byte* const unused = memory[3].bytes().data();
  const Layout layout = must(Layout::listed(blocks));
  Request receive = receive_strided(group, self, Tag{1}, {nullptr, layout.extent()}, layout);
  memory.clear();
  const auto take_all = [&] {
    std::vector<std::uintptr_t> starts(5);
    for (std::uintptr_t& start : starts)
      start = address_of(memory.emplace_back(must(Allocation::create(length))).bytes().data());
    return starts;
  };
  const std::vector meanwhile = take_all();
  for (const Block& block : blocks) EXPECT_THAT(meanwhile, Not(Contains(block.offset)));
  EXPECT_THAT(meanwhile, Contains(address_of(unused)));
  receive = {};
  EXPECT_THAT(take_all(), Contains(address_of(first)));
}

TEST_F(EveryRequest, OutlivesItsOtherHandles) {
  if (is_subject) {
    post_at_subject();
    for (Cell& cell : cells) {
      cell.group = {};
      cell.layout.reset();
      cell.claim = {};
    }
    resume_agent();
  }
  post_at_peer();
  expect_all_to_succeed();
}

TEST_F(EveryRequest, LeavesItsBufferAloneAfterADrop) {
  if (is_subject) {
    post_at_subject();
    resume_agent();
    for (auto cell = cells.rbegin(); cell != cells.rend(); ++cell) {
      cell->request = {};
      fill(cell->bytes, stored_later);
    }
  }
  post_at_peer();
  // A message may go on waiting for another send or receive, but a collective can't.
  std::this_thread::sleep_for(200ms);
  for (Cell& cell : cells) {
    if (cell.is(Family::message) && !cell.request.test()) cell.request = {};
  }
  expect_true_outcomes();
  expect_no_late_store();
}

TEST_F(EveryRequest, GoesOnAfterACancelUnlessItWaitsForAMessage) {
  if (is_subject) {
    post_at_subject();
    resume_agent();
    for (auto cell = cells.rbegin(); cell != cells.rend(); ++cell) {
      cell->request.cancel();
      if (!cell->is(Family::message) || cell->is_source || cell->is_claimed()) continue;
      EXPECT_EQ(cell->outcome(), Cause::cancelled) << *cell;
      cell->post();
    }
  }
  post_at_peer();
  expect_all_to_succeed();
}

TEST_F(EveryRequest, EndsWithALeave) {
  if (is_subject) {
    post_at_subject();
    resume_agent();
    for (auto endpoint = endpoints.rbegin(); endpoint != endpoints.rend(); ++endpoint)
      must(endpoint->leave());
    for (Cell& cell : cells) EXPECT_TRUE(cell.request.test()) << cell;
    expect_failures(Cause::closed);
    for (const Cell& cell : cells) fill(cell.bytes, stored_later);
  }
  post_at_peer();
  if (!is_subject) expect_true_outcomes();
  expect_no_late_store();
}

TEST_F(EveryRequest, IsLeftAloneByAForkedChild) {
  if (is_subject) {
    post_at_subject();
    const pid_t child = ::fork();
    if (child == 0) {
      cells.clear();
      endpoints.clear();
      std::_Exit(0);
    }
    resume_agent();
    int status = -1;
    ::waitpid(child, &status, 0);
    EXPECT_EQ(status, 0);
  }
  post_at_peer();
  expect_all_to_succeed();
}

TEST_F(EveryRequest, IsRefusedAProtectedPage) {
  const std::span bad = fresh_pages(longest_buffer, PROT_READ | PROT_WRITE);
  ASSERT_EQ(::mprotect(bad.last(64 * kibibyte).data(), 64 * kibibyte, PROT_NONE), 0);
  expect_refusals(bad, [](const Cell&) { return true; });
}

/// Other kinds fail when they come to such a page. A collective would touch it without a guard.
TEST_F(EveryRequest, IsRefusedTheEndOfAMappedFileIfItIsACollective) {
  const int file = ::memfd_create("short", MFD_CLOEXEC);
  ASSERT_EQ(::ftruncate(file, longest_buffer - 64 * kibibyte), 0);
  void* start = ::mmap(nullptr, longest_buffer, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  ::close(file);
  expect_refusals({static_cast<std::byte*>(start), longest_buffer},
                  [](const Cell& cell) { return cell.is(Family::collective); });
}

/// The parameter is how many allocations succeed in each call of the subject's.
class EveryStarvedRequest : public EveryRequest, public testing::WithParamInterface<long> {};

TEST_P(EveryStarvedRequest, SucceedsOrLeavesNobodyWaiting) {
  if (is_subject) {
    post_at_subject([](Cell& cell) {
      allocations_left = GetParam();
      cell.post();
      allocations_left = plenty;
      if (!cell.is(Family::collective) && cause_of(cell.request.wait(0s)) == Cause::system)
        cell.post();
    });
    resume_agent();
  }
  post_at_peer();
  for (Cell& cell : cells) {
    if (is_subject) allocations_left = GetParam();
    const Cause outcome = cell.request.valid() ? cell.outcome() : Cause::none;
    allocations_left = plenty;
    const Cause failure = is_subject ? Cause::system : Cause::group_broken;
    EXPECT_THAT(outcome, AnyOf(Cause::none, cell.is(Family::collective) ? failure : Cause::none))
        << cell;
  }
  expect_true_outcomes();
}

INSTANTIATE_TEST_SUITE_P(, EveryStarvedRequest, testing::Values(0, 2, 8, 20));

class FaultOfEveryRequest : public EveryRequest {
 protected:
  void TearDown() override {}
};

TEST_F(FaultOfEveryRequest, LostPeer) {
  pid_t peer = ::getpid();
  must(group.broadcast(Rank{1}, one(peer)));
  while (!is_subject) ::pause();
  post_at_subject();
  const auto killed_at = std::chrono::steady_clock::now();
  ::kill(peer, SIGKILL);
  resume_agent();
  for (Cell& cell : cells) cell.outcome();
  EXPECT_LT(std::chrono::steady_clock::now() - killed_at, 5s);
  expect_failures(Cause::peer_died);
}

TEST_F(FaultOfEveryRequest, ReplacedAgent) {
  if (!is_subject) {
    // Its news comes whether the agent is this rank's too, or not.
    must(group.send_buffered(Rank{0}, Tag{1}, {}));
    EXPECT_TRUE(job().next_event(60s));
    return;
  }
  must(group.receive(Rank{1}, Tag{1}, {}).wait());
  post_at_subject();
  ::kill(agent, SIGKILL);
  expect_failures(Cause::agent_lost);
  for (const Cell& cell : cells) fill(cell.bytes, stored_later);
  for (const Endpoint& endpoint : endpoints) EXPECT_TRUE(endpoint.next_event(60s));
  for (const Cell& cell : cells) EXPECT_TRUE(is_filled(cell.bytes, stored_later)) << cell;
}

}  // namespace
}  // namespace orrery::conformance
