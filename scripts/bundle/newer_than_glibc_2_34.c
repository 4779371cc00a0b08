// The functions that Debian 12's libraries call, and that glibc 2.34 lacks. A later glibc comes
// before this library in the loader's search, so its own functions are used there.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <link.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/random.h>

void arc4random_buf(void* buffer, size_t size) {
  for (size_t filled = 0; filled < size;) {
    const ssize_t got = getrandom((char*)buffer + filled, size - filled, 0);
    if (got < 0 && errno != EINTR) abort();
    if (got > 0) filled += got;
  }
}

uint32_t arc4random(void) {
  uint32_t number;
  arc4random_buf(&number, sizeof number);
  return number;
}

struct Search {
  uintptr_t address;
  void* eh_frame;
};

static int NoteIfItHoldsAddress(struct dl_phdr_info* object, size_t size, void* data) {
  (void)size;
  struct Search* search = data;
  int holds = 0;
  search->eh_frame = NULL;
  for (int i = 0; i < object->dlpi_phnum; ++i) {
    const ElfW(Phdr)* segment = &object->dlpi_phdr[i];
    const uintptr_t start = object->dlpi_addr + segment->p_vaddr;
    if (segment->p_type == PT_LOAD && search->address - start < segment->p_memsz) holds = 1;
    if (segment->p_type == PT_GNU_EH_FRAME) search->eh_frame = (void*)start;
  }
  return holds;
}

// Only libgcc calls this, to unwind for an exception, and it reads only `dlfo_eh_frame`.
int _dl_find_object(void* address, struct dl_find_object* result) {
  struct Search search = {.address = (uintptr_t)address};
  if (dl_iterate_phdr(NoteIfItHoldsAddress, &search) == 0) return -1;
  *result = (struct dl_find_object){.dlfo_eh_frame = search.eh_frame};
  return 0;
}
