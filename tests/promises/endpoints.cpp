// One process of the fault check, through the C interface. It has three endpoints: its rank, a
// further one that lasts, and a series of further ones that leave. All of them talk to all others
// in groups of addresses, with tag masks, and hear of completions only through their cookies.
#include <orrery/orrery.h>

#include <deque>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "record.hpp"

// A seat names a peer in the record. Ranks have the first ones, and pass them on to their
// successors. A further endpoint has a seat of its own.
constexpr short first_further_seat = 256, outsider = -2;
constexpr short traffic = 1, silence = 4;  // Contexts. Nothing is ever sent in the second.
constexpr u64 longest = 300 * KB, doomed = u64{1} << 63, fence = 0x5a5a5a5a;

// Where endpoints publish their incarnations, behind the product's back.
struct Directory {
  struct Entry {
    orrery_address address;
    u64 incarnation, key;
    short seat, rank;
    std::atomic<bool> ready;
  };
  std::atomic<u64> count;
  std::atomic<i64> gone_at[first_further_seat + max_lives];
  std::atomic<u64> latest_life[256];
  std::atomic<u64> process_of[first_further_seat + max_lives];
  Entry entries[4 * max_lives];
};

// The record has tags of five bits, which stand for five bits that lie far apart in a real one.
constexpr int tag_bits[] = {0, 13, 31, 32, 63};
u64 spread(u64 small) {
  u64 tag = 0;
  for (int bit = 0; bit < 5; ++bit) tag |= (small >> bit & 1) << tag_bits[bit];
  return tag;
}
short gather(u64 tag) {
  short small = 0;
  for (int bit = 0; bit < 5; ++bit) small |= (tag >> tag_bits[bit] & 1) << bit;
  return spread(small) == tag ? small : -1;
}

struct Process {
  std::string folder;
  double pace;
  Board& board = *static_cast<Board*>(map_file(folder + "/board", 4 * MB));
  Directory& directory =
      *static_cast<Directory*>(map_file(folder + "/directory", sizeof(Directory)));
  // Where each machine is a job of its own, ranks are counted through all of them.
  short first_rank = std::atoi(std::getenv("FAULTS_FIRST_RANK")),
        size = std::atoi(std::getenv("FAULTS_RANKS"));
  short rank = first_rank + std::atoi(std::getenv("ORRERY_RANK"));
  // Long lines of sends, of which some are dropped, meet probes, claims and short-lived receives.
  bool piles = std::getenv("FAULTS_PILES");

  bool quiet() const { return board.quiet_at && now() > board.quiet_at; }
  bool draining() const { return board.drain || quiet(); }
  bool over() const { return board.end_at && now() > board.end_at; }
};

// One endpoint, its groups and its record.
class Party {
 public:
  Party(Process& process, orrery_endpoint* endpoint, int thread)
      : process(process),
        board(process.board),
        directory(process.directory),
        emptied_at(board.emptied[process.rank][thread]),
        endpoint(endpoint),
        life(++board.lives),
        seat(orrery_world(endpoint) ? process.rank : first_further_seat + life),
        records(static_cast<Record*>(
            map_file(process.folder + "/life-" + std::to_string(life), 256 * MB))) {
    if (is_rank())
      directory.latest_life[seat] = life,
      orrery_group_with_context(orrery_world(endpoint), traffic, &world, nullptr);
    directory.process_of[seat] = directory.latest_life[process.rank].load();
    const orrery_address own = orrery_endpoint_address(endpoint);
    // The agent may die at any time, so a refusal here is only worth another start.
    if (orrery_group_create(endpoint, traffic, &own, 1, &group, nullptr) ||
        orrery_group_create(endpoint, silence, &own, 1, &silent, nullptr))
      _exit(1);
    seats = silent_seats = {seat}, members[seat] = {.rank = process.rank, .met = true};
  }

  void play(i64 until) {
    std::thread dropper([this, start = dice()] { dice.seed(start), drop_announced_requests(); });
    while (!process.over() && now() < until && !asked_to_go()) {
      follow_events(), publish(), grow();
      if (now() > hoard_until) hoarding = !hoarding, hoard_until = now() + dice() % (1500 * ms);
      post_receives();
      if (process.piles && !process.draining() && now() > next_receive && chance(.3)) look();
      if (!process.quiet()) post_traffic();
      const i64 time = found_empty();
      collect();
      if (time) emptied_at = time;
    }
    stopping = true, dropper.join();
    if (process.over()) return void(note(Ended));
    if (command == Exit) note(Exited), _exit(1);
    leave();
  }

  ~Party() {
    for (auto& [cookie, posted] : open) orrery_request_free(posted.request);
    orrery_endpoint_free(endpoint), orrery_withdraw(region);
    for (orrery_group* one : {group, silent, world}) orrery_group_free(one);
    munmap(records, 256 * MB);
  }

 private:
  struct Member {
    int place = 0, silent_place = 0;
    short rank;
    const Directory::Entry* entry = nullptr;  // Its latest incarnation.
    bool met = false, watched = false;
    int unfinished = 0;
    std::uint32_t counter = 0;
    i64 rest_until = 0;
  };
  struct Posted {
    Record* record;
    orrery_request* request = nullptr;
    std::vector<u64> buffer;
    i64 cancel_at = 0, finished_since = 0;
  };
  struct Words {  // What peers swap. The fence lies beside a counter of 32 bits.
    u64 swapped = 0;
    std::uint32_t counter = 0, beside = fence;
  };

  bool is_rank() const { return seat < first_further_seat; }
  short seat_at(int place, short context = traffic) const {
    const auto& table = context == traffic ? seats : silent_seats;
    return place < 0 ? outsider : u64(place) < table.size() ? table[place] : -3;
  }

  Record& note(Kind kind, short peer = outsider) {
    Record& record = records[count++];
    record = {.post = now(),
              .mine = orrery_endpoint_incarnation(endpoint),
              .kind = kind,
              .peer = peer,
              .from = outsider};
    return record;
  }

  // The time at which no message was waiting, or 0. One that is held back at the cap on envelopes
  // has not been sent successfully.
  i64 found_empty() {
    const i64 time = now();
    if (!board.drain || !unacknowledged.empty() || time < next_look) return 0;
    next_look = time + 50 * ms;
    const orrery_cause cause =
        orrery_probe(group, ORRERY_ANY_SOURCE, 0, ORRERY_ANY_TAG, 0, nullptr, nullptr);
    return cause == ORRERY_NO_MESSAGE || cause == ORRERY_ENVELOPE_LIMIT ? time : 0;
  }

  bool asked_to_go() {
    if (is_rank() && board.rank[seat].process == getpid())
      command = board.rank[seat].command.exchange(0);
    return command;
  }

  void follow_events() {
    for (orrery_event event; orrery_next_event(endpoint, 0, &event);) {
      Record& record = note(Event, seat_at(orrery_rank_of(group, &event)));
      record.theirs = event.incarnation, record.tag = event.change, record.cause = event.cause;
      unacknowledged.push_back({now() + i64(chance(.1) ? dice() % (300 * ms) : 0), event});
    }
    for (; !unacknowledged.empty() && unacknowledged[0].due <= now(); unacknowledged.pop_front()) {
      const orrery_event& event = unacknowledged[0].event;
      note(Ack, seat_at(orrery_rank_of(group, &event))).tag = event.change;
      orrery_acknowledge(endpoint, &event);
    }
  }

  void publish() {
    const u64 current = orrery_endpoint_incarnation(endpoint);
    if (current == incarnation) return;
    orrery_withdraw(std::exchange(region, nullptr));
    words = {};
    const orrery_address address = orrery_endpoint_address(endpoint);
    orrery_statistics counts;
    if (orrery_expose(endpoint, &words, sizeof words, ORRERY_ACCESS_READ_WRITE, &region, nullptr) ||
        orrery_endpoint_statistics(endpoint, &counts, nullptr) ||
        orrery_endpoint_incarnation(endpoint) != current)
      return;
    Record& record = note(Born, process.rank);
    record.mine = incarnation = current, record.tag = seat;
    record.aux = std::atoi(std::getenv("FAULTS_START"));
    Directory::Entry& entry = directory.entries[directory.count++];
    entry.address = address, entry.incarnation = current, entry.key = orrery_region_key(region),
    entry.seat = seat, entry.rank = process.rank, entry.ready = true;
    if (!is_rank()) return;
    board.rank[seat].process = getpid(), board.rank[seat].agent = counts.agent_process,
    board.rank[seat].exposure = 1;
  }

  // A member that has been reached keeps its first address, whatever happens to it. One that has
  // not is added again under each new one.
  void grow() {
    for (; read < directory.count && (directory.entries[read].ready || read + 8 < directory.count);
         ++read) {
      if (directory.entries[read].ready)
        newcomers[directory.entries[read].seat] = &directory.entries[read];
    }
    if (now() < next_growth) return;
    std::erase_if(newcomers, [&](auto& one) { return admit(*one.second); });
    if (!newcomers.empty()) next_growth = now() + 200 * ms;
  }

  // Returns false if the address was refused.
  bool admit(const Directory::Entry& entry) {
    const auto known = members.find(entry.seat);
    if (known == members.end() && gone(entry.seat, entry.rank)) return true;
    if (known != members.end() && known->second.met) return known->second.entry = &entry, true;
    Record& record = note(Grown, entry.seat);
    int place = -1, silent_place = -1;
    record.theirs = entry.incarnation,
    record.cause = orrery_group_add(silent, &entry.address, 1, &silent_place, nullptr);
    if (!record.cause)
      silent_seats.push_back(entry.seat),
          record.cause = orrery_group_add(group, &entry.address, 1, &place, nullptr);
    record.done = now();
    if (record.cause) return false;
    seats.push_back(entry.seat);
    if (u64(place) + 1 != seats.size() || orrery_size(group) != place + 1) record.flags = Corrupt;
    Member& member = members[entry.seat];
    member.place = place, member.silent_place = silent_place, member.rank = entry.rank,
    member.entry = &entry;
    return true;
  }

  // Since when a further endpoint has been known to be gone for good, or 0.
  i64 gone(short peer, short rank) {
    if (peer >= first_further_seat && !directory.gone_at[peer] &&
        directory.process_of[peer] < directory.latest_life[rank])
      directory.gone_at[peer] = now();
    return directory.gone_at[peer];
  }
  bool worth_trying(short peer, const Member& member) {
    const i64 since = gone(peer, member.rank);
    return now() > member.rest_until && (!since || now() < since + 500 * ms);
  }

  Posted& start(Kind kind, short peer, short context, u64 room = 0) {
    Record& record = note(kind, peer);
    record.context = context;
    return open[&record - records] = {&record, nullptr, std::vector<u64>(room / 8 + 2)};
  }
  void announce(Posted& posted, orrery_request* request) {
    if (orrery_endpoint_incarnation(endpoint) != posted.record->mine)
      posted.record->mine = 0;  // Either of two.
    orrery_announce(posted.request = request, posted.record - records);
  }

  void watch(short peer, int place) {
    Posted& posted = start(Receive, peer, silence);
    announce(posted, orrery_receive(silent, place, 0, ORRERY_ANY_TAG, posted.buffer.data(), 8));
  }

  // A receive's `tag` in the record is the five wanted bits, and above them the five ignored ones.
  void post_receives() {
    if (now() < next_receive) return;
    if (!std::exchange(watching_all, true)) watch(-1, ORRERY_ANY_SOURCE);
    for (auto& [peer, member] : members) {
      if (!member.watched && worth_trying(peer, member))
        member.watched = true, watch(peer, member.silent_place);
    }
    const bool all = process.draining();
    for (; receiving < (all ? 16 : 8); ++receiving) {
      short peer = all || chance(.6) ? -1 : seats[dice() % seats.size()];
      if (peer >= 0 && !worth_trying(peer, members[peer])) peer = -1;
      const u64 wanted = dice() % 32,
                ignored = all || (!hoarding && chance(process.piles ? .1 : .5))
                              ? 31
                              : dice() % 32 & (hoarding ? dice() : 31);
      const u64 unused = chance(.5) ? dice() & ~spread(31) : 0;  // No sender sets these bits.
      Posted& posted = start(Receive, peer, traffic);
      posted.buffer = spare_buffer();
      posted.record->tag = wanted | ignored << 5,
      posted.cancel_at = now() + (all              ? dice() % (1000 * ms)
                                  : !process.piles ? dice() % (400 * ms)
                                  : chance(.01)    ? 2000 * ms
                                                   : any_size(100 * ms));
      announce(posted, orrery_receive(group, peer < 0 ? ORRERY_ANY_SOURCE : members[peer].place,
                                      spread(wanted) | (dice() & unused), spread(ignored) | unused,
                                      posted.buffer.data(), longest));
      if (!all && process.piles && chance(.2)) usleep(any_size(300)), cancel(posted);
    }
  }
  void cancel(Posted& posted) {
    posted.record->flags |= Cancelled, posted.record->aux = now(), orrery_cancel(posted.request);
  }

  // A probe or a claim. One that finds nothing has its timeout in `aux`.
  void look() {
    short peer = chance(.6) ? -1 : seats[dice() % seats.size()];
    if (peer >= 0 && !worth_trying(peer, members[peer])) peer = -1;
    const int from = peer < 0 ? ORRERY_ANY_SOURCE : members[peer].place;
    const u64 wanted = dice() % 32, ignored = dice() % 32;
    const i64 timeout = chance(.2) ? 0 : chance(.003) ? 1200 * ms : any_size(10 * ms);
    const bool claims = chance(.5);
    Record& record = note(claims ? Receive : Probe, peer);
    record.context = traffic, record.tag = wanted | ignored << 5,
    record.flags = (claims ? Claimed : 0) | (timeout ? Waits : 0);
    orrery_claim* claim = nullptr;
    orrery_completion got{};
    orrery_error error{};
    const orrery_cause cause =
        claims ? orrery_probe_and_claim(group, from, spread(wanted), spread(ignored), timeout,
                                        &claim, &got, &error)
               : orrery_probe(group, from, spread(wanted), spread(ignored), timeout, &got, &error);
    if (orrery_endpoint_incarnation(endpoint) != record.mine) record.mine = 0;
    record.from = seat_at(cause ? error.peer : got.peer);
    if (cause)
      record.aux = timeout;
    else
      record.theirs = got.incarnation, record.id = got.immediate, record.length = got.length,
      record.got_tag = gather(got.tag);
    if (!claim) {
      record.cause = cause, record.done = now();
      if (cause >= ORRERY_PEER_LEFT) rest_after_error(peer);
      return;
    }
    Posted& posted = open[&record - records] = {&record, nullptr, spare_buffer()};
    ++receiving, record.aux = now();
    announce(posted, orrery_receive_claimed(claim, posted.buffer.data(), longest));
  }
  std::vector<u64> spare_buffer() {
    if (spares.empty()) return std::vector<u64>(longest / 8 + 2);
    auto buffer = std::move(spares.back());
    return spares.pop_back(), buffer;
  }

  void post_traffic() {
    if (now() < next_traffic) return;
    next_traffic = now() + dice() % i64(process.size * 3 * ms / process.pace);
    const bool piling = process.piles && !process.draining();  // Else no queue might ever be empty.
    std::vector<short> choice;
    for (auto& [peer, member] : members)
      if (member.entry && member.unfinished < (piling ? 40 : 8) && worth_trying(peer, member))
        choice.push_back(peer);
    if (choice.empty()) return;
    const short peer = choice[dice() % choice.size()];
    for (int left = 1 + dice() % (piling ? 16 : 4); left; --left, ++members[peer].unfinished)
      chance(piling ? .95 : .7) ? send(peer) : swap(peer);
  }

  // A message belongs to a context and not to a group, so ranks also send to each other by the
  // world.
  void send(short peer) {
    const u64 length = any_size(chance(.05) ? longest : 8 * KB);
    Posted& posted = start(Send, peer, traffic, length);
    Record& record = *posted.record;
    record.id = life << 32 | (&record - records), record.length = length, record.tag = dice() % 32,
    record.flags = chance(.05) ? Sync : 0;
    fill(posted.buffer.data(), record.id, length);
    if (process.piles && chance(.03)) posted.cancel_at = now() + any_size(1000 * ms);
    const orrery_send_options options{record.id, orrery_protocol(chance(.1) ? 1 + dice() % 3 : 0)};
    const int in_world = peer - process.first_rank;
    const bool by_world =
        world && in_world >= 0 && in_world < orrery_size(world) && members[peer].met && chance(.3);
    announce(posted, (record.flags ? orrery_send_synchronous : orrery_send)(
                         by_world ? world : group, by_world ? in_world : members[peer].place,
                         spread(record.tag), posted.buffer.data(), length, &options));
  }

  // The record has the target's incarnation in `aux`, and in `id` the value stored or expected.
  void swap(short peer) {
    const Member& member = members[peer];
    Posted& posted = start(chance(.5) ? Swap : Exchange, peer, 0);
    Record& record = *posted.record;
    record.aux = member.entry->incarnation,
    record.id = record.kind == Swap ? life << 32 | (&record - records) : member.counter;
    announce(posted, record.kind == Swap
                         ? orrery_swap(group, {member.place, member.entry->key, 0}, record.id,
                                       ORRERY_BITS64)
                         : orrery_compare_swap(group, {member.place, member.entry->key, 8},
                                               record.id, record.id + 1, ORRERY_BITS32));
  }

  void collect() {
    u64 cookies[256];
    const i64 before = now();
    const u64 taken = orrery_take_finished(endpoint, cookies, std::size(cookies),
                                           2 * ms * (1 + process.size / 8));
    for (u64 cookie : std::span{cookies, taken}) {
      const auto found = open.find(cookie);
      if (found != open.end() && orrery_test(found->second.request))
        finish(found->second), open.erase(found);
      else
        note(Cookie).flags = cookie & doomed ? Dropped : found == open.end() ? Stale : Unseen;
    }
    if (before > next_scan)
      next_scan = before + (process.piles ? 3 : 20) * ms,
      scan(taken < std::size(cookies) ? before : 0);
    if (std::atomic_ref(words.beside).load() != fence)
      note(Cookie).flags = Corrupt, words.beside = fence;
  }

  void sift(auto finished) {
    for (auto at = open.begin(); at != open.end();)
      at = finished(at->second) ? open.erase(at) : std::next(at);
  }

  // `emptied` is the start of a call that took every cookie that there was.
  void scan(i64 emptied) {
    sift([&](Posted& posted) {
      const i64 before = now();
      if (!orrery_test(posted.request)) {
        posted.record->pending = before;
        const bool due =
            posted.cancel_at && before > posted.cancel_at && !(posted.record->flags & Cancelled);
        if (due && posted.record->kind == Send) return drop(posted), true;
        if (due) cancel(posted);
        return false;
      }
      if (!posted.finished_since) posted.finished_since = now();
      if (emptied < posted.finished_since + 1000 * ms) return false;
      posted.record->flags |= Unseen, finish(posted);  // Its cookie never came.
      return true;
    });
  }

  void drop(Posted& posted) {
    Record& record = *posted.record;
    record.flags |= Cancelled | Dropped, orrery_request_free(posted.request);
    std::ranges::fill(posted.buffer, poison), --members[record.peer].unfinished;
    record.cause = ORRERY_CANCELLED, record.done = now();
  }

  void finish(Posted& posted) {
    Record& record = *posted.record;
    orrery_completion got{};
    orrery_error error{};
    const orrery_cause cause = orrery_finish(posted.request, &got, &error);
    if (cause) got = error.matched;
    if (cause && (error.cause != cause || !error.message[0])) record.flags |= Corrupt;
    const bool claimed = record.flags & Claimed;  // Then the record has what the claim said.
    if (!claimed) record.theirs = got.incarnation;
    if (record.kind == Receive) {
      if (!claimed)
        record.from = seat_at(cause ? error.peer : got.peer, record.context),
        record.id = got.immediate, record.length = got.length, record.got_tag = gather(got.tag);
      else if (!cause && (record.id != got.immediate || record.length != got.length))
        record.flags |= Corrupt;
      if (!cause && !intact(posted.buffer.data(), got.immediate, got.length, longest))
        record.flags |= Corrupt;
      if (record.context == traffic)
        --receiving, std::fill_n(posted.buffer.data(), 3, 0),
            spares.push_back(std::move(posted.buffer));
      else
        (record.peer < 0 ? watching_all : members[record.peer].watched) = false;
    } else {
      Member& member = members[record.peer];
      --member.unfinished, member.met |= !cause && record.kind == Send;
      if (record.kind == Send)
        std::ranges::fill(posted.buffer, poison);
      else
        record.length = got.immediate;
      if (record.kind == Exchange && !cause)
        member.counter = got.immediate + (got.immediate == record.id);
    }
    record.cause = cause, record.done = now();
    // What a further endpoint's own leave ends is no sign of a fault, and must not prolong a drain.
    if (cause >= ORRERY_PEER_LEFT && !(cause == ORRERY_CLOSED && leaving))
      rest_after_error(record.peer);
  }

  void rest_after_error(short peer) {
    (peer < 0 ? next_receive : members[peer].rest_until) =
        now() + dice() % ((peer < 0 ? 20 : 200) * ms);
    if (peer >= 0 && !gone(peer, members[peer].rank) && peer < first_further_seat)
      board.last_error = now();
  }

  // These can only finish by being dropped, while another thread takes cookies.
  void drop_announced_requests() {
    orrery_group* alone = nullptr;
    const orrery_address own = orrery_endpoint_address(endpoint);
    if (orrery_group_create(endpoint, 9, &own, 1, &alone, nullptr)) return;
    for (u64 buffer; !stopping; usleep(dice() % 5000 * process.size)) {
      orrery_request* request = orrery_receive(alone, 0, 0, 0, &buffer, sizeof buffer);
      if (!orrery_test(request)) orrery_announce(request, doomed);
      orrery_request_free(request);
    }
    orrery_group_free(alone);
  }

  void leave() {
    const i64 agent = board.rank[process.rank].agent;
    if (!is_rank()) directory.gone_at[seat] = now();
    leaving = !is_rank();
    Record& record = note(Left);
    if (command == LeaveAndBeKilled) be_killed_soon();
    std::atomic<bool> returned = false;
    std::thread watcher([&] {
      for (i64 time = now(); !returned; usleep(5000), time = now()) record.pending = time;
    });
    record.cause = orrery_leave(endpoint, nullptr), record.done = now(), returned = true;
    if (command == LeaveAndDie) kill(agent, SIGKILL);
    if (command == LeaveAndBeKilled) pause();
    if (is_rank()) board.rank[seat].left_at = now();
    watcher.join();
    sift([&](Posted& posted) { return orrery_test(posted.request) && (finish(posted), true); });
    if (!open.empty()) record.flags |= Unseen;
    if (is_rank()) _exit(command == LeaveAndReturn || command == LeaveAbruptly);
  }

  struct Unacknowledged {
    i64 due;
    orrery_event event;
  };

  Process& process;
  Board& board;
  Directory& directory;
  std::atomic<i64>& emptied_at;
  orrery_endpoint* const endpoint;
  const u64 life;
  const short seat;
  Record* const records;
  orrery_group *group = nullptr, *silent = nullptr, *world = nullptr;
  orrery_region* region = nullptr;
  Words words;
  std::map<short, const Directory::Entry*> newcomers;
  std::vector<short> seats, silent_seats;  // Of each place in the groups.
  std::map<short, Member> members;
  std::map<u64, Posted> open;  // By cookie, which is the place in the record.
  std::vector<std::vector<u64>> spares;
  std::deque<Unacknowledged> unacknowledged;
  std::atomic<bool> stopping = false;
  u64 count = 0, read = 0, incarnation = 0;
  i64 command = 0, hoard_until = 0, next_scan = 0, next_receive = 0, next_traffic = 0,
      next_growth = 0, next_look = 0;
  int receiving = 0;
  bool hoarding = false, watching_all = false, leaving = false;
};

void play_further(Process& process, bool lasting) {
  while (!process.quiet()) {
    orrery_endpoint* endpoint = nullptr;
    if (orrery_open(&endpoint, nullptr)) {
      usleep(50'000);
      continue;
    }
    Party party(process, endpoint, 1 + lasting);
    party.play(lasting ? INT64_MAX : now() + dice() % (process.size * 2000 * ms));
    if (process.over()) pause();
  }
}

int main(int, char** arguments) {  // FOLDER SEED LARGEST_MB ALLOCATOR_SHARE PACE WITHOUT
  dice.seed(now());
  Process process{arguments[1], std::atof(arguments[5])};
  process.board.rank[process.rank].starting = getpid();
  if (process.piles && chance(.3)) usleep(dice() % 1'000'000);  // A late joiner.
  orrery_endpoint* job = nullptr;
  orrery_error error;
  if (orrery_join(&job, &error)) return std::puts(error.message), 1;
  Party party(process, job, 0);
  for (bool lasting : {true, false})
    std::thread([&, lasting, start = dice()] {
      dice.seed(start), play_further(process, lasting);
    }).detach();
  party.play(INT64_MAX);
  usleep(700'000);  // Until nobody is recording any more.
  orrery_leave(job, nullptr);
  _exit(0);
}
