// One rank of the fault check: random traffic between a job's ranks, through the C++ interface.
#include <deque>
#include <list>
#include <mutex>
#include <numeric>
#include <optional>
#include <orrery/orrery.hpp>
#include <vector>

#include "burst.hpp"
#include "late_stores.hpp"
#include "paths.hpp"
#include "record.hpp"
#include "slow_pages.hpp"
#include "spread.hpp"
#include "started_round.hpp"

using namespace orrery;
constexpr u64 region_words = MB / 8, window_half = 2 * MB, twin_steps = 0x4000;

std::uint32_t salt(u64 exposure, u64 at) {
  return (exposure * 7919 + at) * 2654435761u;
}

// The program's own handler comes first, and must get its own faults and no others.
thread_local void* volatile faulting_page = nullptr;
void on_fault(int number) {
  if (!faulting_page || mprotect(faulting_page, 4 * KB, PROT_READ | PROT_WRITE))
    signal(number, SIG_DFL);  // The fault comes again, as a crash.
  faulting_page = nullptr;
}

Job join(Board& board) {
  signal(SIGSEGV, on_fault);
  if (seated(board)) board.rank[std::atoi(std::getenv("ORRERY_RANK"))].starting = getpid();
  auto job = Job::join();
  if (!job) std::puts(job.error().message().c_str()), std::exit(1);
  return std::move(*job);
}

struct Slot {  // A buffer, and the one operation that may use it.
  Kind kind;
  short context, peer, tag;
  u64 capacity;
  u64* data = nullptr;
  Allocation allocation{}, spread_allocation{};
  std::optional<Spread> spread{};  // If it has one, the library sees that and not `data`.
  Record* record = nullptr;
  u64 dirty = 0, floor = 0, offset = 0, room = 0;
  struct {
    u64 id, length, target;
    bool finished;
  } written{};
  i64 rest_until = 0, unseen = 0;
};

class Player {
 public:
  Player(const std::string& folder, u64 largest, double allocator_share, double pace,
         const std::string& without)
      : allocator_share(allocator_share),
        pace(pace),
        without(without),
        board(*static_cast<Board*>(map_file(folder + "/board", 4 * MB))),
        life(++board.lives),
        records(
            static_cast<Record*>(map_file(folder + "/life-" + std::to_string(life), 1024 * MB))) {
    for (Context context{0}; context.value <= 6; ++context.value)
      groups.push_back(*world.with_context(context));
    // Contexts: 1 named, 2 wildcard, 3 named with large messages, 4 receives that never match,
    // 5 probes and claims, 6 messages that are left waiting for seconds.
    for (short peer = 0; peer < world.size(); ++peer) {
      for (int i = 0; i < 24; ++i) slots.push_back({Send, 0, peer, 0, i < 20 ? 16 * KB : MB});
      for (short tag : {0, -1, 1, -1, 2, -1}) slots.push_back({Receive, 1, peer, tag, MB});
      for (short tag : {-1, peer % 3}) slots.push_back({Receive, 2, -1, tag, MB});
      for (short context : {2, 3, 4})
        slots.push_back({Receive, context, peer, -1,
                         context == 2   ? MB
                         : context == 3 ? largest
                                        : 64});
      for (u64 capacity : {4 * KB, MB}) slots.push_back({Read, 0, peer, 0, capacity});
      slots.push_back({Send, 3, peer, 0, largest});
      for (short shared : {0, 1}) slots.push_back({Add, shared, peer, 0, 64});
      slots.push_back({Write, 0, peer, 0, MB});
      if (has("withdraw")) slots.push_back({Window, 0, peer, 0, window_half});
      if (!has("hoard")) continue;
      for (int i = 0; i < 6; ++i) slots.push_back({Send, 6, peer, 0, i < 5 ? 8 * KB : 512 * KB});
      for (short tag : {2, -1, -1}) slots.push_back({Receive, 6, peer, tag, 512 * KB});
      slots.push_back({Receive, 6, -1, short(peer % 4 - 1), 512 * KB});
    }
    slots.push_back({Receive, 4, -1, -1, 64});
    requests.resize(slots.size());
    const u64 words = region_words + max_lives + world.size() * MB / 8;
    memory = {static_cast<u64*>(pages.allocate(words * 8)), words};
  }

  void run() {
    if (seated(board)) board.rank[self].process = getpid();
    SlowPages::spare_this_thread();
    if (SlowPages::wanted()) beside([this] { pages.serve(board.slowness[self]); });
    follow_events();
    beside([this] { watch(); });
    if (has("probe")) beside([this] { probe_and_claim(); }), beside([this] { probe_in_vain(); });
    if (has("buffered")) beside([this] { flush(); });
    if (has("withdraw")) beside([this] { expose_and_withdraw(); });
    if (has("collective")) beside([this] { join_rounds(); });
    if (has("successor")) beside([this] { meet_successors(); });
    if (has("bad_buffer")) beside([this] { use_bad_buffers(); });
    PathCounter::start(board);
    for (i64 next_offer = 0, leave_by = 0; !board.end_at || now() < board.end_at;) {
      follow_events();
      write_version();
      if (now() > hoard_until)
        hoarding = !hoarding, hoard_until = now() + dice() % ((hoarding ? 9000 : 1000) * ms);
      const i64 emptied = found_empty();
      for (u64 i = 0; i < slots.size(); ++i) observe(i);
      if (emptied && seated(board)) board.emptied[self][0] = emptied;
      const i64 asked =
          board.rank[self].process == getpid() ? board.rank[self].command.exchange(0) : 0;
      if (asked && asked != Compute)
        leaving = asked,
        leave_by = now() + (asked == LeaveAbruptly || asked == LeaveAndBeKilled ? dice() % (5 * ms)
                                                                                : 1000 * ms);
      if (now() >= next_offer || asked) {
        next_offer = now() + ms;
        offer(quiet() || (leaving && !asked), asked);
        if (asked == Compute)
          compute(7000 * ms);
        else if (!draining() && !leaving && chance(has_stolen_time ? .04 : .001))
          compute(dice() % (400 * ms));
      }
      const auto sending = [](Slot& s) {
        return s.kind == Send && s.context != 6 && s.record && !s.record->done;
      };
      if (leaving && (now() > leave_by || std::ranges::none_of(slots, sending))) depart();
      if (has_bursts && !leaving && !draining()) play_burst();
      if (auto found = wait_any(requests, std::chrono::milliseconds(1));
          !found && found.error().cause != Cause::timed_out)
        usleep(1000);
    }
    for (Slot& slot : slots)
      if (slot.record && slot.record->done) check_untouched(slot);
    note_budgets(1);
    note(Ended);
    usleep(700'000);  // Until nobody is recording any more.
    (void)job.leave();
    requests.clear();
    _exit(0);
  }

 private:
  friend struct StartedRound<Player>;

  bool has(const char* part) const { return without.find(part) == std::string::npos; }
  bool quiet() const { return board.quiet_at && now() > board.quiet_at; }
  bool draining() const { return board.drain || quiet(); }

  // The time at which no message was waiting for the main thread's receives, or 0. One that is held
  // back at the cap on envelopes has not been sent successfully.
  i64 found_empty() {
    const i64 time = now();
    if (!board.drain || troubled || time < next_look) return 0;
    next_look = time + 50 * ms;
    for (int context : {1, 2, 3, 6}) {
      const auto seen = groups[context].probe(any_source, any_tag);
      const Cause cause = seen ? Cause::none : seen.error().cause;
      if (cause != Cause::no_message && cause != Cause::envelope_limit) return 0;
    }
    return time;
  }

  Record& note(Kind kind, short peer = -2) {
    Record& record = records[count++];
    record = {
        .post = now(), .mine = job.incarnation().value, .kind = kind, .peer = peer, .from = -2};
    return record;
  }

  void beside(auto work) {
    std::thread([work, start = dice()] {
      SlowPages::spare_this_thread(), dice.seed(start), work();
    }).detach();
  }

  // A call that blocks can't say that it is unfinished, so another thread does.
  auto watched(Record& record, auto call) {
    {
      std::lock_guard lock(watch_mutex);
      blocked.push_back(&record);
    }
    auto result = call();
    {
      std::lock_guard lock(watch_mutex);
      std::erase(blocked, &record);
    }
    if (!result)
      record.cause = short(result.error().cause), record.from = result.error().peer.value;
    if (job.incarnation().value != record.mine && record.kind != Left) record.mine = 0;
    return result;
  }
  void watch() {
    for (;; usleep(10'000)) {
      const i64 time = now();
      std::lock_guard lock(watch_mutex);
      for (Record* record : blocked) record->pending = std::max(record->post, time);
    }
  }

  static void describe(Record& record, const Completion& got) {
    record.theirs = got.incarnation.value, record.id = got.immediate, record.length = got.length,
    record.got_tag = got.tag.value;
    record.flags |= short(got.protocol) << 8;
  }

  // A probe as a request has the flag `Sync`. It is cancelled once it has waited `long_enough`.
  Result<Completion> start_probe(Record& record, TagFilter filter, auto long_enough) {
    record.flags |= Sync;
    Request request = groups[record.context].start_probe(Rank{record.peer}, filter);
    for (i64 before = now(); !request.test(); before = now()) {
      record.pending = before;
      if (!(record.flags & Cancelled) && long_enough(before - record.post))
        record.flags |= Cancelled, record.aux = now(), request.cancel();
      (void)request.wait(std::chrono::milliseconds(4));
    }
    const auto result = request.wait();
    if (!result)
      record.cause = short(result.error().cause), record.from = result.error().peer.value;
    if (job.incarnation().value != record.mine) record.mine = 0;
    return result;
  }

  // The only taker of context 5. A claim is recorded as a receive, with the time of
  // the last `Claim::receive` in `aux`. Each such call is also an `Attempt`, with the claim's place
  // in `aux`.
  void probe_and_claim() {
    struct Held {
      i64 until;
      Record* record;
      Claim claim;
      int last_tries = 3;
    };
    std::list<Held> held;
    std::vector<u64> buffer(MB / 8);
    std::memset(buffer.data(), guard, MB);
    const auto finish = [&](Record& record, Request request, Record* attempt = nullptr) {
      for (i64 before = now();; before = now()) {
        const auto result = request.wait(std::chrono::milliseconds(10));
        if (!result && result.error().cause == Cause::timed_out) {
          record.pending = before;
          if (attempt) attempt->pending = before;
          if (!(record.flags & (Claimed | Cancelled)) && before > record.post + 6000 * ms)
            record.flags |= Cancelled, record.aux = now(), request.cancel();
          continue;
        }
        const Completion& got = result ? *result : result.error().matched;
        if (result && record.flags & Claimed && got.immediate != record.id) record.flags |= Corrupt;
        if (result || !(record.flags & Claimed))
          describe(record, got), record.from = result ? got.peer.value : result.error().peer.value;
        if (result && !intact(buffer.data(), got.immediate, got.length)) record.flags |= Corrupt;
        std::memset(buffer.data(), guard, result ? got.length : MB);
        return short(result ? Cause::none : result.error().cause);
      }
    };
    const auto ask = [&](Record& record, Claim& claim) {
      Record& attempt = note(Attempt, record.from);
      attempt.context = 5, attempt.id = record.id, attempt.aux = life << 32 | (&record - records);
      attempt.cause = finish(record, std::move(claim).receive({buffer.data(), MB}), &attempt);
      attempt.done = now();
      return attempt.cause;
    };
    for (; !leaving; usleep(draining() ? 100 : 2000)) {
      held.remove_if([&](Held& one) {
        Record& record = *one.record;
        if (now() < one.until && (record.aux || !draining())) return false;
        if (!std::exchange(record.aux, now()) && chance(.1)) record.flags |= Dropped;
        const short cause =
            record.flags & Dropped ? short(Cause::cancelled) : ask(record, one.claim);
        // While its sender is lost, a claim keeps its message, and is asked again.
        one.until = now() + 100 * ms,
        one.last_tries -= draining() && !(troubled >> record.from & 1);
        if (cause > short(Cause::peer_died) && cause < short(Cause::agent_lost) && one.last_tries)
          return false;
        record.cause = cause, record.done = now();
        return true;
      });
      const bool all = draining(), claims = chance(.5), waits = all || chance(.5);
      const short peer = all || chance(.5) ? -1 : dice() % world.size(),
                  tag = all || chance(.5) ? -1 : dice() % 3;
      const TagFilter filter = tag < 0 ? any_tag : Tag(tag);
      const Timeout timeout{waits ? 1 + dice() % (8 * ms) : 0};
      Record& record = note(claims ? Receive : Probe, peer);
      record.context = 5, record.tag = tag, record.flags = claims * Claimed | waits * Waits;
      if (claims) {
        auto claim = watched(record, [&] { return groups[5].claim(Rank{peer}, filter, timeout); });
        if (!claim) {
          record.done = now();
          if (all && claim.error().cause == Cause::no_message && held.empty() && !troubled &&
              seated(board))
            board.emptied[self][1] = record.post;
          continue;
        }
        describe(record, claim->message()), record.from = claim->message().peer.value;
        held.push_back(
            {now() + i64(chance(.03) ? dice() % (8000 * ms) : 0), &record, std::move(*claim)});
        continue;
      }
      const i64 patience = chance(.02) ? 2000 * ms : 0;
      const auto long_enough = [&](i64 waited) {
        return waited > timeout.count() && (waited > patience || draining());
      };
      const auto seen =
          waits && chance(.4)
              ? start_probe(record, filter, long_enough)
              : watched(record, [&] { return groups[5].probe(Rank{peer}, filter, timeout); });
      if (seen) describe(record, *seen), record.from = seen->peer.value;
      record.done = now();
      if (!seen || chance(.1)) continue;
      Record& receive = note(Receive, seen->peer.value);
      receive.context = 5, receive.tag = tag, record.aux = life << 32 | (&receive - records);
      Request request = groups[5].receive(seen->peer, filter, {buffer.data(), MB});
      if (job.incarnation().value != receive.mine) receive.mine = 0;
      receive.cause = finish(receive, std::move(request)), receive.done = now();
    }
    for (;;) pause();  // The claims that are held stay so.
  }

  void probe_in_vain() {
    for (; !leaving; usleep(dice() % 100'000)) {
      const Rank peer{chance(.5) ? -1 : int(dice() % world.size())};
      Record& record = note(Probe, peer.value);
      record.context = 4, record.tag = -1, record.flags = Waits;
      if (chance(.33))
        (void)start_probe(record, any_tag, [](i64 waited) { return waited > 15'000 * ms; });
      else if (chance(.5))
        (void)watched(record,
                      [&] { return groups[4].probe(peer, any_tag, std::chrono::seconds(15)); });
      else
        (void)watched(record,
                      [&] { return groups[4].claim(peer, any_tag, std::chrono::seconds(15)); });
      record.done = now();
    }
  }

  void flush() {
    for (; usleep(dice() % (chance(.1) ? 3'000'000 : 100'000)), !leaving;) {
      Record& record = note(Flush);
      const Timeout timeout = chance(.7) ? forever : Timeout(dice() % (20 * ms));
      (void)watched(record, [&] { return job.flush(timeout); });
      record.done = now();
      if (chance(.1)) note_budgets(0);
    }
  }

  void note_budgets(short last) {
    const auto counts = job.statistics();
    if (!counts) return;
    Record& record = note(Budget);
    record.tag = last, record.length = counts->unexpected_peak_bytes,
    record.aux = counts->pinned_peak_bytes;
    record.id = counts->waiting_envelopes, record.theirs = counts->unexpected_bytes;
  }

  // Peers read one half of a window and write the other, while it is withdrawn under them.
  void expose_and_withdraw() {
    struct {
      u64* data;
      Record* last;
      Allocation allocation;
    } windows[2]{};
    for (u64 turn = 0; !leaving && !quiet(); ++turn) {
      auto& window = windows[turn % 2];
      if (!window.data && chance(allocator_share))
        window.allocation = Allocation::create(2 * window_half).value();
      if (!window.data)
        window.data =
            static_cast<u64*>(window.allocation.bytes().empty() ? pages.allocate(2 * window_half)
                                                                : window.allocation.bytes().data());
      if (window.last && !guarded(window.data, 2 * window_half)) window.last->flags |= Touched;
      if (!window.last) std::memset(window.data, guard, 2 * window_half);
      Record& opening = note(Withdraw);
      opening.tag = 1, window.last = nullptr;
      auto region = watched(opening, [&] {
        return job.expose({window.data, 2 * window_half}, Access::read_write);
      });
      opening.done = now();
      if (!region) {
        usleep(50'000);
        continue;
      }
      const u64 key = region->key().value;
      fill(window.data, key, window_half);
      if (seated(board)) board.rank[self].window = key;
      usleep(dice() % (chance(.1) ? 3'000'000 : 200'000));
      Record& record = *(window.last = &note(Withdraw));
      (void)watched(record, [&] { return region->withdraw(), Result<>{}; });
      bool sound = true;  // Each word is guarded as it is read, so that no late write is missed.
      for (u64& written : std::span{window.data + window_half / 8, window_half / 8})
        sound &= is_sound(std::exchange(written, guard_word));
      std::memset(window.data, guard, window_half);
      if (!sound) record.flags |= Corrupt;
      record.done = now(), board.rank[self].withdrawn = key;
    }
    for (;;) pause();
  }

  // The board brings a successor's address even through a cut, and so often before Orrery's news.
  void meet_successors() {
    LateStores stores(memory.subspan(region_words, max_lives),
                      memory.subspan(region_words + max_lives));
    std::vector<std::vector<u64>> lives(world.size());
    for (; !leaving; usleep(2000), stores.look()) {
      for (short peer = 0; peer < world.size(); ++peer) {
        const auto& latest = board.exposure[board.rank[peer].exposure];
        std::vector<u64>& earlier = lives[peer];
        if (peer == self || latest.life <= (earlier.empty() ? 0 : earlier.back())) continue;
        if (!earlier.empty() && chance(.7)) {
          const Address address{latest.address};
          Record& record = note(Successor, peer);
          record.theirs = latest.incarnation;
          if (watched(record, [&] { return job.group(Context{7}, {&address, 1}); }))
            stores.forbid(record, earlier);
          record.done = now();
        }
        earlier.push_back(latest.life);
      }
    }
  }

  // One page of each buffer lacks the right: from the start, or with the flag `Waits` only once a
  // read is under way. The calls go among the good ones, so other rules see what they take or
  // leave.
  void use_bad_buffers() {
    enum Call : short { send, send_buffered, write, receive, read, calls };
    constexpr u64 page = 4 * KB;
    auto* const data = static_cast<u64*>(
        mmap(nullptr, MB, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    for (; !leaving && !quiet(); usleep(dice() % 40'000)) {
      const Rank peer{int(dice() % world.size())};
      const u64 target = board.rank[peer.value].exposure;
      if (!target) continue;
      const bool later = chance(.4);
      const auto call = later ? read : Call(dice() % calls);
      const Bytes buffer{data, 8 + (any_size(call == send_buffered ? 32 * KB : MB - 8) & ~7)};
      const u64 length = buffer.size();
      const auto protect = [&, spoilt = data + dice() % length / page * page / 8](int rights) {
        if (mprotect(spoilt, page, rights)) std::abort();
      };
      const int lacking = call >= receive && chance(.5) ? PROT_READ : PROT_NONE;
      const Key key{board.exposure[target].key};
      std::memset(data, guard, length);
      if (!later) protect(lacking);
      Record& record = note(BadBuffer, peer.value);
      record.tag = call, record.length = length, record.flags = later * Waits;
      const auto result = watched(record, [&]() -> Result<> {
        if (call == send_buffered) return groups[1].send_buffered(peer, Tag(0), buffer);
        const Remote stripe{peer, key, (region_words + max_lives) * 8 + self * MB};
        Request request = call == send      ? groups[1].send(peer, Tag(0), buffer)
                          : call == write   ? world.write(stripe, buffer)
                          : call == receive ? groups[1].receive(peer, any_tag, buffer)
                                            : world.read({peer, key, 0}, buffer);
        if (later) usleep(any_size(2000)), protect(lacking);
        if (later && chance(.3)) usleep(dice() % 8000);  // The library must place it unasked.
        return request.wait().map([](const Completion&) {});
      });
      record.done = now();
      protect(PROT_READ | PROT_WRITE);
      if (chance(.05) && !mprotect(data, page, PROT_NONE))
        faulting_page = data, (void)*static_cast<volatile u64*>(data);
      for (u64 at = 0; later && result && at < length / 8; ++at)
        if (std::uint32_t(data[at]) != salt(target, at)) record.flags |= Corrupt;
    }
  }

  // A round is a subgroup in a fresh context. It starts only if all its members, with no loss
  // unacknowledged, have made the group within 60 ms, which is less than a restart takes.
  // Two lanes of rounds make blocking calls, and two start requests.
  void join_rounds() {
    for (i64 joined[4] = {-1, -1, -1, -1}; !leaving && !quiet(); usleep(3000)) {
      for (int lane = 0; lane < (has("started") ? 4 : 2); ++lane) {
        i64 turn = board.lane[lane], none = 0;
        const i64 number = 4 * turn + lane;
        auto& round = board.round[number % max_rounds];
        std::mt19937_64 shape(seed * max_rounds + number);
        std::vector<Rank> members;
        for (int r = 0; r < world.size(); ++r) members.push_back(Rank{r});
        std::ranges::shuffle(members, shape);
        if (shape() % 3) members.resize(2 + shape() % (world.size() - 1));
        if (has_bursts && ranks_per_machine > 1 && shape() % 4 == 0) {
          const int first = members[0].value / ranks_per_machine * ranks_per_machine;
          members.clear();
          for (int r = 0; r < ranks_per_machine; ++r) members.push_back(Rank{first + r});
        }
        i64 all = 0, ready = round.ready;
        for (Rank member : members) all |= i64{1} << member.value;
        round.opened.compare_exchange_strong(none, now());
        if (ready != all && now() > round.opened + 60 * ms)
          round.ready.compare_exchange_strong(ready, ready | abandoned);
        if (ready & abandoned || round.ended || now() > round.opened + 9000 * ms)
          board.lane[lane].compare_exchange_strong(turn, turn + 1);
        if (joined[lane] == number || !seated(board) || !(all >> self & 1) ||
            ready & (abandoned | i64{1} << self) || all & troubled)
          continue;
        if (std::ranges::any_of(members,
                                [&](Rank member) { return !board.rank[member.value].exposure; }))
          continue;
        joined[lane] = number;
        beside([=, this, &round, start = shape()] {
          const i64 made = now();
          const u64 mine = job.incarnation().value;
          const u64 first = start % 3 ? 0 : 1 + start / 3 % members.size();
          Growing growing = make_group(Context(100 + number), members, first);
          if (!growing.made) return;
          // A twin has the same context and members in another order, and plays at the same time.
          std::vector<Rank> turned = members;
          std::ranges::rotate(turned, turned.begin() + 1);
          std::optional<Group> twin;
          if (!first && has("twin") && start / 3 % 3 == 0)
            twin = *world.subgroup(Context(100 + number), turned);
          if (now() > round.opened + 60 * ms) return;
          arrive(round.ready, self);
          while (round.ready != all && !(round.ready & abandoned)) usleep(500);
          if (round.ready != all || !grow(growing, members, number, made, mine)) return;
          if (lane >= 2) {
            using Round = StartedRound<Player>;
            const u64 id = number << 16;
            if (twin)
              beside([=, this] {
                Round{*this, *twin, turned, id | twin_steps, made, mine, std::mt19937_64(~start)}
                    .play();
              });
            Round{*this, std::move(growing.group), members, id, made, mine, std::mt19937_64(start)}
                .play_to_the_end(round);
            round.ended = now();
            return;
          }
          if (twin)
            beside([=, this, &round] {
              play_round(*twin, turned, number << 16 | twin_steps, all, made, mine,
                         std::mt19937_64(~start), false, round.ended);
            });
          const bool remakes = !first && has("remake") && start / 3 % 3 == 1;
          play_round(std::move(growing.group), members, number << 16, all, made, mine,
                     std::mt19937_64(start), remakes, round.ended);
        });
      }
    }
  }

  // A group of addresses starts with its first members, and gets the rest from `grow`.
  struct Growing {
    Group group;
    std::vector<Address> rest;
    bool made = true;
  };
  Growing make_group(Context context, const std::vector<Rank>& members, u64 first) {
    if (!first) return {*world.subgroup(context, members)};
    std::vector<Address> addresses, rest;
    for (Rank member : members)
      addresses.push_back({board.exposure[board.rank[member.value].exposure].address});
    if (u64(std::ranges::find(members, Rank{self}) - members.begin()) < first)
      rest.assign(addresses.begin() + first, addresses.end());
    const auto group =
        job.group(context, std::span{addresses}.first(addresses.size() - rest.size()));
    if (group && group->rank() != no_rank) return {*group, rest};
    return {.made = false};  // Its own address was out of date.
  }

  // The first members may have had a barrier among themselves.
  bool grow(const Growing& growing, const std::vector<Rank>& members, u64 number, i64 made,
            u64 mine) {
    if (growing.rest.empty()) return true;
    if (number % 8 < 4) {
      Record& record = note(Collective);
      for (Rank member : std::span{members}.first(growing.group.size()))
        record.aux |= u64{1} << member.value;
      record.id = number << 16 | 0xfffe, record.length = made, record.mine = mine;
      (void)watched(record, [&] { return growing.group.barrier(); });
      if (record.from >= 0) record.from = members[record.from].value;
      record.done = now();
    }
    return growing.group.add(growing.rest).has_value();
  }

  // A member that `remakes` holds no group between its steps, and pauses now and then, so that
  // losses fall between two handles.
  void play_round(Group group, const std::vector<Rank>& members, u64 first_id, u64 all, i64 made,
                  u64 mine, std::mt19937_64 plan, bool remakes, auto& ended) {
    const u64 size = members.size(), place = group.rank().value;
    const auto rest = [&](u64 microseconds) {
      if (remakes) group = {};
      usleep(microseconds);
      if (remakes) group = *world.subgroup(Context(100 + (first_id >> 16)), members);
    };
    const bool is_local = std::ranges::all_of(members, [&](Rank member) {
      return member.value / ranks_per_machine == self / ranks_per_machine;
    });
    for (u64 step = 0, steps = 1 + plan() % (has_bursts ? 400 : 150); step < steps; ++step) {
      const bool is_marked = has_bursts && is_local && step > 40 && plan() % 2;  // For paths.hpp.
      const u64 id = first_id | step, kind = is_marked ? 2 : plan() % 5, root = plan() % size,
                bits = is_marked ? 5 : plan() % (plan() % 20 ? 12 : 19);
      const u64 words = 1 + plan() % (u64{1} << bits) / (kind == 2 ? size : 1),
                total = kind == 2 ? words * size : words;
      const auto share = [&](u64 member, u64 at) {
        if (is_marked) return word(within_a_machine | (id * 64 + member), words * 8, at);
        return word(id * 64 + member, 1, at + 2);
      };
      const auto real = [&](u64 member, u64 at) {
        return std::ldexp(double(share(member, at) >> 40), int(share(member, at) >> 8 & 63));
      };
      std::vector<u64> data(total + 1, 7), own(words);
      for (u64 at = 0; at < words; ++at)
        own[at] = kind == 4 ? std::bit_cast<u64>(real(place, at)) : share(place, at);
      if (kind > 2 || (kind == 1 && place == root)) std::ranges::copy(own, data.begin());
      Record& record = note(Collective);
      record.id = id, record.aux = all, record.tag = kind, record.length = made, record.mine = mine;
      record.context = remakes ? 2 : bool(first_id & twin_steps);
      const bool worked =
          watched(record, [&] {
            if (kind == 0) return group.barrier();
            if (kind == 1) return group.broadcast(Rank(root), {data.data(), words * 8});
            if (kind == 2) return group.allgather(std::span{own}, {data.data(), total * 8});
            return group.allreduce({data.data(), words * 8},
                                   kind == 3 ? Element::uint64 : Element::float64, Reduction::sum);
          }).has_value();
      if (record.from >= 0)
        record.from = u64(record.from) < size ? members[record.from].value : 999;
      record.done = now();
      if (data[total] != 7) record.flags |= Corrupt;
      if (!worked) {
        std::memset(data.data(), guard, total * 8), std::ranges::fill(own, 0), ended = now();
        rest(dice() % 6'000'000);
        if (!guarded(data.data(), total * 8)) record.flags |= Touched;
        Record& again = note(Collective);  // A group that is broken stays so.
        again.id = first_id | 0xbfff, again.aux = all, again.length = made, again.mine = mine,
        again.flags = OldKey;
        (void)watched(again, [&] { return group.barrier(); });
        again.from = -2, again.done = now();
        return;
      }
      for (u64 at = 0; kind && at < total; ++at) {
        u64 sum = 0;
        double about = 0;
        for (u64 member = 0; kind > 2 && member < size; ++member)
          sum += share(member, at), about += kind == 4 ? real(member, at) : 0;
        const bool right = kind == 1   ? data[at] == share(root, at)
                           : kind == 2 ? data[at] == share(at / words, at % words)
                           : kind == 3
                               ? data[at] == sum
                               : std::abs(std::bit_cast<double>(data[at]) - about) <= about * 1e-12;
        if (!right) record.flags |= Corrupt;
        record.theirs = record.theirs * 0x100000001b3 + data[at];
      }
      if (has_bursts && !remakes && plan() % 16) continue;
      rest(remakes && plan() % 40 == 0 ? 1'500'000
                                       : dice() % (has_bursts && !remakes ? 80'000 : 15'000));
    }
    ended = now();
  }

  void follow_events() {
    while (const auto event = job.next_event()) {
      Record& record = note(Event, event->rank.value);
      record.theirs = event->incarnation.value, record.tag = short(event->change),
      record.cause = short(event->cause), record.id = event->serial;
      troubled |= i64{1} << event->rank.value, latest[event->rank.value] = *event;
      unacknowledged.emplace_back(now() + (chance(.15) ? dice() % (300 * ms) : 0), *event);
    }
    for (; !unacknowledged.empty() && unacknowledged[0].first <= now();
         unacknowledged.pop_front()) {
      const PeerEvent& event = unacknowledged[0].second;
      Record& record = note(Ack, event.rank.value);
      record.theirs = event.incarnation.value, record.tag = short(event.change);
      record.id = event.serial;
      if (event.change == PeerChange::lost && has("give_up") && chance(.25))
        record.flags = Dropped, job.give_up(event);
      else
        job.acknowledge(event);
      record.done = now();
      const PeerEvent& last = latest[event.rank.value];
      if (event.change != PeerChange::lost && last.change == event.change &&
          last.serial == event.serial)
        troubled &= ~(i64{1} << event.rank.value);
    }
    const u64 current = job.incarnation().value;
    if (current == incarnation) return;
    auto exposed = job.expose(std::span{memory}, Access::read_write);
    const auto statistics = job.statistics();
    if (!exposed || !statistics || job.incarnation().value != current) return;
    region = std::move(*exposed), incarnation = current, exposure = ++board.exposures;
    auto& entry = board.exposure[exposure];
    entry.key = region.key().value, entry.incarnation = current,
    entry.previous = board.rank[self].exposure, entry.life = life;
    entry.address = job.address().bytes;
    last_write = 0, write_version();
    if (seated(board))
      board.rank[self].agent = statistics->agent_process, board.rank[self].exposure = exposure;
    note(Born, self).mine = current;
  }

  void write_version() {
    if (now() < last_write + 2 * ms) return;
    last_write = now(), ++version;
    for (u64 at = 0; at < region_words; ++at) memory[at] = version << 32 | salt(exposure, at);
    std::atomic_thread_fence(std::memory_order_seq_cst);
    board.exposure[exposure].version = version;
  }

  static u64 peek(const Slot& slot, u64 at) {
    if (!slot.spread) return std::atomic_ref(slot.data[at]).load();
    u64 word = guard_word;
    return slot.spread->gather(&word, at * 8, 8), word;
  }

  // No library call is made here. The rank only watches for the last word of each payload.
  void compute(i64 duration) {
    for (const i64 until = now() + duration; now() < until;) {
      has_stolen_time ? spin(ms) : void(usleep(1000));
      write_version();
      for (Slot& slot : slots) {
        if ((slot.kind != Receive && slot.kind != Read) || !slot.record || slot.record->done ||
            slot.room < slot.capacity)
          continue;
        const i64 time = now();
        const u64 length = slot.kind == Read ? slot.record->length : peek(slot, 1);
        if (length < 16 || length > slot.capacity || peek(slot, length / 8 - 1) == guard_word)
          slot.unseen = time;
      }
    }
  }

  void offer(bool receive_only, bool burst) {
    const int favourite = chance(.02) ? dice() % world.size() : -2;
    const double share = pace * 8 / world.size();
    const bool storm = board.storm || board.trap_process, drain = draining();
    bool prepared = false;  // Large buffers are touched one at a time, so that a restart is quick.
    for (u64 n = 0, first = dice(); n < slots.size(); ++n) {
      const u64 i = (first % slots.size() + n) % slots.size();
      Slot& slot = slots[i];
      if (requests[i].valid() || (!drain && now() < slot.rest_until)) continue;
      if (slot.kind == Receive && slot.context == 6 && hoarding && !drain) continue;
      if (!slot.data) {
        if (slot.capacity > window_half && std::exchange(prepared, true)) continue;
        slot.data = static_cast<u64*>(allocate(slot.capacity, slot.allocation));
        std::memset(slot.data, guard, slot.capacity);
        if (const u64 length = Spread::length_for(slot.capacity);
            has("strided") && slot.kind != Add && slot.kind != Window && chance(.2))
          slot.spread.emplace(allocate(length, slot.spread_allocation), length);
      }
      double odds = share * (slot.kind == Window  ? .003
                             : slot.capacity > MB ? (storm ? .01 : .0002)
                             : slot.kind == Send  ? .001
                                                  : .004);
      if (slot.kind == Send && slot.capacity <= MB &&
          (burst || (slot.peer == favourite && slot.context != 6)))
        odds = .5;
      if (burst && (slot.kind == Add || slot.kind == Write)) odds = .5;
      if (slot.kind == Receive || (!receive_only && chance(odds))) post(i);
    }
  }

  // Ranks begin a burst at about the same time. One that misses it is not waited for.
  void play_burst() {
    constexpr i64 period = 100 * ms;
    const i64 number = now() / period, end = number * period + period * 2 / 3;
    if (std::exchange(last_burst, number) == number) return;
    const Burst burst(number / 4, self, world.size());
    for (int step = 0; step < burst.steps && now() < end; step += burst.at_once) {
      u64 awaited = 0;
      for (const int partner : burst.partners)
        for (int n = 0; n < burst.at_once; ++n) awaited += send_in(burst, partner);
      if (board.trap_process && chance(.01)) spring_the_trap();
      if (has("buffered") && chance(burst.buffered / 8)) flush_briefly();
      for (const i64 limit = now() + 5 * ms; awaited && now() < limit;) {
        const auto found = wait_any(requests, std::chrono::milliseconds(5));
        if (!found) break;
        observe(*found);
        const Slot& slot = slots[*found];
        if (slot.kind != Receive || slot.context > 2 || slot.record->cause) continue;
        --awaited, post(*found);
      }
    }
  }

  bool send_in(const Burst& burst, int partner) {
    const bool odd = chance(burst.odd), large = odd ? chance(.5) : burst.longest > 16 * KB;
    for (u64 i = 0; i < slots.size() && partner != self; ++i) {
      const Slot& slot = slots[i];
      if (slot.kind != Send || slot.context || slot.peer != partner || !slot.data ||
          requests[i].valid() || (slot.capacity == MB) != large || now() < slot.rest_until)
        continue;
      post(i, odd ? nullptr : &burst);
      if (requests[i].valid() && chance(.3)) (void)requests[i].wait(std::chrono::milliseconds(1));
      return true;
    }
    return false;
  }

  void flush_briefly() {
    Record& record = note(Flush);
    record.context = 1;
    (void)watched(record, [&] { return job.flush(std::chrono::milliseconds(2)); });
    record.done = now();
  }

  void spring_the_trap() {
    if (const i64 process = board.trap_process.exchange(0); process && lives(process))
      board.trap_fired = now(), kill(process, board.trap_signal);
  }

  void* allocate(u64 length, Allocation& allocation) {
    if (!chance(allocator_share)) return pages.allocate(length);
    return (allocation = Allocation::create(length).value()).bytes().data();
  }

  Layout lay_out(Slot& slot, u64 length, bool outgoing) {
    const Layout layout = slot.spread->draw(length);
    if (outgoing) slot.spread->scatter(slot.data);
    slot.record->flags |= Strided, slot.record->post = now();
    return layout;
  }
  Request send(Slot& slot, SendOptions options) {
    const Record& record = *slot.record;
    const Group& group = groups[record.context];
    const Rank to{slot.peer};
    const Tag tag(record.tag);
    const bool sync = record.flags & Sync;
    if (!slot.spread)
      return (group.*(sync ? &Group::send_synchronous : &Group::send))(
          to, tag, {slot.data, record.length}, options);
    return (sync ? send_synchronous_strided : send_strided)(
        group, to, tag, slot.spread->array(), lay_out(slot, record.length, true), options);
  }
  Request read(Slot& slot, Remote source, u64 length) {
    if (!slot.spread) return world.read(source, {slot.data, length});
    return read_strided(world, source, slot.spread->array(), lay_out(slot, length, false));
  }
  Request write(Slot& slot, Remote target, u64 length) {
    if (!slot.spread) return world.write(target, {slot.data, length});
    return write_strided(world, target, slot.spread->array(), lay_out(slot, length, true));
  }
  template <typename Item>
  static std::vector<Item> in_pieces(Slot& slot, Remote place) {
    std::vector<Item> items;
    for (u64 at = 0, end = slot.record->length / 8, words; at < end; at += words) {
      words = std::min(end - at, 1 + any_size(end / 2));
      items.push_back(
          {{place.owner, place.key, place.offset + at * 8}, {slot.data + at, words * 8}});
    }
    slot.record->flags |= Strided;
    return items;
  }
  static void clear_spread(Slot& slot, u64 used = -1) {
    if (slot.spread && !slot.spread->clear(used)) slot.record->flags |= Strayed;
  }

  void check_untouched(Slot& slot) {
    if (slot.spread && !slot.spread->is_clear()) slot.record->flags |= Touched;
    if (!guarded(slot.data, std::exchange(slot.dirty, 0))) slot.record->flags |= Touched;
  }

  void post(u64 i, const Burst* burst = nullptr) {
    Slot& slot = slots[i];
    const Rank peer{slot.peer};
    u64 target =
        slot.kind == Send || slot.kind == Receive ? 1 : board.rank[slot.peer].exposure.load();
    if (!target) return;
    if (slot.record) check_untouched(slot);
    Record& record = *(slot.record = &note(slot.kind, slot.peer));
    const u64 id = life << 32 | (&record - records);
    u64 length = slot.kind == Send && slot.capacity > MB
                     ? slot.capacity - dice() % (slot.capacity - MB)
                     : any_size(slot.capacity);
    if (burst) length = burst->draw_length();
    if (slot.kind == Send || slot.kind == Write) fill(slot.data, id, length);
    record.context = slot.context, record.tag = slot.tag, slot.unseen = 0,
    slot.room = slot.capacity, record.post = now();
    if (slot.kind == Send) {
      if (burst) record.context = 1 + burst->wildcards;
      if (!record.context)
        record.context = chance(.05) ? 3 : has("probe") && chance(.1) ? 5 : 1 + dice() % 2;
      record.id = id, record.length = length, record.tag = dice() % 3,
      record.flags = !burst && chance(.05) ? Sync : 0;
      const SendOptions options{
          id, !burst && chance(.15) ? Protocol(1 + dice() % 3) : Protocol::automatic};
      // One that would wait for a hoarder's receive holds up every flush, so those are rare.
      if (has("buffered") &&
          chance(burst                                                         ? burst->buffered
                 : slot.context != 6                                           ? .15
                 : length <= 8 * KB && options.protocol == Protocol::automatic ? .3
                                                                               : .005)) {
        record.flags = Buffered;
        const auto result =
            slot.spread
                ? send_buffered_strided(groups[record.context], peer, Tag(record.tag),
                                        slot.spread->array(), lay_out(slot, length, true), options)
                : groups[record.context].send_buffered(peer, Tag(record.tag), {slot.data, length},
                                                       options);
        std::memset(slot.data, poison, length), clear_spread(slot);
        record.cause = result ? 0 : short(result.error().cause), record.done = now();
      } else {
        requests[i] = send(slot, options);
        if (plant && length > 64 * KB)
          slot.data[length / 16] = 0;  // As if it had completed too early.
      }
    } else if (slot.kind == Receive) {
      if (has("truncate") && chance(.02)) slot.room = any_size(slot.capacity);
      const TagFilter filter = slot.tag < 0 ? any_tag : Tag(slot.tag);
      requests[i] = slot.spread
                        ? receive_strided(groups[slot.context], peer, filter, slot.spread->array(),
                                          lay_out(slot, slot.room, false))
                        : groups[slot.context].receive(peer, filter, {slot.data, slot.room});
    } else if (slot.kind == Window) {  // Recorded as a read in context 3, and a write in context 4.
      const u64 withdrawn = board.rank[slot.peer].withdrawn;
      record.kind = Read, record.context = 3 + dice() % 2,
      record.id = chance(.05) ? withdrawn : board.rank[slot.peer].window.load();
      record.flags = record.id == withdrawn ? OldKey : 0,
      record.length = std::max<u64>(8, (chance(.3) ? dice() % window_half : length) & ~7);
      slot.offset = dice() % ((window_half - record.length) / 8 + 1);
      if (record.context == 4) fill(slot.data, id, record.length), record.post = now();
      const bool reads = record.context == 3;
      const Remote place{peer, Key{record.id}, !reads * window_half + slot.offset * 8};
      if (has("strided") && chance(.2))
        requests[i] = reads ? read_many(world, in_pieces<ReadItem>(slot, place))
                            : write_many(world, in_pieces<WriteItem>(slot, place));
      else
        requests[i] = reads ? read(slot, place, record.length) : write(slot, place, record.length);
    } else {
      if (board.exposure[target].previous && chance(.02))
        target = board.exposure[target].previous, record.flags = OldKey;
      const Key key{board.exposure[target].key};
      record.aux = target, record.id = board.exposure[target].incarnation,
      slot.floor = board.exposure[target].version;
      if (slot.kind == Add) {
        requests[i] = world.fetch_add({peer, key, (region_words + (slot.context ? 0 : life)) * 8},
                                      1);  // All share the counter of context 1.
      } else if (slot.kind == Write) {     // Recorded as a read in context 1. One that succeeded is
                                           // read back, in context 2.
        const Remote stripe{peer, key, (region_words + max_lives) * 8 + self * MB};
        const bool back = slot.written.finished && slot.written.target == target;
        if (!back) slot.written = {id, length, target, false};
        record.kind = Read, record.context = 1 + back, record.length = slot.written.length;
        requests[i] = back ? read(slot, stripe, record.length) : write(slot, stripe, length);
      } else {
        record.length = std::max<u64>(16, length & ~7),
        slot.offset = dice() % (region_words - record.length / 8 + 1);
        requests[i] = read(slot, {peer, key, slot.offset * 8}, record.length);
      }
    }
    if (job.incarnation().value != record.mine) record.mine = 0;  // Either of two.
  }

  void observe(u64 i) {
    if (!requests[i].valid()) return;
    Slot& slot = slots[i];
    Record& record = *slot.record;
    const i64 before = now();
    if (!requests[i].test()) {
      record.pending = before;
      if (slot.kind == Receive) return disturb(i);
      if (slot.kind != Send || slot.capacity <= MB || before - record.post > 50 * ms ||
          !chance(.003))
        return;
      record.flags |= Dropped, record.cause = short(Cause::cancelled), requests[i] = {};
      clear_spread(slot), std::memset(slot.data, poison, record.length), record.done = now();
      return;
    }
    auto result = requests[i].wait();
    const i64 done = now();
    if (slot.kind == Receive && !result && result.error().cause == Cause::truncated)
      record.flags |= Truncated, result = Completion(result.error().matched);
    if (slot.spread) {
      const u64 used = !result                ? slot.capacity
                       : slot.kind == Receive ? result->length
                                              : record.length;
      if (result && slot.kind != Send) slot.spread->gather(slot.data, 0, used);
      clear_spread(slot, used);
    }
    if (slot.kind == Write) {
      if (result && record.context == 2 && !intact(slot.data, slot.written.id, record.length))
        record.flags |= Stale;
      slot.written.finished = record.context == 1 ? bool(result) : !result;
    }
    if (slot.kind == Send ||
        slot.kind == Write) {  // The end first, since it would be the last to leave.
      const u64 tail = std::min(record.length, 4 * KB);
      std::memset(reinterpret_cast<char*>(slot.data) + record.length - tail, poison, tail);
      std::memset(slot.data, poison, record.length - tail);
    }
    const Completion& got = result ? *result : result.error().matched;
    record.from = result ? got.peer.value : result.error().peer.value,
    record.theirs = got.incarnation.value;
    record.cause = result ? 0 : short(result.error().cause), record.flags |= short(got.protocol)
                                                                             << 8;
    if (slot.kind == Receive)
      record.id = got.immediate, record.length = got.length, record.got_tag = got.tag.value;
    if (slot.kind == Add) record.length = got.immediate;
    if (slot.kind == Receive || slot.kind == Read || slot.kind == Window) {
      slot.dirty =
          std::min(slot.room, result || slot.kind != Receive ? record.length : slot.capacity);
      if (!result && result.error().cause == Cause::cancelled && guarded(slot.data, 16) &&
          chance(.9))
        slot.dirty = 0;
      if (result) verify(slot);
      std::memset(slot.data, guard, slot.dirty);
      if (result && record.length >= 16 && slot.unseen > record.pending)
        record.pending = slot.unseen, record.flags |= Unseen;
    }
    const Cause cause = result ? Cause::none : result.error().cause;
    if (cause > Cause::message_withdrawn && !(record.flags & OldKey)) board.last_error = done;
    // Late receives. After an error the buffer rests, so that a late write to it would show.
    if (!result && slot.dirty + (slot.kind != Receive))
      slot.rest_until = done + dice() % ((slot.capacity > window_half ? 2000
                                          : slot.kind == Receive      ? 300
                                                                      : 20) *
                                         ms);
    else if (slot.kind == Receive && chance(.03))
      slot.rest_until = done + dice() % (300 * ms);
    record.done = done, requests[i] = {};
  }

  // What befalls an unfinished receive: a cancel, and in mid-copy a drop or the runner's signal.
  void disturb(u64 i) {
    Slot& slot = slots[i];
    Record& record = *slot.record;
    const bool unwanted = slot.context == 6 && hoarding && !draining();
    if (!(record.flags & Cancelled) &&
        (unwanted || (slot.context != 4 && cancels && !draining() && chance(.0003)))) {
      record.flags |= Cancelled, record.aux = now(), requests[i].cancel();
    }
    if (slot.capacity <= MB || slot.room < slot.capacity) return;
    const u64 id = peek(slot, 0), length = peek(slot, 1);
    if (length > slot.capacity || length <= MB || peek(slot, 2) != word(id, length, 2) ||
        peek(slot, length / 8 - 1) != guard_word)
      return;
    if (board.trap_process && (board.trap_rank == self || board.trap_rank == slot.peer))
      spring_the_trap();
    if (!cancels || !chance(.004)) return;
    record.flags |= Dropped, record.cause = short(Cause::cancelled), record.id = id,
                             requests[i] = {};
    clear_spread(slot), std::memset(slot.data, guard, slot.dirty = length);
    record.done = now(), slot.rest_until = now() + dice() % (300 * ms);
  }

  void verify(Slot& slot) {
    Record& record = *slot.record;
    const u64 held = std::min(record.length, slot.room);
    if (!guarded(reinterpret_cast<char*>(slot.data) + held,
                 std::min(slot.capacity - held, 256 * u64{1})))
      record.flags |= Corrupt;
    if (slot.kind == Receive && (!intact(slot.data, record.id, record.length, held) ||
                                 bool(record.flags & Truncated) != (held < record.length)))
      record.flags |= Corrupt;
    if (slot.kind == Window && record.context == 3 &&
        !intact(slot.data, record.id, window_half, held, slot.offset))
      record.flags |= Corrupt;
    for (u64 at = 0, run = 0; slot.kind == Read && at < record.length / 8; ++at) {
      if (std::uint32_t(slot.data[at]) != salt(record.aux, slot.offset + at))
        record.flags |= Corrupt;
      run = slot.data[at] >> 32 < slot.floor ? run + 1 : 0;
      if (run == 2) record.flags |= Stale;  // One word alone may be torn.
    }
  }

  // Buffer-only sends of another thread, from just before a leave until it refuses them.
  void race_the_leave(short peer, std::atomic<bool>& begun) {
    u64 data[KB / 8];
    for (int i = 0; i < 300; ++i, usleep(dice() % 200)) {
      Record& record = note(Send, peer);
      record.id = life << 32 | (&record - records), record.length = any_size(KB);
      record.context = 1, record.tag = dice() % 3, record.flags = Buffered;
      fill(data, record.id, record.length);
      const auto result =
          groups[1].send_buffered(Rank{peer}, Tag(record.tag), {data, record.length}, {record.id});
      if (job.incarnation().value != record.mine) record.mine = 0;
      record.cause = result ? 0 : short(result.error().cause), record.done = now();
      begun = true;
      if (!result) return;
    }
  }

  [[noreturn]] void depart() {
    if (leaving == Exit) note(Exited), _exit(1);
    const i64 agent = board.rank[self].agent;
    std::atomic<bool> begun = !has("race") || chance(.3);
    std::thread racer;
    if (!begun)
      racer = std::thread([&, start = dice()] {
        dice.seed(start);
        race_the_leave((self + 1 + dice() % (world.size() - 1)) % world.size(), begun);
      });
    while (!begun) usleep(50);
    Record& record = note(Left);
    record.tag = leaving;
    if (leaving == LeaveAndBeKilled) be_killed_soon();
    (void)watched(record, [&] { return job.leave(); });
    if (job.incarnation().value != record.mine) record.aux = job.incarnation().value;
    record.done = now();
    if (leaving == LeaveAndBeKilled) pause();
    if (leaving == LeaveAndDie) kill(agent, SIGKILL);
    board.rank[self].left_at = now();
    if (racer.joinable()) racer.join();
    for (u64 i = 0; i < slots.size(); ++i) {
      if (requests[i].valid() && !requests[i].test())
        record.flags |= Unseen;  // It should have been cancelled.
      else
        observe(i);
    }
    if (leaving == LeaveAbruptly) usleep(30'000);
    for (Slot& slot : slots)
      if (slot.record && slot.record->done) check_untouched(slot);
    _exit(leaving == LeaveAndReturn || leaving == LeaveAbruptly);
  }

  const double allocator_share, pace;
  const std::string without;
  Board& board;
  const u64 life;
  Record* const records;
  SlowPages pages;
  std::span<u64> memory;  // Versions, a counter for each life, and a stripe for each rank to write.
  Job job = join(board);
  const Group world = job.world();
  const short self = world.rank().value;
  const bool plant = std::getenv("PLANT_EARLY_REUSE"), cancels = has("cancel");
  std::vector<Group> groups;
  std::vector<Slot> slots;
  std::vector<Request> requests;
  std::deque<std::pair<i64, PeerEvent>> unacknowledged;
  Region region;
  PeerEvent latest[64];
  std::mutex watch_mutex;
  std::vector<Record*> blocked;
  std::atomic<u64> count = 0;
  std::atomic<i64> leaving = 0,
                   troubled = 0;  // `troubled`: the ranks whose return is not acknowledged yet.
  u64 incarnation = 0, exposure = 0, version = 0;
  i64 last_write = 0, hoard_until = 0, next_look = 0, last_burst = 0;
  bool hoarding = false;
};

int main(int, char** arguments) {  // FOLDER SEED LARGEST_MB ALLOCATOR_SHARE PACE WITHOUT
  seed = std::atoll(arguments[2]), dice.seed(now());
  Player(arguments[1], std::atoll(arguments[3]) * MB, std::atof(arguments[4]),
         std::atof(arguments[5]), arguments[6])
      .run();
}
