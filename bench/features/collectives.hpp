#pragma once

#include "bench/features/survey.hpp"
#include "bench/micro/collectives.hpp"

namespace orrery::bench {

/// A collective at each length that suits it, made by `call` or else by the backend.
void survey_collective(Survey& survey, std::string_view name, Collective kind,
                       const CollectiveCall& call = {});

}  // namespace orrery::bench
