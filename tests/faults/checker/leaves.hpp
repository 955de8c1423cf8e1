// Which ranks have heard of a leave. A leave is clean only for those that have: to the others the
// leaver has died.
#pragma once

#include "faults/checker/history.hpp"

namespace orrery::faults {

/// The event that told `witness` of the next incarnation after `leaver`, which must have called
/// `leave`. Null if there was none.
const Entry* first_restart_after(const History& history, const Life& witness, const Life& leaver);

/// Whether the leave of `leaver` returned in a way that obliges `witness` to know of it. A success
/// obliges every rank. `peer_unreachable` obliges those that no fault kept from the leaver.
bool must_know_of_leave(const History& history, const Life& witness, const Life& leaver);

/// The event that told `receiver` that the incarnation which made `send` had left and been
/// replaced. The message then stays receivable, whatever becomes of the successor. Null if that
/// incarnation never left, was reported dead, or had no way to make its leave heard.
const Entry* news_of_clean_succession(const History& history, const Life& receiver, Located send);

}  // namespace orrery::faults
