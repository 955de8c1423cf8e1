// The features that only MPI has, or for which it has calls that the backend doesn't use.
#pragma once

#include <mpi.h>

#include "bench/features/survey.hpp"

namespace orrery::bench {

inline int count_of(Values values) {
  return static_cast<int>(values.size());
}

void survey_mpi_messages(Survey& survey);
void survey_mpi_collectives(Survey& survey);
void survey_mpi_windows(Survey& survey);

inline void survey_mpi(Survey& survey) {
  survey_mpi_messages(survey);
  survey_mpi_collectives(survey);
  survey_mpi_windows(survey);
}

}  // namespace orrery::bench
