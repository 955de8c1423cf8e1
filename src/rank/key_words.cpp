#include "rank/key_words.hpp"

#include <sys/mman.h>

#include <bit>

namespace orrery::rank {

/// The pages read as zeroes from here on, and take no memory.
KeyWords::~KeyWords() {
  revoke_all();
  for (void* page : pages_) ::madvise(page, page_bytes, MADV_DONTNEED);
}

KeyWords::Word& KeyWords::take() {
  if (free_.empty()) add_page();
  if (free_.empty()) return unpublished_;
  Word& word = *free_.back();
  free_.pop_back();
  return word;
}

/// A forked child gets no keys, as it may come to have this process's id.
void KeyWords::add_page() {
  // Giving a word back must need no memory.
  pages_.reserve(std::bit_ceil(pages_.size() + 1));
  free_.reserve(pages_.capacity() * page_bytes / sizeof(Word));
  void* page =
      ::mmap(nullptr, page_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (page == MAP_FAILED) return;
  ::madvise(page, page_bytes, MADV_WIPEONFORK);
  pages_.push_back(page);
  for (Word& word : std::span{static_cast<Word*>(page), page_bytes / sizeof(Word)})
    free_.push_back(&word);
}

}  // namespace orrery::rank
