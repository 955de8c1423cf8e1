// One rank of the fault check for busy threads. Each has a context of its own, streams numbered
// messages in it, and reads a little of its partner's memory while that one waits.
//
// They are too many for a record each. So a record is that of one operation, and counts in `aux`
// itself and those that followed it within 25 ms, with the next numbers and the same outcome.
#include <deque>
#include <orrery/orrery.hpp>
#include <vector>

#include "burst.hpp"
#include "record.hpp"

using namespace orrery;

namespace {

constexpr int thread_count = 3, wildcard_context = 3, window_context = 3;
constexpr u64 most_sends = 64, standing_receives = 16, longest = 128 * KB, window_words = 8 * KB;

// thread_rules.py takes these apart.
u64 first_id(u64 life, u64 context, u64 peer) {
  return life << 48 | context << 44 | peer << 36;
}
std::uint32_t salt(u64 key, u64 at) {
  return (key * 7919 + (key >> 32) + at) * 2654435761u;
}

struct Process {
  Record& note(Kind kind, short peer = -2) {
    return records[count++] = {.post = now(), .kind = kind, .peer = peer, .from = -2};
  }
  bool resting() const { return board.drain || board.quiet_at; }

  Board& board;
  const u64 life;
  Record* const records;
  Job job;
  const short self = short(job.world().rank().value);
  std::atomic<u64> count = 0, troubled = 0;
  std::atomic<bool> leaving = false;
};

struct Open {
  Request request;
  u64* data;
  Record entry;
  Record* own = nullptr;  // Only one that takes long gets a record while it is unfinished.
};

// The operations of one kind with one peer, which are looked at in the order of their posts.
struct Line {
  std::deque<Open> open;
  u64 posted = 0;
  u64* memory = static_cast<u64*>(mmap(nullptr, most_sends* longest, PROT_READ | PROT_WRITE,
                                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
  Record* run = nullptr;
  Record* total = nullptr;
  i64 rest_until = 0;
};

class Streamer {
 public:
  Streamer(Process& process, short context)
      : process_(process),
        board_(process.board),
        context_(context),
        group_(*process.job.world().with_context(Context(context))),
        sends_(group_.size()),
        receives_(context == wildcard_context ? 1 : group_.size()) {}

  void run() {
    for (bool busy = true; !process_.leaving; busy = look()) {
      const i64 time = now();
      if (!busy) await();
      mine_ = process_.job.incarnation().value;
      if (time > next_plan_) plan(time);
      fresh_.clear();
      for (u64 from = 0; from < receives_.size(); ++from) post_receives(short(from));
      if (!process_.resting()) post_sends(), post_reads();
      if (process_.job.incarnation().value != mine_)
        for (Record* entry : fresh_) entry->mine = 0;
    }
    look();
    for (;;) pause();
  }

 private:
  // All ranks draw the same plan for this context, ten times a second.
  void plan(i64 time) {
    const i64 number = time / (100 * ms);
    std::mt19937_64 shared(seed * max_rounds + number / 3 * 4 + context_);
    const auto one_of = [&](std::initializer_list<u64> values) {
      return values.begin()[shared() % values.size()];
    };
    const int size = group_.size();
    const int self = process_.self, per = ranks_per_machine;
    partner_ = short((shared() % size + size - self) % size);
    if (shared() % 5 < 3) partner_ = short(self / per * per + per - 1 - self % per);
    at_once_ = one_of({1, 8, most_sends, most_sends});
    bytes_ = one_of({16, 64, KB, 8 * KB}), odd_ = one_of({0, 0, 2, 20}) / 100.;
    buffered_ = shared() % 4 == 0, reads_ = one_of({0, 0, 1, 8});
    next_plan_ = (number + 1) * 100 * ms;
  }

  // The first context has only what is short and plain, and the second a little of the rest.
  u64 room() const { return context_ == 1 ? 8 * KB : longest; }
  Tag tag_of(u64 id) const { return Tag(context_ == wildcard_context ? id % 3 : 0); }
  bool takes_any_tag() const {
    return context_ == wildcard_context || (context_ == 2 && chance(odd_));
  }

  void keep(Line& line, Request request, u64* data, Record entry) {
    entry.mine = mine_, entry.aux = 1, entry.from = -2;
    entry.got_tag = short((now() - entry.post) / ms);  // How long the post has taken.
    fresh_.push_back(&line.open.emplace_back(std::move(request), data, entry).entry);
  }

  void post_receives(short from) {
    Line& line = receives_[from];
    const short peer = context_ == wildcard_context ? short(-1) : from;
    while (line.open.size() < standing_receives && now() > line.rest_until) {
      u64* const data = line.memory + line.posted++ % standing_receives * longest / 8;
      const Record entry{.post = now(), .kind = Receive, .context = context_, .peer = peer};
      keep(line, group_.receive(Rank{peer}, takes_any_tag() ? any_tag : Tag(0), {data, room()}),
           data, entry);
    }
  }

  void post_sends() {
    Line& line = sends_[partner_];
    if (!line.total) line.total = &process_.note(Cookie, partner_), line.total->context = context_;
    for (u64 n = 0; n < at_once_ && line.open.size() < at_once_ && now() > line.rest_until; ++n) {
      const bool odd = chance(odd_), buffered = buffered_ && !odd && line.open.empty();
      const u64 id = first_id(process_.life, context_, partner_) + line.posted;
      const u64 length = 16 + any_size((odd && line.posted % 8 == 0 ? room() : bytes_) - 16);
      u64* const data = line.memory + line.posted % most_sends * longest / 8;
      const Tag tag = tag_of(id);
      fill(data, id, length);
      line.total->length = ++line.posted;
      Record entry{.post = now(), .id = id, .length = length, .kind = Send};
      entry.context = context_, entry.peer = partner_;
      if (buffered) {
        send_buffered(line, tag, data, entry);
        continue;
      }
      const auto call = odd && chance(.5) ? &Group::send_synchronous : &Group::send;
      keep(line, (group_.*call)(Rank{partner_}, tag, {data, length}, {}), data, entry);
    }
  }

  // It claims no delivery, and is recorded as a `Write`.
  void send_buffered(Line& line, Tag tag, u64* data, Record entry) {
    const auto result = group_.send_buffered(Rank{partner_}, tag, {data, entry.length});
    std::memset(data, poison, entry.length);
    entry.kind = Write, entry.mine = mine_, entry.aux = 1, entry.done = now();
    if (!result) entry.cause = short(result.error().cause), line.rest_until = now() + 10 * ms;
    if (entry.cause == short(Cause::try_again) || entry.cause == short(Cause::closed))
      return void(--line.posted);  // It was refused, so the next one takes its number.
    enter(line, entry);
  }

  // While a read is open, `theirs` has the oldest version that it may bring, and `id` its offset.
  void post_reads() {
    auto& owner = board_.rank[partner_];
    while (readings_.open.size() < reads_ && owner.window && now() > readings_.rest_until) {
      const u64 floor = board_.exposure[partner_].version, withdrawn = owner.withdrawn;
      const u64 key = withdrawn && chance(.002) ? withdrawn : u64(owner.window);
      const u64 words = 2 + any_size(chance(.1) ? window_words - 2 : 64);
      const u64 offset = dice() % (window_words - words + 1);
      u64* const data = readings_.memory + readings_.posted++ % 8 * longest / 8;
      data[window_words] = key;
      Record entry{.post = now(), .id = offset, .theirs = floor, .length = words * 8, .kind = Read};
      entry.context = window_context, entry.peer = partner_;
      entry.flags = key == withdrawn ? OldKey : 0;
      keep(readings_, group_.read({Rank{partner_}, Key{key}, offset * 8}, {data, words * 8}), data,
           entry);
    }
  }

  void await() {
    Line& incoming = receives_[context_ == wildcard_context ? 0 : partner_];
    Line& line = !readings_.open.empty()         ? readings_
                 : sends_[partner_].open.empty() ? incoming
                                                 : sends_[partner_];
    if (line.open.empty() || process_.resting()) return void(usleep(1000));
    (void)line.open.front().request.wait(std::chrono::microseconds(500));
  }

  // Returns whether anything has finished.
  bool look() {
    const i64 time = now();
    u64 taken = 0, others = take(readings_);
    bool is_posted = true;
    for (Line& line : receives_) taken += take(line), is_posted &= !line.open.empty();
    for (Line& line : sends_) others += take(line);
    if (taken != 0) last_taken_ = time;
    // Messages whose bytes have stayed with their senders come with gaps between them.
    if (board_.drain && time > last_taken_ + 300 * ms && is_posted && !process_.troubled)
      board_.emptied[process_.self][context_ - 1] = time;
    return taken + others != 0;
  }

  u64 take(Line& line) {
    for (u64 taken = 0;; ++taken, line.open.pop_front()) {
      if (line.open.empty()) return taken;
      Open& first = line.open.front();
      const i64 before = now();
      if (first.request.test()) {
        conclude(line, first);
        continue;
      }
      first.entry.pending = before;
      if (!first.own && before > first.entry.post + 200 * ms)
        first.own = &process_.note(Kind(first.entry.kind)), line.run = nullptr;
      if (first.own) *first.own = first.entry;
      return taken;
    }
  }

  void conclude(Line& line, Open& open) {
    Record& entry = open.entry;
    const auto result = open.request.wait();
    entry.done = now();
    if (entry.kind == Send) std::memset(open.data, poison, entry.length);
    if (result && entry.kind == Receive) verify_message(entry, *result, open.data);
    if (result && entry.kind == Read) verify_read(entry, open.data);
    if (entry.kind == Read) entry.id = entry.theirs = 0;
    if (result) {
      entry.from = short(result->peer.value), entry.theirs = result->incarnation.value;
    } else {
      entry.from = short(result.error().peer.value), entry.cause = short(result.error().cause);
      if (entry.kind == Receive) entry.id = result.error().matched.length != 0;  // It had matched.
      if (result.error().cause > Cause::message_withdrawn)
        board_.last_error = entry.done, line.rest_until = entry.done + 20 * ms;
    }
    if (open.own)
      *open.own = entry, line.run = nullptr;
    else
      enter(line, entry);
  }

  void verify_message(Record& entry, const Completion& got, u64* data) const {
    entry.id = data[0], entry.length = got.length;
    if (got.length < 16 || !intact(data, entry.id, got.length) || got.tag != tag_of(entry.id))
      entry.flags |= Corrupt;
    std::memset(data, guard, got.length);
  }

  static void verify_read(Record& entry, u64* data) {
    for (u64 at = 0, old = 0; at < entry.length / 8; ++at) {
      if (std::uint32_t(data[at]) != salt(data[window_words], entry.id + at))
        entry.flags |= Corrupt;
      old = std::int32_t((data[at] >> 32) - entry.theirs) < 0 ? old + 1 : 0;
      if (old == 2) entry.flags |= Stale;  // One word alone may be torn.
    }
    std::memset(data, guard, entry.length);
  }

  void enter(Line& line, const Record& entry) {
    const auto outcome = [](const Record& r) {
      return std::tie(r.kind, r.peer, r.from, r.mine, r.theirs, r.cause, r.flags);
    };
    Record* const run = line.run;
    if (run && outcome(*run) == outcome(entry) && entry.done < run->done + 25 * ms &&
        entry.id == (run->id ? run->id + run->aux : 0))
      ++run->aux;
    else
      *(line.run = &process_.note(Kind(entry.kind))) = entry;
  }

  Process& process_;
  Board& board_;
  const short context_;
  const Group group_;
  std::vector<Line> sends_, receives_;
  Line readings_;
  std::vector<Record*> fresh_;
  u64 mine_ = 0, at_once_ = 0, bytes_ = 0, reads_ = 0;
  i64 next_plan_ = 0, last_taken_ = 0;
  double odd_ = 0;
  short partner_ = 0;
  bool buffered_ = false;
};

// The main thread acknowledges events, writes versions into a window, and now and then withdraws
// it.
class Keeper {
 public:
  explicit Keeper(Process& process) : process_(process), seat_(process.board.rank[process.self]) {}

  void run() {
    seat_.process = getpid();
    follow_events();
    for (short context = 1; context <= thread_count; ++context)
      std::thread([this, context, start = dice()] {
        dice.seed(start), Streamer(process_, context).run();
      }).detach();
    for (const auto& end = process_.board.end_at; !end || now() < end; usleep(1000)) {
      follow_events();
      if (chance(.01)) change_the_window();
      write_version();
      if (const i64 command = seat_.command.exchange(0)) depart(command);
    }
    note(Ended);
    usleep(700'000);  // Until nobody is recording any more.
    (void)process_.job.leave();
    _exit(0);
  }

 private:
  Record& note(Kind kind, short peer = -2) {
    const u64 mine = process_.job.incarnation().value;
    Record& record = process_.note(kind, peer);
    return record.mine = mine, record;
  }

  void follow_events() {
    Job& job = process_.job;
    std::vector<PeerEvent> events;
    const auto note_news = [&](Kind kind, const PeerEvent& event) -> Record& {
      Record& record = note(kind, short(event.rank.value));
      record.theirs = event.incarnation.value, record.tag = short(event.change);
      return record.id = event.serial, record;
    };
    while (const auto event = job.next_event()) {
      process_.troubled |= u64{1} << event->rank.value;
      note_news(Event, events.emplace_back(*event)).cause = short(event->cause);
    }
    for (const PeerEvent& event : events) {
      Record& record = note_news(Ack, event);
      job.acknowledge(event), record.done = now();
      const u64 bit = u64{1} << event.rank.value;
      event.change == PeerChange::lost ? process_.troubled |= bit : process_.troubled &= ~bit;
    }
    const u64 current = job.incarnation().value;
    if (current == incarnation_) return;
    const auto statistics = job.statistics();
    if (!statistics || job.incarnation().value != current) return;
    incarnation_ = process_.note(Born, process_.self).mine = current;
    change_the_window();
    seat_.agent = i64(statistics->agent_process), seat_.exposure = 1;
  }

  void change_the_window() {
    if (key_) region_.withdraw(), seat_.withdrawn = i64(key_);
    std::ranges::fill(window_, guard_word);
    note(Withdraw).done = now();
    auto exposed = process_.job.expose(std::span{window_}, Access::read_write);
    key_ = exposed ? exposed->key().value : 0;
    if (!exposed) return;
    region_ = std::move(*exposed);
    write_version();
  }

  void write_version() {
    if (!key_) return;
    const u64 version = std::uint32_t(now() / 100'000);
    for (u64 at = 0; at < window_words; ++at) window_[at] = version << 32 | salt(key_, at);
    seat_.window = i64(key_);
    process_.board.exposure[process_.self].version = version;
  }

  // The other threads are still at work when it leaves.
  [[noreturn]] void depart(i64 command) {
    if (command == Exit) note(Exited), _exit(1);
    Record& record = note(Left);
    record.tag = short(command);
    if (command == LeaveAndBeKilled) be_killed_soon();
    const auto left = process_.job.leave();
    record.cause = short(left ? Cause::none : left.error().cause), record.done = now();
    process_.leaving = true;
    if (command == LeaveAndBeKilled) pause();
    if (command == LeaveAndDie) kill(pid_t(seat_.agent), SIGKILL);
    seat_.left_at = now();
    usleep(20'000);
    _exit(command == LeaveAndReturn || command == LeaveAbruptly);
  }

  Process& process_;
  decltype(Board::rank[0]) seat_;
  std::vector<u64> window_ = std::vector<u64>(window_words);
  Region region_;
  u64 incarnation_ = 0, key_ = 0;
};

}  // namespace

int main(int /*count*/, char** arguments) {  // FOLDER SEED
  seed = std::atoll(arguments[2]), dice.seed(now());
  const std::string folder = arguments[1];
  auto& board = *static_cast<Board*>(map_file(folder + "/board", 4 * MB));
  board.rank[std::atoi(std::getenv("ORRERY_RANK"))].starting = getpid();
  auto job = Job::join();
  if (!job) return std::puts(job.error().message().c_str()), 1;
  const u64 life = ++board.lives;
  void* const records = map_file(folder + "/life-" + std::to_string(life), 256 * MB);
  Process process{board, life, static_cast<Record*>(records), std::move(*job)};
  Keeper(process).run();
}
