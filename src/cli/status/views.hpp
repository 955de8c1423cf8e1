// A job's picture, for a person and for a program.
#pragma once

#include "cli/status/diagnosis.hpp"

namespace orrery::cli {

enum class Detail : std::uint8_t {
  fitting,  ///< A list that would fill the screen is summarised.
  full,
};

std::string as_text(const JobSnapshot& job_snapshot, const std::vector<Finding>& findings,
                    Detail detail);
/// One line, never summarised. docs/inspecting.md describes the fields.
std::string as_json(const JobSnapshot& job_snapshot, const std::vector<Finding>& findings);

}  // namespace orrery::cli
