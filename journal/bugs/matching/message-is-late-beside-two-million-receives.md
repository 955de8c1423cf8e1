# A message was late beside two million receives

**How it showed.** A rank had two million receives posted. The first message for the newest took 485 ms. With a million, the first news of a loss held up a send for 60 ms, and `agent-frozen-by-a-burst-of-peer-news` had once failed on overloaded cores.

**Found by.** A reading of the code after that failure, by a model.

**Cause.** A receive was indexed only once a message had passed it by, and listed by its source only once news came. Either then did so for all of them, under the endpoint's lock.

**Fix.** No more than 131,072 receives of a context are left without an index. Past that, each post indexes the oldest. The message then takes 35 ms, and the send 20 ms, on a busy host.

**Cost.** Past that depth, messages that come in the order of their receives pay for the index too.

**Test.** The case of this name.
