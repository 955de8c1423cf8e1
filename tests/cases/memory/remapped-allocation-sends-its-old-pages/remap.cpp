// Rank 0 maps a file of twos over its buffer of ones, as a program does to load a checkpoint, and
// sends the buffer. That is an Allocation, or with an argument ordinary memory.
#include <sys/mman.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <orrery/orrery.hpp>
#include <vector>
using namespace orrery;

int main(int argc, char**) {
  constexpr std::size_t length = 1 << 20;
  Job job = Job::join().value();
  std::vector<char> twos(length, 2), got(length);
  if (job.world().rank() == Rank{1}) {
    if (!job.world().receive(Rank{0}, Tag{0}, std::span(got)).wait()) return 2;
    return std::puts(got == twos ? "got the new pages" : "got the old pages"), 0;
  }
  const Allocation allocation = Allocation::create(length).value();
  void* buffer = allocation.bytes().data();
  if (argc > 1)
    buffer = mmap(nullptr, length, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  std::memset(buffer, 1, length);
  const int file = memfd_create("checkpoint", 0);
  if (write(file, twos.data(), length) != length) return 2;
  if (mmap(buffer, length, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_FIXED, file, 0) != buffer)
    return 2;
  const auto sent = job.world().send(Rank{1}, Tag{0}, {buffer, length}).wait();
  if (!sent && sent.error().cause == Cause::bad_buffer) std::puts("the buffer was refused");
  return sent ? 0 : 2;
}
