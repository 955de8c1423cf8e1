# A machine without IPv6 loses a peer that has both families

**How it showed.** Three hosts know machine 0's name by an IPv4 and an IPv6 address, as from DNS, and all reach each other over IPv4. Machine 2 has no IPv6. The meeting fills and the job starts, and after about 3 s the sound machines 1 and 2 lose each other. An agent blames a firewall, of which there is none.

**Found by.** The independent test of the operator's side, by a model.

**Cause.** 79451d34 lets the meeting take both families, and Hub::own_address in src/launch/hub.cpp moves machine 0 to IPv4 if one machine has come that way. The other machines that have both keep the IPv6 address by which they came, to which machine 2 can send nothing. The case meeting-listens-at-only-one-address-of-its-name has only two machines, and runs for 1 s.

**Fix.** A machine that has a route to the meeting's name in the other family too opens sockets there as well, and offers that address. The hub takes one family for the job: IPv4 if a machine has come that way and all have it. Listening at all addresses would have needed no choice of sockets, but opens the agent to more networks.

**Cost.** Two more sockets until the meeting ends, and 16 more bytes in a join.

**Test.** The case of this name.
