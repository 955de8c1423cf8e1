// One process of the fault check for teams. The state is a fixed set of pieces, each of which says
// which generation saved it, at which step. The generations of each later job count on from 4,096
// more.
#include <orrery/team.hpp>
#include <vector>

#include "record.hpp"

using namespace orrery;

namespace {

constexpr u64 pieces = 24;

u64 piece_id(u64 generation, u64 step, u64 index) {
  return generation << 40 | step << 8 | index;
}

const bool has_slow_machines = std::getenv("FAULTS_SLOW_MACHINES");

u64 number(const Generation& generation) {
  static const u64 job = std::stoi(std::getenv("FAULTS_JOB"));
  return job << 12 | generation.number();
}

class Member {
 public:
  explicit Member(const std::string& folder)
      : board_(*static_cast<Board*>(map_file(folder + "/board", 4 * MB))),
        records_(static_cast<Record*>(
            map_file(folder + "/life-" + std::to_string(++board_.lives), 256 * MB))) {}

  int run() {
    auto& seat = board_.rank[self_];
    if (seated(board_)) seat.starting = seat.process = getpid();
    auto team = Team::join(
        {.slots = slots_, .fewest_slots = 1, .copies = std::stoi(std::getenv("FAULTS_COPIES"))});
    if (!team) return std::puts(team.error().message().c_str()), 1;
    note(Born).peer = self_, seat.exposure = 1;
    std::thread([this] { watch(); }).detach();
    while (auto generation = team->next()) {
      seat.window = 1;  // It has a slot.
      if (!attempt(*generation)) board_.last_error = now();
      seat.window = 0;
    }
    note(Ended).tag = short(team->outcome());
    return team->outcome() == TeamOutcome::finished ? 0 : 1;
  }

 private:
  Record& note(Kind kind, u64 generation = 0, u64 step = 0) {
    return records_[count_++] = {
               .post = now(), .id = generation, .aux = step, .kind = kind, .peer = -2, .from = -2};
  }

  // A call that blocks can't say that it is unfinished, so another thread does.
  Result<> watched(Record& record, auto call) {
    blocked_ = &record;
    Result<> result = call();
    blocked_ = nullptr;
    record.cause = short(result ? Cause::none : result.error().cause), record.done = now();
    return result;
  }
  [[noreturn]] void watch() {
    for (;; usleep(10'000)) {
      const i64 time = now();
      if (Record* record = blocked_) record->pending = std::max(record->post, time);
    }
  }

  // Records the slot in `peer`, the size in `tag`, the pieces in `length`, and their saver in
  // `theirs`. The plan's slots are in `context`.
  void note_start(const Generation& generation) {
    Record& record = note(Started, number(generation), generation.step());
    record.peer = short(generation.group().rank().value);
    record.tag = short(generation.group().size()), record.context = short(slots_);
    for (const Shard& shard : generation.shards()) {
      const auto* at = reinterpret_cast<const u64*>(shard.bytes.data());
      const u64* const end = at + shard.bytes.size() / 8;
      for (; end - at >= 2 && is_next_piece(record, at, end - at); at += at[1] / 8)
        record.theirs = at[0] >> 40, record.length |= u64{1} << (at[0] & 63);
      if (at != end) record.flags |= Corrupt;
    }
    record.done = now();
  }
  static bool is_next_piece(const Record& start, const u64* piece, u64 words) {
    const u64 id = piece[0], length = piece[1], index = id & 63;
    const u64 saver = start.length != 0 ? start.theirs : id >> 40;
    return id == piece_id(saver, start.aux, index) && (start.length >> index & 1) == 0 &&
           length >= 16 && length / 8 <= words && intact(piece, id, length);
  }

  static std::vector<u64> state_of(const Generation& generation, u64 step) {
    std::vector<u64> state;
    const Group group = generation.group();
    for (u64 index = group.rank().value; index < pieces; index += group.size()) {
      const u64 words = 2 + any_size(128 * KB);
      state.resize(state.size() + words);
      fill(&state[state.size() - words], piece_id(number(generation), step, index), words * 8);
    }
    return state;
  }

  // Records what is confirmed after the call in `length`, and what is on disk in `mine`.
  Result<> save(Generation& generation, u64 step) {
    std::vector<u64> state = state_of(generation, step);
    Record& record = note(Saved, number(generation), step);
    record.peer = short(generation.group().rank().value);
    auto result = watched(record, [&] { return generation.save(step, std::span{state}); });
    std::memset(state.data(), poison, state.size() * 8);
    record.length = generation.confirmed(), record.mine = generation.on_disk();
    if (record.length > generation.step() && generation.group().size() == slots_)
      for (auto& rank : board_.emptied) rank[0] = record.post;  // The team is whole again.
    return result;
  }

  // Records the turn in `tag`, this rank's bits in `theirs`, and the result in `length`.
  Result<> agree(Generation& generation, u64 step, short turn) {
    Record& record = note(Agreed, number(generation), step);
    record.tag = turn, record.theirs = dice() | dice() | dice() | dice();
    return watched(record, [&] {
      return generation.agree(record.theirs).map([&](u64 bits) { record.length = bits; });
    });
  }

  // Records the answer in `length`. The runner hears of a yes, and has some time to strike.
  Result<bool> wants_save(Generation& generation, u64 step) {
    Record& record = note(Wanted, number(generation), step);
    const auto asked = watched(record, [&] {
      return generation.wants_save().map([&](bool yes) { record.length = yes; });
    });
    if (record.length != 0) board_.lane[0] = now(), usleep(dice() % 50'000);
    return asked.map([&] { return record.length != 0; });
  }

  Result<> attempt(Generation& generation) {
    note_start(generation);
    const Group group = generation.group();
    const u64 period = has_slow_machines ? 25 : 5;
    for (u64 step = generation.step() + 1;; ++step) {
      if (has_slow_machines)
        spin((group.rank().value == 0 ? 12 : 8) * ms);  // More work is no slowness.
      else if (has_stolen_time && step % 5 == 0)
        spin(dice() % (200 * ms));
      else
        usleep(dice() % 10'000);
      std::array<u64, 2> sums{piece_id(number(generation), step, 0),
                              u64{board_.end_at != 0 && now() > board_.end_at}};
      const u64 expected = sums[0] * group.size();
      Record& record = note(Collective, number(generation), step);
      const auto sum = [&] {
        return group.allreduce(std::span{sums}, Element::uint64, Reduction::sum);
      };
      if (auto done = watched(record, sum); !done) return done;
      if (sums[0] != expected) record.flags |= Corrupt;
      if (sums[1] != 0) return generation.finish();
      for (short turn = 0; step % period == 2 && turn < 20; ++turn)
        if (auto agreed = agree(generation, step, turn); !agreed) return agreed;
      const auto wanted = has_slow_machines ? wants_save(generation, step) : false;
      if (!wanted) return tl::unexpected(wanted.error());
      if (step % period != 0 && !*wanted) continue;
      if (auto saved = save(generation, step); !saved) return saved;
    }
  }

  Board& board_;
  Record* const records_;
  const short self_ = short(std::stoi(std::getenv("ORRERY_RANK")));
  const int slots_ = std::stoi(std::getenv("FAULTS_SLOTS"));
  std::atomic<Record*> blocked_ = nullptr;
  u64 count_ = 0;
};

}  // namespace

int main(int /*count*/, char** arguments) {  // FOLDER
  dice.seed(now());
  static Member member(arguments[1]);  // Its watching thread outlasts `main`.
  return member.run();
}
