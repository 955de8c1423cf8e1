# Wildcards at the cap starved a remote sender

**How it showed.** A rank's cap on envelopes was full of messages that it left alone, and it took those of another tag from any source. Beside a neighbour that kept sending, it got 180,000 of that one's in 20 s, and none from the other machine, even on loopback.
If the wildcards took the messages that filled the cap, nobody starved, with caps of 64 to 4,096 and round trips of up to 10 ms.

**Found by.** A reading of the limits against the contract, by a model.

**Cause.** Every held machine is told of each wildcard, and picks a message for it. The nearest one's always came first, and the others went back.

**Fix.** A machine that has lost three picks in a row gets a turn. The next wildcard that accepts its message is told to it alone, and to the others once it has answered. A receive that names a source, a cancel or the agent's next tick ends the turn.
For a link that is longer than a tick, the ticks double until a turn succeeds. Keeping the late pick for the next receive would need no wait, but it has passed older messages, which that receive may accept.

**Cost.** During a turn, the other machines' messages for wildcards wait for one round trip of the far machine. If that has just fallen silent, they wait once until the turn's last tick.

**Test.** The case of this name, and `Rivals.EachFarMachineGetsItsTurn`.
