#pragma once

#include "rank/session/request_table.hpp"

namespace orrery::rank {

/// The library's way into the public handles.
struct Handles {
  static Request request(RequestState& state) {
    Request request;
    request.state_ = &state;
    return request;
  }
  static RequestState* state(const Request& request) { return request.state_; }
  static RequestState* probe_of(const Claim& claim) { return claim.probe_.state_; }
  /// Leaves the handle invalid, without dropping what it held.
  static RequestState* release(Request&& request) { return std::exchange(request.state_, nullptr); }

  static Claim claim(const Completion& message, Request probe) {
    Claim claim;
    claim.message_ = message;
    claim.probe_ = std::move(probe);
    return claim;
  }
  static Region region(std::shared_ptr<Session> session, Key key) {
    Region region;
    region.session_ = std::move(session);
    region.key_ = key;
    return region;
  }
  static Group group(std::shared_ptr<GroupState> state) {
    Group group;
    group.state_ = std::move(state);
    return group;
  }
  static GroupState& group_state(const Group& group) { return *group.state_; }
  static const std::shared_ptr<GroupState>& shared_state(const Group& group) {
    return group.state_;
  }
};

}  // namespace orrery::rank
