#include "provider/notice_reader.hpp"

#include <unistd.h>

#include <thread>

#include "provider/offer.hpp"

namespace orrery::provider {
namespace {

constexpr Duration pause_after_failure = 20ms;
/// An endpoint that has lost its agent may fail to stop receiving, and so to end the wait.
constexpr Duration longest_wait = 1s;

}  // namespace

NoticeReader::~NoticeReader() {
  stopping_ = true;
  if (process_ == ::getpid()) thread_.join();
}

int NoticeReader::start() {
  process_ = ::getpid();
  return thread_.try_start("orrery-notices", [this] { run(); });
}

void NoticeReader::run() {
  sleep_in_waits();
  Request request;
  while (!stopping_) {
    try {
      if (!request.valid()) request = notices_.receive(any_source, any_tag, {});
      const Result<Completion> notice = request.wait(longest_wait);
      if (!notice && notice.error().cause == Cause::timed_out) continue;
      take(notice);
      request = {};
      if (!notice) std::this_thread::sleep_for(pause_after_failure);
    } catch (const std::bad_alloc&) {
      std::this_thread::sleep_for(pause_after_failure);
    }
  }
}

void NoticeReader::take(const Result<Completion>& notice) {
  const Domain::Lock held = domain_.lock_urgently();
  if (!notice) return peers_.acknowledge_silently(notice.error());
  if (queue_ == nullptr) return;
  queue_->push({.entry = {.flags = FI_RMA | FI_REMOTE_WRITE | FI_REMOTE_CQ_DATA,
                          .len = notice->tag.value,
                          .data = static_cast<RemoteData>(notice->immediate)},
                .source = peers_.position_of(notice->peer)});
}

}  // namespace orrery::provider
