#include "rank/awaited_thread.hpp"

#include <cstdlib>
#include <mutex>

#include "rank/errors.hpp"
#include "rank/lineage.hpp"
#include "rank/quiet_thread.hpp"

namespace orrery::rank {

struct AwaitedThread::Shared {
  void join() {
    if (lineage.inherited()) return;
    const std::lock_guard only_one(mutex);
    thread.join();
  }

  Lineage lineage;
  std::mutex mutex;
  QuietThread thread;
};

bool AwaitedThread::start(const char* name, std::function<void()> body) {
  const auto join_at_exit = [](int, void* argument) {
    std::unique_ptr<AwaitedThread>(static_cast<AwaitedThread*>(argument))->join();
  };
  bool started = false;
  found_memory_for([&] {
    shared_ = std::make_shared<Shared>();
    const std::lock_guard only_one(shared_->mutex);
    auto* copy = new AwaitedThread(*this);
    if (::on_exit(join_at_exit, copy) != 0) return delete copy;
    started = shared_->thread.start(name, std::move(body)).has_value();
  });
  return started;
}

void AwaitedThread::join() {
  if (shared_) shared_->join();
}

}  // namespace orrery::rank
