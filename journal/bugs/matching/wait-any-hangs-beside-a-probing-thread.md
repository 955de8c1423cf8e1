# Wait any hangs beside a probing thread

**How it showed.** One thread waits for a receive with wait_any, while another thread of the endpoint probes (or claims) without a timeout, for any tag at all. The receive finishes, and wait_any never notices: it hangs until something else is reported to the endpoint, or says timed_out for a request that finished seconds ago. It needs a sender on the same machine, with a pair ring, and shows within some hundred messages.

**Found by.** The independent test of matching and local paths, by a model.

**Likely cause.** wait_for_any (src/rank/api/waiting.hpp) looks at its requests again only when Session::news has changed. A probe that doesn't wait reads all pair rings (PairRings::execute calls poll_all), and so finishes other threads' receives. But Session::submit (session_posts.hpp) gives a ReceiveCommand straight to ReportReader::execute, without the publish_news, wake_sleepers and delegate_due_tasks that Session::write has. The waiter was spinning, so the ring was not armed, and no wake-up comes through the agent either.

**Fix.** None has been tried. The finder's idea: Publish the news after a probe that doesn't wait, or better in Session::finish, so that no path can forget it. orrery_wait_any shares the code. The same path can finish a step of a collective without delegate_due_tasks.

**Test.** The case of this name, which is marked as open.
