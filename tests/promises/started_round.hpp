// One member's part in a round of collectives that return requests, up to four at a time.
// A round may end in a split or duplicate whose group plays on, in a drop, or in a disagreement.
#pragma once

#include <deque>
#include <mutex>
#include <set>

#include "collective_step.hpp"

constexpr i64 abandoned = i64{1} << 62;

// Adds a rank to those that are ready, unless somebody has given up waiting for it.
inline void arrive(std::atomic<i64>& ready, int rank) {
  i64 seen = ready;
  while (!(seen & abandoned) && !ready.compare_exchange_weak(seen, seen | i64{1} << rank)) {
  }
}

template <typename Player>
struct StartedRound {
  enum Origin : short { by_hand = 3, by_a_split };  // The records' `context`.

  Player& player;
  orrery::Group group;
  std::vector<orrery::Rank> members;
  u64 next_id;
  i64 made;
  u64 incarnation;
  std::mt19937_64 plan;  // It is the same at all members.
  Origin origin = by_hand;

  // Returns whether every collective has succeeded.
  bool play() {
    for (u64 batches = 1 + plan() % 30; batches--;) {
      Batch batch = start_batch();
      if (!finish(batch)) return false;
    }
    return true;
  }

  void play_to_the_end(Board::Round& round) {
    if (!play()) return;
    switch (plan() % 8) {
      case 0: return disagree();
      case 1: return outlive_the_handle();
      case 2:
      case 3: return drop(round.dropped);
      case 4: return divide(Call::duplicate, round.divided);
      default: return divide(Call::split, round.divided);
    }
  }

 private:
  struct Batch {
    std::deque<CollectiveStep> steps;
    std::vector<Record*> records;
    std::vector<orrery::Request> requests;
  };

  i64 everybody() const {
    i64 all = 0;
    for (const auto member : members) all |= i64{1} << member.value;
    return all;
  }
  bool is_drawn() { return plan() % members.size() == u64(group.rank().value); }

  Record& note(Call call, u64 id, short flags = 0) {
    Record& record = player.note(Collective);
    record.id = id, record.aux = everybody(), record.tag = short(call), record.length = made;
    record.mine = incarnation, record.context = origin, record.flags = flags;
    return record;
  }
  void conclude(Record& record, const auto& result) {
    if (!result) {
      const int peer = result.error().peer.value;
      record.cause = short(result.error().cause);
      record.from = peer < 0 ? peer : u64(peer) < members.size() ? members[peer].value : 999;
    }
    if (player.job.incarnation().value != incarnation) record.mine = 0;
    record.done = now();
  }

  void start(Batch& batch, Shape shape, short flags = 0) {
    CollectiveStep& step = batch.steps.emplace_back(group, next_id, shape);
    if (chance(.03) && !group.start_broadcast(orrery::Rank{group.size()}, {}).refused())
      flags |= Truncated;
    Record& record = *batch.records.emplace_back(&note(shape.call, next_id++, flags));
    batch.requests.push_back(step.start());
    if (chance(.1)) record.flags |= Cancelled, batch.requests.back().cancel();
  }
  Batch start_batch() {
    Batch batch;
    for (u64 count = 1 + plan() % 4; count--;) start(batch, Shape::draw(plan, members.size()));
    return batch;
  }

  // It asks the latest first, so that one which has overtaken another shows.
  void observe(Batch& batch) {
    bool overtaken = false;
    for (u64 i = batch.records.size(); i--;
         overtaken |= batch.records[i]->done && !batch.records[i]->cause) {
      Record& record = *batch.records[i];
      if (record.done) continue;
      if (const i64 before = now(); !batch.requests[i].test()) {
        record.pending = before, record.flags |= overtaken * Unseen;
        continue;
      }
      conclude(record, std::exchange(batch.requests[i], {}).wait());
      CollectiveStep& step = batch.steps[i];
      if (!(record.cause ? step.has_failed_cleanly() : step.is_right())) record.flags |= Corrupt;
      step.spoil();
    }
  }
  static void rest(Batch& batch, u64 microseconds) {
    usleep(dice() % microseconds);
    for (u64 i = 0; i < batch.records.size(); ++i)
      if (!batch.steps[i].is_untouched()) batch.records[i]->flags |= Touched;
  }
  void await(Batch& batch) {
    if (chance(.2)) usleep(dice() % 20'000);
    while (observe(batch), !std::ranges::all_of(batch.records, &Record::done))
      (void)orrery::wait_any(batch.requests, std::chrono::milliseconds(10));
  }
  bool finish(Batch& batch) {
    await(batch);
    const bool worked = std::ranges::none_of(batch.records, &Record::cause);
    rest(batch, worked ? 15'000 : chance(.3) ? 6'000'000 : 300'000);
    if (!worked) expect_it_broken();
    return worked;
  }
  void expect_it_broken() {
    Batch batch;
    next_id = (next_id & ~u64{0xffff}) | 0xbfff;
    start(batch, {.call = Call::barrier}, OldKey);
    await(batch);
  }

  void outlive_the_handle() {
    Batch batch = start_batch();
    group = {};
    await(batch), rest(batch, 15'000);
  }

  // The barrier at the end of the batch can't finish, since nobody else enters it before the drop.
  void drop(std::atomic<i64>& dropped) {
    Batch batch = start_batch();
    if (!is_drawn()) {
      if (!finish(batch)) return;
      for (const i64 limit = now() + 3000 * ms; !dropped; usleep(1000))
        if (now() > limit) return;
      const orrery::Request may_succeed = group.start_barrier();
      return expect_it_broken();
    }
    start(batch, {.call = Call::barrier});
    usleep(any_size(5000));
    for (u64 i = 0; i < batch.records.size(); ++i) {
      Record& record = *batch.records[i];
      record.flags |= Dropped, record.theirs = now();
      batch.requests[i] = {};
      record.cause = short(orrery::Cause::cancelled), record.done = now();
      batch.steps[i].spoil();
    }
    dropped = now();
    rest(batch, 300'000), expect_it_broken();
  }

  // It leaves out broadcasts and blocks that vary, with which some members may succeed.
  void disagree() {
    const auto draw = [&] {
      Shape shape = Shape::draw(plan, members.size());
      if (shape.call == Call::broadcast) shape.call = Call::allreduce;
      return shape.varies = false, shape;
    };
    const Shape common = draw();
    const Call call = common.call;
    Shape odd = common;
    if (const u64 way = plan() % 4; way == 0 && common.reduces())
      odd.arithmetic = (odd.arithmetic + 1) % Shape::kinds;
    else if (way == 1 && (call == Call::reduce || call == Call::gather || call == Call::scatter))
      odd.root = (odd.root + 1) % members.size();
    else if (way == 2 && call != Call::barrier && call != Call::sparse_exchange)
      odd.words += draw().words;
    else
      while (odd.call == call) odd = draw();
    Batch batch;
    start(batch, is_drawn() ? odd : common, Stale);
    finish(batch);
  }

  static bool is_fresh(orrery::Context context) {
    static std::mutex mutex;
    static std::set<orrery::Context> used;
    const std::lock_guard lock(mutex);
    return context.value >= 0x70000000 && context.value <= 0x7dffffff &&
           used.insert(context).second;
  }

  void divide(Call call, std::atomic<i64>& divided) {
    int colours[64]{}, keys[64]{};
    for (const auto member : members)
      if (call == Call::split)
        colours[member.value] = plan() % 8 ? int(plan() % 2) : -1,
        keys[member.value] = int(plan() % 3) - 1;
    const int colour = colours[player.self];
    std::vector<orrery::Rank> fellows = members;
    std::erase_if(fellows,
                  [&](auto member) { return colour < 0 || colours[member.value] != colour; });
    std::ranges::stable_sort(fellows, {}, [&](auto member) { return keys[member.value]; });

    Record& record = note(call, next_id++);
    const auto part = player.watched(record, [&] {
      return call == Call::split ? group.split(colour, keys[player.self]) : group.duplicate();
    });
    conclude(record, part);
    if (!part) return expect_it_broken();
    const auto place = std::ranges::find(fellows, orrery::Rank{player.self}) - fellows.begin();
    if (u64(part->size()) != fellows.size() || (colour >= 0 && part->rank().value != place))
      record.flags |= Corrupt;
    if (colour >= 0 && !is_fresh(part->context())) record.flags |= Claimed;

    // It may have failed at another member, which would then never enter the new group.
    arrive(divided, player.self);
    for (i64 seen; (seen = divided) != everybody(); usleep(500)) {
      if (seen & abandoned) return;
      if (now() > record.done + 500 * ms) divided.compare_exchange_strong(seen, seen | abandoned);
    }
    if (colour < 0 || record.flags & Corrupt) return;
    const u64 first_id = (next_id & ~u64{0xffff}) | u64(1 + colour) << 40;
    StartedRound{player, *part, fellows, first_id, made, incarnation, plan, by_a_split}.play();
  }
};
