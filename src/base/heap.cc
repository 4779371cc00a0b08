// The budget counts what the kernel reports, so the heap must give back what it is not using. With
// many threads the C library's does not: after a big tree was pruned it kept over 200 MiB.

// jemalloc reads this at start-up.
extern "C" const char* malloc_conf;
const char* malloc_conf =
    "background_thread:true,max_background_threads:1,dirty_decay_ms:1000,muzzy_decay_ms:0,"
    "narenas:4,tcache_max:8192";
