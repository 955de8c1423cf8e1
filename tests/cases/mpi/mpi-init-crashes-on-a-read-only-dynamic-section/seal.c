// usage: seal PROGRAM
// Marks the program's dynamic section as read-only, as lld does with -z rodynamic.
#include <fcntl.h>
#include <link.h>
#include <stddef.h>
#include <sys/mman.h>

int main(int argc, char** argv) {
  char* file = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, open(argv[1], O_RDWR), 0);
  if (file == MAP_FAILED) return 1;
  const ElfW(Ehdr)* header = (void*)file;
  ElfW(Phdr)* segments = (void*)(file + header->e_phoff);
  for (int index = 0; index < header->e_phnum; ++index) {
    if (segments[index].p_type == PT_DYNAMIC) segments[index].p_flags &= ~PF_W;
  }
}
