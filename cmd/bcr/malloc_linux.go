package main

// Pebble's block cache uses malloc. glibc gives each thread an arena that keeps its freed memory, and goroutines move
// between threads, so a cache of 384 MiB would occupy 2 GiB. The limit must be set before the Go runtime starts its threads.

/*
#include <malloc.h>

#ifdef M_ARENA_MAX
__attribute__((constructor)) static void limit_malloc_arenas(void) { mallopt(M_ARENA_MAX, 2); }
#endif
*/
import "C"
