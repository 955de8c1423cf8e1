// Patterns of messages and reads that every library has.
#include <thread>

#include "bench/features/survey.hpp"

namespace orrery::bench {
namespace {

/// Posts operations on one backend, and waits for them together.
class Posts {
 public:
  Posts(Survey& survey, Backend& backend, std::size_t most) : survey_(survey), backend_(backend) {
    backend.reserve(most);
  }
  Posts(Survey& survey, std::size_t most) : Posts(survey, survey.backend, most) {}

  /// A short one claims no delivery, as MPI's don't.
  void send(int to, int tag, std::size_t at, std::size_t count) {
    const ByteSpan data = as_buffer(survey_.sent(at, count));
    const bool is_short = data.size() <= 8 * kibibyte;
    backend_.send_as(is_short ? SendMode::buffered : SendMode::standard, take_slot(!is_short), to,
                     tag, data);
  }
  void receive(int from, int tag, std::size_t at, std::size_t count) {
    backend_.receive(take_slot(), from, tag, as_buffer(survey_.received(at, count)));
  }
  void read(int owner, std::size_t at, std::size_t count) {
    backend_.read(take_slot(), owner, at * sizeof(double), as_buffer(survey_.received(at, count)));
  }
  void wait() {
    backend_.wait_all({0, is_tested_.size()});
    is_tested_.clear();
  }
  /// In place of that, tests for them with so much work between two tests.
  void test(Duration work) {
    while (std::ranges::count(is_tested_, true) > 0) {
      for (const Instant end = Clock::now() + work; Clock::now() < end;) {
      }
      for (const Slot slot : backend_.collect({0, is_tested_.size()}, Patience::return_at_once))
        is_tested_[slot] = false;
    }
    wait();
  }
  void finish(std::optional<Duration> work) { work ? test(*work) : wait(); }

 private:
  Slot take_slot(bool is_tested = true) {
    is_tested_.push_back(is_tested);
    return is_tested_.size() - 1;
  }

  Survey& survey_;
  Backend& backend_;
  std::vector<bool> is_tested_;  ///< By slot. A buffered send may have no request.
};

Trial::Step expect_from(Survey& survey, int from, std::size_t count) {
  return [&survey, from, count](std::size_t at) {
    survey.expect(survey.received(at, count), from, at);
  };
}

void ping_pong(Survey& survey, std::size_t count, int source, std::optional<Duration> work) {
  Posts posts(survey, 1);
  const auto exchange = [&](std::size_t at) {
    for (const bool sends : {survey.leads, !survey.leads}) {
      sends ? posts.send(survey.mate, 0, at, count) : posts.receive(source, 0, at, count);
      posts.finish(work);
    }
  };
  survey.time({count, exchange, expect_from(survey, survey.mate, count), 2});
}

struct Flow {
  int to;
  int from;
};

/// Each flow has `each` messages in flight.
void exchange(Survey& survey, std::size_t count, const std::vector<Flow>& flows, std::size_t each,
              bool ends_in_sum = false) {
  const std::size_t messages = flows.size() * each;
  Posts posts(survey, 2 * messages);
  const auto flow_of = [&](std::size_t message) {
    return static_cast<int>(message % flows.size());
  };
  const auto operate = [&](std::size_t at) {
    for (std::size_t index = 0; index < messages; ++index)
      posts.receive(flows[flow_of(index)].from, flow_of(index), at + index * count, count);
    for (std::size_t index = 0; index < messages; ++index)
      posts.send(flows[flow_of(index)].to, flow_of(index), at + index * count, count);
    posts.wait();
    if (ends_in_sum) survey.expect(survey.backend.combined(1, Combine::sum) == survey.ranks);
  };
  const auto check = [&](std::size_t at) {
    for (std::size_t index = 0; index < messages; ++index)
      expect_from(survey, flows[flow_of(index)].from, count)(at + index * count);
  };
  survey.time({messages * count, operate, check, ends_in_sum ? 1 : static_cast<double>(each)});
}

void stream(Survey& survey, std::size_t count) {
  Posts posts(survey, 1);
  const auto operate = [&](std::size_t at) {
    survey.leads ? posts.send(survey.mate, 0, at, count) : posts.receive(survey.mate, 0, at, count);
    posts.wait();
  };
  Trial trial{.values = count, .operate = operate, .most_repetitions = 2000};
  if (!survey.leads) trial.check = expect_from(survey, survey.mate, count);
  survey.time(trial);
}

/// The others ask rank 0, whose answer to each has the values that it has asked for.
void serve(Survey& survey, std::size_t count) {
  Posts posts(survey, 2);
  std::vector<std::size_t> served;
  const auto operate = [&](std::size_t at) {
    for (int asked = 1; survey.rank == 0 && asked < survey.ranks; ++asked) {
      posts.receive(anything, 0, 0, 0);
      posts.wait();
      const int client = survey.backend.arrival(0).source;
      posts.send(client, 1, served.at(client)++ * count, count);
      posts.wait();
    }
    if (survey.rank == 0) return;
    posts.receive(0, 1, at, count);
    posts.send(0, 0, 0, 0);
    posts.wait();
  };
  Trial trial{.values = count, .operate = operate, .operations = survey.ranks - 1.0};
  trial.prepare = [&](std::size_t) { served.assign(survey.ranks, 0); };
  if (survey.rank != 0) trial.check = expect_from(survey, 0, count);
  survey.time(trial);
}

/// The receives are posted in the opposite order, before the messages come or after.
void match_in_depth(Survey& survey, std::size_t count, int source, bool receives_first) {
  const std::size_t depth = survey.run.options.scaled(2000);
  Posts posts(survey, 2 * depth);
  const auto operate = [&](std::size_t) {
    for (const bool receives : {receives_first, !receives_first}) {
      for (std::size_t index = 0; index < depth; ++index) {
        const std::size_t tag = receives ? depth - 1 - index : index;
        receives ? posts.receive(source, static_cast<int>(tag), tag * count, count)
                 : posts.send(survey.mate, static_cast<int>(tag), tag * count, count);
      }
      if (receives == receives_first) survey.backend.barrier();
    }
    posts.wait();
  };
  survey.time({.values = depth * count,
               .operate = operate,
               .check = expect_from(survey, survey.mate, depth * count),
               .operations = static_cast<double>(depth),
               .most_repetitions = 1});
}

/// Each block is followed by a gap of its own length.
void exchange_blocks(Survey& survey, std::size_t count, std::size_t block) {
  const Strides blocks{count / block + 1, block * sizeof(double), 2 * block * sizeof(double)};
  const std::size_t span = 2 * block * blocks.count;
  Backend& backend = survey.backend;
  backend.reserve(2);
  const auto operate = [&](std::size_t at) {
    backend.receive_strided(0, survey.mate, 0, as_buffer(survey.received(at, span)), blocks);
    backend.send_strided(1, survey.mate, 0, as_buffer(survey.sent(at, span)), blocks);
    backend.wait_all({0, 2});
  };
  survey.time({span, operate, [&](std::size_t at) {
                 for (std::size_t start = at; start < at + span; start += 2 * block)
                   survey.expect(survey.received(start, block), survey.mate, start);
               }});
}

void survey_reads(Survey& survey, std::string_view name, std::size_t at_once,
                  std::optional<Duration> work) {
  survey.feature(name, short_lengths, [&](std::size_t count) {
    Posts posts(survey, at_once);
    survey.backend.expose(as_buffer(survey.sent(0, Survey::capacity / 8)));
    const auto operate = [&](std::size_t at) {
      for (std::size_t index = 0; index < at_once; ++index)
        posts.read(survey.mate, at + index * count, count);
      posts.finish(work);
    };
    survey.time({at_once * count, operate, expect_from(survey, survey.mate, at_once * count),
                 static_cast<double>(at_once), [&](std::size_t) { survey.backend.publish(); }});
    survey.backend.withdraw();
  });
}

/// Each thread exchanges a row of messages with its twin at the mate.
void exchange_in_threads(Survey& survey, std::size_t count, Matching matching,
                         std::optional<Duration> work) {
  const std::size_t row =
      std::clamp<std::size_t>(Survey::capacity / 64 / count, 1, survey.run.options.scaled(400));
  std::vector<std::unique_ptr<Backend>> backends(survey.run.options.variations.threads);
  for (auto& backend : backends) backend = survey.backend.duplicate(matching);
  const auto exchange_row = [&](int thread) {
    Posts posts(survey, *backends[thread], 2);
    for (std::size_t index = thread * row; index < (thread + 1) * row; ++index) {
      posts.receive(survey.mate, thread, index * count, count);
      posts.send(survey.mate, thread, index * count, count);
      posts.finish(work);
    }
  };
  const auto operate = [&](std::size_t) {
    std::vector<std::jthread> threads(backends.size());
    for (int thread = 0; auto& each : threads) each = std::jthread(exchange_row, thread++);
  };
  const std::size_t values = backends.size() * row * count;
  survey.time({.values = values,
               .operate = operate,
               .check = expect_from(survey, survey.mate, values),
               .operations = static_cast<double>(row),
               .most_repetitions = 1});
  for (const auto& backend : backends) survey.backend.adopt_errors(*backend);
}

}  // namespace

void survey_messages(Survey& survey) {
  const auto feature = [&](std::string_view name, const Lengths& lengths, auto body, auto... rest) {
    survey.feature(name, lengths, [&](std::size_t count) { body(survey, count, rest...); });
  };
  const int mate = survey.mate;
  feature("ping_pong", many_lengths, ping_pong, mate, std::nullopt);
  feature("ping_pong_from_any", short_lengths, ping_pong, anything, std::nullopt);
  feature("ping_pong_by_tests", some_lengths, ping_pong, mate, Duration{});
  feature("ping_pong_beside_work", some_lengths, ping_pong, mate, Duration(5us));
  feature("stream", many_lengths, stream);
  feature("server", many_lengths, serve);

  using Flows = std::vector<Flow>;
  const Flow around{survey.next, survey.previous};
  const Flows neighbours{around, {survey.previous, survey.next}, {mate, mate}};
  Flows all;
  for (int step = 1; step < survey.ranks; ++step)
    all.push_back(
        {(survey.rank + step) % survey.ranks, (survey.rank + survey.ranks - step) % survey.ranks});
  feature("to_oneself", some_lengths, exchange, Flows{{survey.rank, survey.rank}}, 1, false);
  feature("ring", many_lengths, exchange, Flows{around}, 1, false);
  feature("ring", {5'000'000, 32'000'000}, exchange, Flows{around}, 1, false);
  feature("burst_of_16", many_lengths, exchange, Flows{{mate, mate}}, 16, false);
  feature("burst_of_256", short_lengths, exchange, Flows{{mate, mate}}, 256, false);
  feature("halos_to_all", many_lengths, exchange, all, 1, false);
  for (const std::size_t each : {1, 3, 10, 30, 100})
    feature(fmt::format("step_of_{}", each), {8, 1000}, exchange, neighbours, each, true);

  feature("deep_receives", {8, 1000}, match_in_depth, mate, true);
  feature("deep_messages", {8, 1000}, match_in_depth, mate, false);
  feature("deep_wildcards", {8, 1000}, match_in_depth, anything, false);
  for (const std::size_t block : {1, 8, 128})
    feature(fmt::format("blocks_of_{}", block * sizeof(double)),
            {5'000, 100'000, 1'000'000, 10'000'000}, exchange_blocks, block);
  survey_reads(survey, "read", 1, std::nullopt);
  survey_reads(survey, "burst_of_reads", 64, std::nullopt);
  survey_reads(survey, "reads_beside_work", 8, 20us);
}

void survey_threads(Survey& survey) {
  for (const Matching matching : {Matching::separate, Matching::shared}) {
    for (const std::optional<Duration> work : {std::optional<Duration>{}, {Duration{}}}) {
      const std::string name =
          fmt::format("threads_{}_{}", matching == Matching::shared ? "together" : "apart",
                      work ? "test" : "wait");
      survey.feature(name, {8, 5'000, 40'000, 300'000}, [&](std::size_t count) {
        exchange_in_threads(survey, count, matching, work);
      });
    }
  }
}

}  // namespace orrery::bench
