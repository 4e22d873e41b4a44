# A good full chain was refused after a lone leaf

**Found by** an independent test of the fix of ops7/04.

**How it showed.** A relay served a lone leaf of a CA that its host did not know. It refused a full chain of that CA's next intermediate, which Chromium takes.

**Cause.** The lone leaf's issuer was taken for the root, though the old files do not say what the root is.

**Fix.** After a lone leaf, any chain that joins up is taken. A lone leaf of another issuer, a wrong intermediate and a self-signed leaf are still refused.

**Test.** `Renewal.ALoneLeafDoesNotSayWhatItsRootIs`.

**Cost.** After a lone leaf of an unknown CA, a full chain of another unknown CA is taken too. The files cannot tell the two apart.

**Still open** (`foreign-chain-after-a-lone-leaf`). A later independent test showed that cost in Chromium: a campus root had signed the leaf itself, and a staging CA's chain replaced it.
A leaf does not say whether its issuer is a root, so the relay sees the same in both cases, and any rule gets one of them wrong. A host that trusts the campus root refuses the chain.
`Renewal.ALoneLeafOfAnUnknownRootIsKeptAgainstAnotherCasChain` shows it.

**Since then.** The choice was [reversed](../admin-tls.md): another issuer needs a restart.
