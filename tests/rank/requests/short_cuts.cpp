// Every short cut against every event that can befall a request on it, in a job of two ranks.
//
// A short cut needs a pair with traffic, and a peer that waits. So each row is first played many
// times in peace, and the event then comes straight after the subject's posts. Within a machine the
// rows take rings and offers, and between two they take a direct connection.
#include <csignal>
#include <list>

#include "rank/conformance/harness.hpp"

namespace orrery::conformance {
namespace {

constexpr Tag row_tag{1};
constexpr Tag word_tag{2};
constexpr std::uint64_t stored_later = UINT32_MAX;

struct ShortCut {
  enum class Call : std::uint8_t { send, send_synchronous, read };

  const char* name = "";
  Call call{};
  std::size_t count = 1;
  std::size_t length = kibibyte;
  bool is_to_itself = false;
  bool has_threads = false;  ///< They have given each context a ring and a stripe of its own.
};
using Call = ShortCut::Call;

constexpr std::array short_cuts{
    ShortCut{"synchronous message", Call::send_synchronous},
    ShortCut{"synchronous burst", Call::send_synchronous, 20},
    ShortCut{"long synchronous message", Call::send_synchronous, 1, 100 * kibibyte},
    ShortCut{"long message", Call::send, 1, 300 * kibibyte},
    ShortCut{"message in chunks", Call::send, 1, 700 * kibibyte},
    ShortCut{"held burst", Call::send, 40},
    ShortCut{"burst past the window", Call::send, 8, 40 * kibibyte},
    ShortCut{"message to itself", Call::send, 4, kibibyte, true},
    ShortCut{"long message to itself", Call::send, 2, 600 * kibibyte, true},
    ShortCut{"synchronous message to itself", Call::send_synchronous, 1, 20 * kibibyte, true},
    ShortCut{"burst in a stripe", Call::send, 20, kibibyte, false, true},
    ShortCut{"burst to itself in a stripe", Call::send, 20, kibibyte, true, true},
    ShortCut{"long reads", Call::read, 8, 40 * kibibyte},
    ShortCut{"burst of reads", Call::read, 8},
};

/// One rank's part in a row, on an endpoint of its own. Rank 0 is the subject.
struct Row : ShortCut {
  [[nodiscard]] bool is_subject() const { return group.rank() == Rank{0}; }
  [[nodiscard]] Rank other() const { return Rank{is_subject() ? 1 : 0}; }
  [[nodiscard]] bool receives() const { return call != Call::read && is_subject() == is_to_itself; }
  [[nodiscard]] std::span<std::byte> part(Buffer& bytes, std::size_t index) const {
    return std::span{bytes}.subspan(index * length, length);
  }
  [[nodiscard]] std::uint64_t seed_of(std::size_t index) const { return round * count + index; }

  /// The peer then waits in `meet` or `expect_true_outcomes`.
  void begin_round() {
    ++round;
    posts.clear();
    receipts.clear();
    for (std::size_t index = 0; index < count; ++index) {
      fill(part(source, index), seed_of(index));
      if (receives()) receipts.push_back(group.receive(Rank{0}, row_tag, part(target, index)));
    }
    meet();
    for (std::size_t index = 0; is_subject() && index < count; ++index)
      posts.push_back(post(index));
  }
  Request post(std::size_t index) {
    if (call == Call::read) return group.read({other(), key, index * length}, part(target, index));
    const Rank to = is_to_itself ? group.rank() : other();
    return call == Call::send ? group.send(to, row_tag, part(source, index))
                              : group.send_synchronous(to, row_tag, part(source, index));
  }
  void meet() const {
    must(group.send_buffered(other(), word_tag, {}));
    must(group.receive(other(), word_tag, {}).wait(60s));
  }

  /// Each request ends, and none succeeds with other bytes. Returns whether all have succeeded.
  bool expect_true_outcomes() {
    bool have_succeeded = true;
    for (std::vector<Request>* requests : {&posts, &receipts}) {
      for (std::size_t index = 0; index < requests->size(); ++index) {
        const Cause outcome = cause_of((*requests)[index].wait(60s));
        const bool has_bytes =
            outcome == Cause::none && (requests == &receipts || call == Call::read);
        EXPECT_NE(outcome, Cause::timed_out) << name;
        EXPECT_TRUE(!has_bytes || is_filled(part(target, index), seed_of(index))) << name;
        have_succeeded &= outcome == Cause::none;
      }
    }
    return have_succeeded;
  }
  void end_round() {
    EXPECT_TRUE(expect_true_outcomes()) << name;
    meet();
  }
  void warm_up() {
    for (int peaceful = 0; peaceful < 80; ++peaceful) {
      begin_round();
      end_round();
    }
  }
  /// Two threads take turns in two further contexts.
  void send_from_threads() const {
    const auto talk = [&](std::uint32_t step) {
      const Group apart = must(group.with_context({group.context().value + (step << 20)}));
      must(apart.send_buffered(group.rank(), word_tag, {}));
      must(apart.receive(group.rank(), word_tag, {}).wait());
    };
    for (int turn = 0; turn < 80; ++turn) {
      talk(1);
      std::jthread(talk, 2).join();
    }
  }
  /// The buffer of the subject's own requests.
  Buffer& lent() { return call == Call::read ? target : source; }

  Endpoint endpoint;
  Group group;
  Buffer source = Buffer(count * length);
  Buffer target = Buffer(count * length);
  Region region;
  Key key;
  std::uint64_t round = 0;
  std::vector<Request> posts;
  std::vector<Request> receipts;
};

class EveryShortCut : public Conformance {
 protected:
  EveryShortCut() {
    for (const ShortCut& short_cut : short_cuts) {
      Endpoint endpoint = must(Endpoint::open());
      Group pair = must(endpoint.group(fresh_context(), gather(endpoint.address())));
      Row& row = rows.emplace_back(Row{short_cut, std::move(endpoint), std::move(pair)});
      row.region = must(row.endpoint.expose(std::span{row.source}, Access::read));
      row.key = row.region.key();
      if (row.has_threads) row.send_from_threads();
      must(group.broadcast(Rank{1}, one(row.key)));
    }
    must(group.broadcast(Rank{0}, one(subject)));
  }

  const bool is_subject = self == Rank{0};
  pid_t subject = ::getpid();
  std::list<Row> rows;
};

TEST_F(EveryShortCut, GoesOnAfterACancel) {
  for (Row& row : rows) {
    row.warm_up();
    row.begin_round();
    for (Request& request : row.posts) request.cancel();
    row.end_round();
  }
}

/// A dropped send may leave its receive waiting, or make it fail.
TEST_F(EveryShortCut, LeavesItsBufferAloneAfterADrop) {
  for (Row& row : rows) {
    row.warm_up();
    row.begin_round();
    while (!row.posts.empty()) row.posts.pop_back();
    if (is_subject) fill(row.lent(), stored_later);
    row.meet();
    for (Request& request : row.receipts) request.cancel();
    row.expect_true_outcomes();
    row.meet();
    EXPECT_TRUE(!is_subject || is_filled(row.lent(), stored_later)) << row.name;
  }
}

TEST_F(EveryShortCut, EndsWithALeave) {
  for (Row& row : rows) {
    row.warm_up();
    row.begin_round();
    if (is_subject) {
      must(row.endpoint.leave());
      for (Request& request : row.posts) EXPECT_TRUE(request.test()) << row.name;
    }
    row.expect_true_outcomes();
    if (is_subject) fill(row.lent(), stored_later);
    must(group.barrier());
    EXPECT_TRUE(!is_subject || is_filled(row.lent(), stored_later)) << row.name;
  }
}

/// Only the peer ends the stop, once it has all its messages.
TEST_F(EveryShortCut, AdvancesThoughItsPosterIsStopped) {
  static std::atomic<bool> is_called;
  std::signal(SIGCONT, [](int) { is_called = true; });
  for (Row& row : rows) {
    row.warm_up();
    is_called = false;
    row.begin_round();
    if (is_subject) {
      while (!is_called) ::raise(SIGSTOP);
      must(row.group.send_buffered(row.other(), word_tag, {}));
    } else {
      EXPECT_TRUE(row.expect_true_outcomes()) << row.name;
      Request word = row.group.receive(row.other(), word_tag, {});
      while (!word.wait(10ms)) ::kill(subject, SIGCONT);
    }
    row.end_round();
  }
}

TEST_F(EveryShortCut, ReadsNothingOnceAWithdrawalHasReturned) {
  Row& row = rows.back();
  row.warm_up();
  row.region.withdraw();
  row.begin_round();
  for (Request& request : row.posts) EXPECT_EQ(cause_of(request.wait()), Cause::bad_key);
  row.meet();
}

/// The owner checks each read by itself, so the bad ones come amid good ones that keep it asked.
TEST_F(EveryShortCut, ReadsNothingWithoutTheRightOrOutOfBounds) {
  Row& row = rows.back();
  Buffer secret(row.length);
  const Region unreadable = must(row.endpoint.expose(std::span{secret}, Access::write));
  Key unentitled = unreadable.key();
  must(group.broadcast(Rank{1}, one(unentitled)));
  const std::pair<Remote, Cause> bad_reads[] = {
      {{row.other(), unentitled, 0}, Cause::access_denied},
      {{row.other(), Key{row.key.value + 1}, 0}, Cause::bad_key},
      {{row.other(), row.key, row.source.size() - 1}, Cause::out_of_bounds},
      {{row.other(), row.key, UINT64_MAX - 1}, Cause::out_of_bounds}};
  for (const auto& [remote, cause] : bad_reads) {
    row.warm_up();
    row.begin_round();
    fill(secret, stored_later);
    if (is_subject) {
      EXPECT_EQ(cause_of(row.group.read(remote, std::span{secret}).wait()), cause);
      EXPECT_TRUE(is_filled(secret, stored_later));
    }
    row.end_round();
  }
}

/// Its agent serves the reads that the owner has been asked for.
TEST_F(EveryShortCut, ReadsThoughTheOwnerIsStopped) {
  Row& row = rows.back();
  pid_t owner = ::getpid();
  must(group.broadcast(Rank{1}, one(owner)));
  row.warm_up();
  row.begin_round();
  if (is_subject) {
    EXPECT_TRUE(row.expect_true_outcomes());
    fill(row.target, stored_later);
    ::kill(owner, SIGSTOP);
    for (std::size_t index = 0; index < row.count; ++index) row.posts[index] = row.post(index);
    EXPECT_TRUE(row.expect_true_outcomes());
    ::kill(owner, SIGCONT);
  }
  row.end_round();
}

class FaultOfEveryShortCut : public EveryShortCut {
 protected:
  void TearDown() override {}
};

/// The rows' endpoints all have their short cuts still, as those last for seconds.
TEST_F(FaultOfEveryShortCut, LostPeer) {
  pid_t peer = ::getpid();
  must(group.broadcast(Rank{1}, one(peer)));
  for (Row& row : rows) row.warm_up();
  for (Row& row : rows) row.begin_round();
  while (!is_subject) std::ignore = rows.back().group.receive(Rank{0}, word_tag, {}).wait();
  const auto killed_at = std::chrono::steady_clock::now();
  ::kill(peer, SIGKILL);
  for (Row& row : rows) row.expect_true_outcomes();
  for (Row& row : rows) {
    if (row.is_to_itself) continue;
    EXPECT_EQ(cause_of(row.group.receive(row.other(), word_tag, {}).wait()), Cause::peer_died);
    EXPECT_EQ(cause_of(row.post(0).wait()), Cause::peer_died) << row.name;
  }
  EXPECT_LT(std::chrono::steady_clock::now() - killed_at, 5s);
}

}  // namespace
}  // namespace orrery::conformance
