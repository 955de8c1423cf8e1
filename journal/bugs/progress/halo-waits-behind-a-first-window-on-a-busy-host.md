# A halo waits behind a first window on a busy host

**Open.** [The case of an older bug](halo-waits-behind-a-window-that-a-slow-link-has-opened.md) met this under load, and its page has the runs. The likely cause is a ping that waited for a core, so that an idle link gets the first window of a long one. No fix has been tried.

**Test.** `tests/cases/progress/halo-waits-behind-a-first-window-on-a-busy-host` runs that case without its first round trips, beside spinning processes. It is a race that seldom shows so: of four runs none passed the limit, and one took 2.1 s in place of 1.0.
