# Timing the phases of a step

[The first table](where-the-time-goes.md) of a step on 500 machines took a patch, a log from every rank and a script. Its clocks were matched once and then drifted by 30 ms, and it timed no single read or halo.
`orrery bench larkspur --phases` now makes that table in the run itself. These choices were argued, and only the last section was measured.

| Question | Chosen | Passed over, and why |
|---|---|---|
| How are clocks matched? | After every step, down a tree with eight children to a machine. Each asks eight times and believes the quickest answer, and an instant is converted between the matches on either side. | Every machine asking the first would take 6 s for 500 at 1.5 ms a round trip. Taking the end of a barrier as a common instant hides the 139 ms over which ranks left it. |
| Over what? | The library under test, in a context of its own. | Plain datagrams need addresses and open ports, which the peers' launchers don't give. So the round trip in the limit is the library's, when it is otherwise idle. |
| Who adds up? | Rank 0 gathers 250 bytes from each rank after a step, and keeps one table. Single requests go into histograms, which are summed once. | Logs on each machine have to be fetched. |
| When has a halo come? | When its last eight bytes are in the receiver's buffer. The rank looks at 32 of them between pieces of compute, and the senders tell their times after the step. | Testing the requests would drive a library that otherwise rests, and so time another program. A time stamp in the payload would leave bytes unchecked. |
| When has a read ended? | When the rank sees it, since the chain goes on only then. One that the first look after the silence finds is left out. | Counting those makes the slowest 1% the silence itself at `--scale 0.05`, where they are 8% of all. |
| What is the link's rate? | What `--link-gbit` says. Without it the table gives the bytes, and says that their time is not counted. | A rate measured through the library is no limit of the hardware. |

With the flag, a rank waits for its messages one at a time, which shows the slowest. Without it, the step has a few more tests of a null pointer.
