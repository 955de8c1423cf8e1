# Through the provider, `FI_DELIVERY_COMPLETE` waited for the match

**How it showed.** Two processes each sent 8 bytes with `FI_DELIVERY_COMPLETE`, and waited for the completion before they received. Both waited for ever.

**Found by.** A tester of the provider.

**Cause.** The flag was taken for a synchronous send. By fi_cq(3), a message that the target has buffered meets it.

**Fix.** Only `FI_MATCH_COMPLETE` makes a send synchronous. Any other succeeds once the target's agent holds its bytes, which is delivery. So `fi_close` now delivers injections with that flag too.

**Cost.** None.

**Test.** The case of the same name.
