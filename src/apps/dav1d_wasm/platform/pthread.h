// Threads need cross-origin isolation, which a course page seldom has. With one thread, dav1d needs no lock.
#pragma once

#define pthread_t int
#define pthread_attr_t int
#define pthread_cond_t int
#define pthread_mutex_t int
#define pthread_once_t int

#define PTHREAD_ONCE_INIT 0
#define pthread_once(done, call) ((*(done))++ == 0 ? (call)() : (void)0)
#define pthread_create(...) 1

#define pthread_attr_destroy(...) 0
#define pthread_attr_init(...) 0
#define pthread_attr_setstacksize(...) 0
#define pthread_cond_broadcast(...) 0
#define pthread_cond_destroy(...) 0
#define pthread_cond_init(...) 0
#define pthread_cond_signal(...) 0
#define pthread_cond_wait(...) 0
#define pthread_join(...) 0
#define pthread_mutex_destroy(...) 0
#define pthread_mutex_init(...) 0
#define pthread_mutex_lock(...) 0
#define pthread_mutex_unlock(...) 0
