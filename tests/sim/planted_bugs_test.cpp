// The checks must catch a matcher that is wrong. Each bug here changes or loses one kind of record
// between the matchers and their agents, and some early seed has to fail for it.
#include <gmock/gmock.h>

#include "sim/trial/trial.hpp"
#include "wire/rank_protocol.hpp"

namespace orrery::sim {
namespace {

using namespace wire;
using Tamper = std::function<void(std::vector<std::byte>&)>;

template <typename Kind, typename Change>
Tamper change(Change how) {
  return [how](std::vector<std::byte>& record) {
    ByteView bytes = record;
    auto head = take<Kind>(bytes);
    if (!head || head->kind != Kind{}.kind) return;
    const bool is_kept = how(*head);
    copy_bytes(record.data(), bytes_of(*head));
    if (!is_kept) record.clear();
  };
}

template <typename Kind>
Tamper lose() {
  return change<Kind>([](const Kind&) { return false; });
}

template <typename Kind, typename Field>
Tamper set(Field Kind::*field, std::type_identity_t<Field> value) {
  return change<Kind>([=](Kind& record) { return record.*field = value, true; });
}

struct Bug {
  const char* name;
  const char* violation;
  TrialPlan plan;
};

void PrintTo(const Bug& bug, std::ostream* out) {
  *out << bug.name;
}

const std::vector<Bug> bugs{
    {"SetsNothingAside",
     "promise 1",
     {.tamper_with_report = set(&StandingNotice::quarantine, Cause::none)}},
    {"FailsNoWildcard",
     "promise 4",
     {.tamper_with_report = set(&StandingNotice::loss, Cause::none)}},
    {"FailsNoNamedReceive",
     "promise 4",
     {.tamper_with_report = set(&StandingNotice::obstacle, Cause::none)}},
    {"DiscardsNothing", "promise 1", {.tamper_with_report = lose<DiscardNotice>()}},
    {"MakesNoOrphans", "promise", {.leavers = true, .tamper_with_report = lose<OrphanNotice>()}},
    {"WithholdsNoNews",
     "promise",
     {.leavers = true,
      .holdups = true,
      .tamper_with_report = set(&StandingNotice::is_withheld, 0)}},
    {"KeepsPicks", "limits", {.piles = true, .tamper_with_report = set(&Arrival::is_pick, 0)}},
    {"TrustsEveryPass",
     "promise 2",
     {.piles = true, .tamper_with_report = set(&SearchNotice::covers, UINT64_MAX)}},
    {"ReturnsNoPick",
     "promise",
     {.piles = true, .tamper_with_command = set(&VerdictCommand::is_taken, 1)}},
    {"ReleasesNoSend", "promise", {.tamper_with_command = lose<ReleaseCommand>()}},
    {"WatchesNobody", "promise 4", {.tamper_with_command = lose<WatchCommand>()}},
    {"ReturnsNoCredit", "limits", {.tamper_with_report = set(&Arrival::is_charged, 0)}},
};

class MatcherThat : public testing::TestWithParam<Bug> {};
INSTANTIATE_TEST_SUITE_P(Planted, MatcherThat, testing::ValuesIn(bugs));

TEST_P(MatcherThat, IsCaught) {
  for (TrialPlan plan = GetParam().plan; plan.seed < 300; ++plan.seed) {
    const TrialResult result = run_trial(plan);
    if (!result.only_open_bugs && result.violation.starts_with(GetParam().violation)) return;
  }
  ADD_FAILURE() << "no seed has shown it";
}

}  // namespace
}  // namespace orrery::sim
