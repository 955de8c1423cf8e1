# Operator overflows the stack of the teams thread

**How it showed.** A reduction's own operator has 320 KB of locals, and works in a Job. In a Team the rank dies of SIGSEGV within a few steps, because the operator also runs on the thread "orrery-team", whose stack has 256 KB. The frame is longer than the guard page, so it could overwrite other memory instead.

**Found by.** The independent test of a user's particle code, by a model.

**Likely cause.** Driver::start (src/team/driver.cpp) takes QuietThread's default stack. ViewEndpoint::poll tests and posts the shards' transfers on the application's endpoint, and those calls run ProgressEngine::advance_due_tasks. A debugger shows the operator on that thread, under Executor::take.

**Fix.** None has been tried. The finder's idea: Keep the library's small threads from advancing tasks, and have them call the progress thread. That also keeps a long step of a collective from running under the Driver's mutex. Or give them 1 MB. "orrery-leaver" (JobHost::retire) has the same stack, and waits on that endpoint too.

**Test.** The case of this name, which is marked as open.
