#pragma once

#include "bench/harness/histogram.hpp"
#include "bench/harness/report.hpp"
#include "bench/phases/step_table.hpp"

namespace orrery::bench {

/// What the limit of a step depends on, beside what was measured in it.
struct LimitTerms {
  Layout layout;
  double link_gbit = 0;  ///< Zero if it is not known.
  double remote_reads_in_a_chain = 0;
};

/// Adds the table of a run, under `phases`. There is at least one step.
void report_phases(Report& report, std::span<const StepTable> steps, const LimitTerms& terms);
/// `kind` is "reads" or "halos".
void report_requests(Report& report, std::string_view kind, const Histogram& times);

}  // namespace orrery::bench
