# R20: A user who comes under a public name gets only one gateway

Status: fixed. Found by a testing model.

**How it showed.** Not shown; read from the code after N905.

**Cause.** If the operator's certificate has none of the listed names, a coordinator does not know the other gateways' public names. Setting `external.gateway_urls` tells it.

**What was weighed.** Coordinators could tell each other the names under which they are called. But with a wildcard certificate, one user could then send
everybody's uploads to another host of the institute. The certificate's other names would not say which is whose, and a signature holds for one gateway.

**Fix.** A coordinator refuses to start if there are several gateways, the certificate names none of them, and that setting is absent.

**Test.** `tests/net/test_own_certificate.py`.
