// Rank 1 takes one message in context 5, and then waits for another that never comes.
#include <unistd.h>

#include <cstdio>
#include <orrery/orrery.hpp>

using namespace orrery;

int main(int count, char**) {
  const bool plain = count > 1;
  setvbuf(stdout, nullptr, _IOLBF, 0);
  const Job job = Job::join().value();
  const Group group = job.world().with_context({5}).value();
  int word = 0;
  const std::span bytes{&word, 1};
  if (group.rank().value == 0) return group.send({1}, {42}, bytes).wait() ? pause() : 1;
  const auto got = plain ? group.receive({0}, Tag{42}, bytes).wait()
                         : group.claim({0}, Tag{42}, forever).value().receive(bytes).wait();
  if (!got) return 1;
  Request never = group.receive({0}, plain ? TagFilter{Tag{9}} : any_tag, bytes);
  std::puts("waiting");
  return !never.wait();
}
