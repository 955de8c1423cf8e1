// One rank of the fault check, as a plain MPI program: random messages of three layouts, and
// collectives and one-sided calls between them. Its record is as that of endpoints.cpp, with ranks
// for seats.
#include <mpi.h>

#include <list>
#include <utility>
#include <vector>

#include "burst.hpp"
#include "paths.hpp"
#include "record.hpp"

constexpr short traffic = 1, in_bursts = 2, silence = 4, cancelled = 9,
                failed = 17;  // Three contexts, and two causes.
constexpr u64 most_words = 300 * KB / 8, gap = 0x5a5a5a5a5a5a5a5a;

// Words that lie side by side, side by side from an offset, or in every other place.
class Buffer {
 public:
  explicit Buffer(u64 words)
      : words(words),
        offset(chance(.3) ? 3 : 0),
        stride(!offset && chance(.3) ? 2 : 1),
        data(offset + words * stride + 1, gap) {
    const MPI_Aint displacement = offset * 8;
    if (stride > 1)
      MPI_Type_vector(words, 1, stride, MPI_UINT64_T, &type);
    else if (offset)
      MPI_Type_create_hindexed_block(1, words, &displacement, MPI_UINT64_T, &type);
    else
      MPI_Type_contiguous(words, MPI_UINT64_T, &type);
    MPI_Type_commit(&type);
  }
  Buffer(const Buffer&) = delete;
  ~Buffer() { MPI_Type_free(&type); }

  u64& operator[](u64 at) { return data[offset + at * stride]; }
  void* start() { return data.data(); }
  // Whether it holds that payload, and is untouched elsewhere. This empties it.
  bool holds(u64 id, u64 length) {
    for (u64 at = 0; at < std::min(words, length / 8); ++at) {
      if (std::exchange((*this)[at], gap) != word(id, length, at)) return false;
    }
    return std::ranges::all_of(data, [](u64 value) { return value == gap; });
  }

  MPI_Datatype type;

 private:
  const u64 words, offset, stride;
  std::vector<u64> data;
};

const bool has_threads = std::getenv("FAULTS_THREADS");

class Player {
 public:
  Player(const std::string& folder, double pace, const std::string& without)
      : pace(pace),
        without(without),
        board(*static_cast<Board*>(map_file(folder + "/board", 4 * MB))),
        life(++board.lives),
        records(
            static_cast<Record*>(map_file(folder + "/life-" + std::to_string(life), 256 * MB))) {
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_rank(MPI_COMM_WORLD, &self), MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_Comm_dup(MPI_COMM_WORLD, &silent), MPI_Comm_dup(MPI_COMM_WORLD, &together);
    MPI_Comm_dup(MPI_COMM_WORLD, &bursting);
    lost.resize(size), unfinished.resize(size);
    if (has("windows")) open_windows();
    note(Born, self).tag = self;
    board.rank[self].process = getpid(), board.rank[self].exposure = life;
    MPI_Barrier(MPI_COMM_WORLD);
  }

  void run() {
    std::thread([this] { watch(); }).detach();
    PathCounter::start(board);
    for (int thread = 0; has_threads && thread < 3; ++thread) {
      MPI_Comm own;
      MPI_Comm_dup(MPI_COMM_WORLD, &own);
      std::thread([this, own, thread] { stream(own, thread); }).detach();
    }
    for (int peer = 0; peer < size; ++peer) receive(silent, peer, -1);
    for (u64 turn = 0; !board.end_at || now() < board.end_at; ++turn, usleep(1000)) {
      while (receiving < 8) post_receive();
      if (has("probe") && chance(.1)) claim();
      if (const int peer = dice() % size;
          !quiet() && !lost[peer] && unfinished[peer] < 16 && chance(pace / 2))
        send(peer);
      if (const int peer = dice() % size;
          has("windows") && !quiet() && !lost[peer] && chance(pace / 10))
        chance(.5) ? put_and_get(peer) : add(peer);
      const i64 emptied = turn % 20 == 0 ? found_empty() : 0;
      open.remove_if([this](Posted& posted) { return observe(posted); });
      if (emptied) board.emptied[self][0] = emptied;
      if (turn % 50 != 0) continue;
      if (has_bursts) play_burst(Burst(turn / 200, self, size));
      for (u64 step = 0; has_bursts && collecting && step < 12; ++step) collect_more(turn + step);
      if (collecting) collect(turn);
    }
    note(Ended);
    usleep(700'000);  // Until nobody is recording any more.
    _exit(0);         // MPI_Finalize would wait for the ranks that are lost.
  }

 private:
  struct Posted {
    Posted(Record& record, u64 words) : record(record), buffer(words) {}
    Record& record;
    Buffer buffer;
    MPI_Request request = MPI_REQUEST_NULL;
    int refusal = MPI_SUCCESS;
    i64 cancel_at = 0;
  };

  bool has(const char* part) const { return without.find(part) == std::string::npos; }
  bool quiet() const { return board.quiet_at && now() > board.quiet_at; }

  Record& note(Kind kind, short peer = -2) {
    return records[count++] = {.post = now(), .mine = life, .kind = kind, .peer = peer, .from = -2};
  }

  // The time at which no message was waiting, or 0.
  i64 found_empty() {
    const i64 time = now();
    int found = 1;
    if (board.drain)
      MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
    return found ? 0 : time;
  }

  void watch() {
    for (;; usleep(10'000)) {
      const i64 time = now();
      if (Record* record = blocked) record->pending = time;
      for (Record* record : streaming)
        if (record) record->pending = time;
    }
  }

  // A busy thread exchanges windows of numbered messages with one partner, in a communicator of its
  // own. Twenty windows are recorded as one collective, whose `post` is that of the latest.
  void stream(MPI_Comm own, int thread) {
    constexpr int window = 32, room = 4 * KB;
    const int per = ranks_per_machine;
    const int partner =
        thread != 0 ? self / per * per + per - 1 - self % per : int((seed + size - self) % size);
    std::vector<u64> out(window * room), in(window * room);
    const auto words = [](u64 number) {
      return int(2 + word(number, 0, 2) % 1009 * (number % 4096 < 64 ? 4 : 1) /
                         (number / 8192 % 2 ? 100 : 1));
    };
    for (u64 first = 0;;) {
      Record& record = note(Collective, short(partner));
      record.context = short(1 + thread), streaming[thread] = &record;
      for (int turn = 0; turn < 20 && !record.cause; ++turn, first += window) {
        MPI_Request requests[2 * window];
        MPI_Status statuses[2 * window];
        int error = 0;
        record.post = now();
        for (int n = 0; n < window && !error; ++n) {
          fill(&out[n * room], (first + n) << 8 | self << 2 | thread, words(first + n) * 8);
          error = MPI_Irecv(&in[n * room], room, MPI_UINT64_T, partner, thread ? 0 : MPI_ANY_TAG,
                            own, &requests[n]) ||
                  MPI_Isend(&out[n * room], words(first + n), MPI_UINT64_T, partner, 0, own,
                            &requests[window + n]);
        }
        if (error || MPI_Waitall(2 * window, requests, statuses)) record.cause = failed;
        for (int n = 0, got = 0; n < window && !record.cause; ++n, ++record.aux) {
          MPI_Get_count(&statuses[n], MPI_UINT64_T, &got);
          if (got != words(first + n) ||
              !intact(&in[n * room], (first + n) << 8 | partner << 2 | thread, got * 8))
            record.flags |= Corrupt;
        }
      }
      streaming[thread] = nullptr, record.done = now();
      while (record.cause) pause();  // Its requests may still be open.
      if (chance(.2)) usleep(dice() % 50'000);
    }
  }

  void send(int peer) {
    start_send(open, traffic, peer, 2 + any_size(chance(.1) ? most_words - 2 : KB), chance(.05));
  }

  // The rules tell the two communicators apart by their tags, which are 4 to 7 in bursts.
  void start_send(std::list<Posted>& list, short context, int peer, u64 words, bool synchronous) {
    Posted& posted = list.emplace_back(note(Send, peer), words);
    Record& record = posted.record;
    record.id = life << 32 | (&record - records), record.length = words * 8,
    record.context = context, record.tag = dice() % 4 + (context == in_bursts ? 4 : 0);
    record.theirs = board.rank[peer].exposure, record.flags = synchronous ? Sync : 0,
    ++unfinished[peer];
    for (u64 at = 0; at < words; ++at) posted.buffer[at] = word(record.id, record.length, at);
    const auto call = record.flags ? MPI_Issend : chance(.2) ? MPI_Send_init : MPI_Isend;
    posted.refusal = call(posted.buffer.start(), 1, posted.buffer.type, peer, record.tag,
                          context == traffic ? MPI_COMM_WORLD : bursting, &posted.request);
    if (call == MPI_Send_init && !posted.refusal) posted.refusal = MPI_Start(&posted.request);
  }

  Posted& start_receive(short context, int peer, int tag, u64 words) {
    Posted& posted = open.emplace_back(note(Receive, peer), words);
    posted.record.context = context, posted.record.tag = tag < 0 ? 3 << 5 : tag;
    receiving += context == traffic;
    return posted;
  }

  Posted& receive(MPI_Comm communicator, int peer, int tag) {
    Posted& posted = start_receive(communicator == silent ? silence : traffic, peer, tag,
                                   communicator == silent ? 1 : most_words);
    posted.refusal =
        MPI_Irecv(posted.buffer.start(), 1, posted.buffer.type, peer < 0 ? MPI_ANY_SOURCE : peer,
                  tag < 0 ? MPI_ANY_TAG : tag, communicator, &posted.request);
    return posted;
  }

  void post_receive() {
    const bool all = board.drain || quiet();
    const int peer = dice() % size;
    receive(MPI_COMM_WORLD, all || lost[peer] || chance(.5) ? -1 : peer,
            all || chance(.5) ? -1 : dice() % 4)
        .cancel_at = now() + dice() % (200 * ms);
  }

  void claim() {
    int found = 0;
    MPI_Message message;
    if (MPI_Improbe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &found, &message,
                    MPI_STATUS_IGNORE) ||
        !found)
      return;
    Posted& posted = start_receive(traffic, -1, -1, most_words);
    posted.refusal =
        MPI_Imrecv(posted.buffer.start(), 1, posted.buffer.type, &message, &posted.request);
  }

  // Every rank plays every step, whatever has failed, so that none waits in vain for a survivor.
  void play_burst(const Burst& burst) {
    for (int step = 0; step < burst.steps; step += burst.at_once) {
      std::list<Posted> halves;
      for (const int partner : burst.partners)
        for (int n = 0; n < burst.at_once && partner != self && !lost[partner]; ++n)
          exchange(halves, burst, partner);
      if (chance(.5)) halves.reverse();
      for (Posted& posted : halves) {
        MPI_Status status{};
        blocked = &posted.record;
        const int error = posted.refusal ? posted.refusal : MPI_Wait(&posted.request, &status);
        blocked = nullptr;
        conclude(posted, error, status);
      }
    }
  }

  // The longest are of over 1 MB, from which a type with gaps is a strided buffer.
  void exchange(std::list<Posted>& halves, const Burst& burst, int partner) {
    const u64 room =
        2 + (burst.odd > .1 ? std::max(most_words, burst.longest / 5) : burst.longest / 5);
    Posted& posted = halves.emplace_back(note(Receive, partner), room);
    posted.record.context = in_bursts, posted.record.tag = 3 << 5 | 4;
    posted.refusal = MPI_Irecv(posted.buffer.start(), 1, posted.buffer.type, partner, MPI_ANY_TAG,
                               bursting, &posted.request);
    const bool odd = chance(burst.odd);
    start_send(halves, in_bursts, partner, odd && chance(.5) ? room : 2 + burst.draw_length() / 8,
               odd && chance(.5));
  }

  // Returns whether it has finished.
  bool observe(Posted& posted) {
    Record& record = posted.record;
    const i64 before = now();
    int finished = 0;
    MPI_Status status{};
    const int error =
        posted.refusal ? posted.refusal : MPI_Test(&posted.request, &finished, &status);
    if (!error && !finished) {
      record.pending = before;
      if (posted.cancel_at && before > posted.cancel_at)
        posted.cancel_at = 0, record.flags |= Cancelled, record.aux = now(),
        MPI_Cancel(&posted.request);
      return false;
    }
    conclude(posted, error, status);
    return true;
  }

  void conclude(Posted& posted, int error, const MPI_Status& status) {
    Record& record = posted.record;
    if (!error && posted.request != MPI_REQUEST_NULL) MPI_Request_free(&posted.request);
    if (error)
      record.cause = failed;
    else if (record.kind == Receive)
      describe(posted, status);
    if (error && record.peer >= 0) lost[record.peer] = true;
    if (record.kind == Send)
      --unfinished[record.peer];
    else
      receiving -= record.context == traffic;
    record.done = now();
  }

  static void describe(Posted& posted, const MPI_Status& status) {
    Record& record = posted.record;
    int was_cancelled = 0, words = 0;
    MPI_Test_cancelled(&status, &was_cancelled);
    if (was_cancelled) return void(record.cause = cancelled);
    MPI_Get_elements(&status, posted.buffer.type, &words);
    record.id = posted.buffer[0], record.theirs = record.id >> 32, record.length = words * u64{8};
    record.from = status.MPI_SOURCE, record.got_tag = status.MPI_TAG;
    if (!posted.buffer.holds(record.id, record.length)) record.flags |= Corrupt;
  }

  // A window has a counter that all share, and then a stripe for each rank to write. Odd ranks
  // are reached through an allocated one, which their neighbours access with loads and stores.
  void open_windows() {
    exposed.resize(1 + size * most_words);
    MPI_Win_create(exposed.data(), exposed.size() * 8, 8, MPI_INFO_NULL, MPI_COMM_WORLD,
                   &windows[0]);
    u64* allocated = nullptr;
    MPI_Win_allocate(exposed.size() * 8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &allocated, &windows[1]);
    allocated[0] = 0;
    for (MPI_Win window : windows) {
      MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
      MPI_Win_lock_all(0, window);
    }
  }

  void block_on(Record& record, auto failing) {
    blocked = &record;
    record.cause = failing() ? failed : 0;
    blocked = nullptr;
    if (record.cause && record.peer >= 0) lost[record.peer] = true;
  }

  void put_and_get(int peer) {
    const u64 words = 2 + any_size(most_words - 2), id = dice(), stripe = 1 + self * most_words;
    Buffer out(words), in(words);
    for (u64 at = 0; at < words; ++at) out[at] = word(id, words * 8, at);
    Record& record = note(Read, peer);
    MPI_Win window = windows[peer % 2];
    block_on(record, [&] {
      return MPI_Put(out.start(), 1, out.type, peer, stripe, words, MPI_UINT64_T, window) ||
             MPI_Win_flush(peer, window) ||
             MPI_Get(in.start(), 1, in.type, peer, stripe, words, MPI_UINT64_T, window) ||
             MPI_Win_flush(peer, window);
    });
    record.flags = !record.cause && !in.holds(id, words * 8) ? Stale : 0, record.length = words * 8,
    record.done = now();
  }

  void add(int peer) {
    const u64 one = 1;
    Record& record = note(Add, peer);
    MPI_Win window = windows[peer % 2];
    block_on(record, [&] {
      return MPI_Fetch_and_op(&one, &record.length, MPI_UINT64_T, peer, 0, MPI_SUM, window) ||
             MPI_Win_flush(peer, window);
    });
    record.done = now();
  }

  // One collective of any length, in a buffer of any layout. All ranks draw the same from `id`.
  void collect_more(u64 id) {
    std::mt19937_64 plan(seed * max_rounds + id);
    const int call = plan() % 5, root = plan() % size, words = 1 + plan() % (1 << plan() % 16);
    const auto share = [&](int member, int at) { return word(id * 64 + member, 0, 2 + at); };
    std::vector<u64> own(words), all(words * size);
    Buffer spread(words);
    for (int at = 0; at < words; ++at) spread[at] = own[at] = share(self, at);
    Record& record = note(Collective);
    record.id = id, record.tag = call;
    block_on(record, [&] {
      const auto type = MPI_UINT64_T;
      if (call == 0)
        return bool(MPI_Allreduce(own.data(), all.data(), words, type, MPI_SUM, together));
      MPI_Request request;
      return (call == 1
                  ? MPI_Iallreduce(own.data(), all.data(), words, type, MPI_SUM, together, &request)
              : call == 2
                  ? MPI_Iscan(own.data(), all.data(), words, type, MPI_SUM, together, &request)
              : call == 3 ? MPI_Ibcast(spread.start(), 1, spread.type, root, together, &request)
                          : MPI_Iallgather(spread.start(), 1, spread.type, all.data(), words, type,
                                           together, &request)) ||
             MPI_Wait(&request, MPI_STATUS_IGNORE);
    });
    for (int at = 0; !record.cause && at < words; ++at) {
      u64 sum = 0;
      bool right = true;
      for (int member = 0; member < (call == 2 ? self + 1 : size); ++member)
        sum += share(member, at), right &= all[member * words + at] == share(member, at);
      if (call < 4) right = call == 3 ? spread[at] == share(root, at) : all[at] == sum;
      if (!right) record.flags |= Corrupt;
    }
    record.done = now(), collecting = !record.cause;
  }

  // A sum, which also settles whether to go on, and then an exchange between all.
  void collect(u64 turn) {
    Record& record = note(Collective);
    u64 sums[] = {quiet(), word(turn, 0, 2 + self)}, expected = 0;
    std::vector<u64> out(size), in(size);
    for (int peer = 0; peer < size; ++peer)
      expected += word(turn, 0, 2 + peer), out[peer] = word(turn + self, 0, 2 + peer);
    block_on(record, [&] {
      return MPI_Allreduce(MPI_IN_PLACE, sums, 2, MPI_UINT64_T, MPI_SUM, together) ||
             MPI_Alltoall(out.data(), 1, MPI_UINT64_T, in.data(), 1, MPI_UINT64_T, together);
    });
    const bool worked = !record.cause;
    for (int peer = 0; worked && peer < size; ++peer) {
      if (sums[1] != expected || in[peer] != word(turn + peer, 0, 2 + self))
        record.flags |= Corrupt;
    }
    record.done = now(), collecting = worked && !sums[0];
  }

  const double pace;
  const std::string without;
  Board& board;
  const u64 life;
  Record* const records;
  MPI_Comm silent, together, bursting;
  MPI_Win windows[2];
  std::vector<u64> exposed;
  int self = 0, size = 0, receiving = 0;
  std::list<Posted> open;
  std::vector<bool> lost;
  std::vector<int> unfinished;
  std::atomic<Record*> blocked = nullptr;
  std::atomic<Record*> streaming[3]{};
  std::atomic<u64> count = 0;
  bool collecting = has("collective");
};

int main(int count, char** arguments) {  // FOLDER SEED LARGEST_MB ALLOCATOR_SHARE PACE WITHOUT
  int provided = 0;
  MPI_Init_thread(&count, &arguments, has_threads ? MPI_THREAD_MULTIPLE : MPI_THREAD_FUNNELED,
                  &provided);
  seed = std::atoll(arguments[2]), dice.seed(now());
  Player(arguments[1], std::atof(arguments[5]), arguments[6]).run();
}
