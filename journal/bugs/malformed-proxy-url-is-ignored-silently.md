# A malformed `HTTPS_PROXY` was ignored without a message

- **Found by:** an independent tester (a model).
- **Symptom:** With a URL that does not parse, such as one with a bare `%` in its password, the client connected directly and did not say so.
- **Cause:** Package `httpproxy` discards its parse error.
- **Fix:** The client logs one warning, without the URL, and connects directly, as it does after any other failure of the proxy.
- **Test:** `TestMalformedProxyURLIsReportedWithoutItsPassword`.
- **Cost:** The warning also appears if `NO_PROXY` covers every node.
