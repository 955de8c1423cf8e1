// The collectives that every library has.
#include "bench/features/collectives.hpp"

namespace orrery::bench {

void survey_collective(Survey& survey, std::string_view name, Collective kind,
                       const CollectiveCall& call) {
  const Lengths& lengths = kind == Collective::barrier ? one_value
                           : call                      ? some_lengths
                                                       : many_lengths;
  survey.feature(name, lengths, [&](std::size_t count) {
    const double length = static_cast<double>(count * sizeof(double)) / survey.run.options.scale;
    survey.report(time_collective(survey.run, kind, std::lround(length), call));
  });
}

void survey_collectives(Survey& survey) {
  for (std::uint8_t kind = 0; const char* name : collective_names)
    survey_collective(survey, name, Collective{kind++});

  Backend& backend = survey.backend;
  survey.feature("allreduces_at_once", short_lengths, [&](std::size_t count) {
    constexpr std::size_t at_once = 16;
    backend.reserve(at_once);
    const auto operate = [&](std::size_t at) {
      for (Slot slot = 0; slot < at_once; ++slot)
        backend.start_sum(slot, survey.sent(at + slot * count, count));
      backend.wait_all({0, at_once});
    };
    const auto check = [&](std::size_t at) {
      survey.expect(survey.sent(at, at_once * count), 0, at, survey.ranks);
    };
    survey.time({at_once * count, operate, check, at_once});
  });

  const auto count_ranks = [&](Backend& group) {
    survey.expect(group.combined(1, Combine::sum) == survey.ranks);
  };
  survey.feature("allreduce_in_64_groups", one_value, [&](std::size_t) {
    std::vector<std::unique_ptr<Backend>> groups(64);
    for (auto& group : groups) group = backend.duplicate(Matching::separate);
    std::size_t turn = 0;
    survey.time({1, [&](std::size_t) { count_ranks(*groups[turn++ % groups.size()]); }});
  });
  survey.feature("duplicate", one_value, [&](std::size_t) {
    survey.time({1, [&](std::size_t) { count_ranks(*backend.duplicate(Matching::separate)); }});
  });
}

}  // namespace orrery::bench
