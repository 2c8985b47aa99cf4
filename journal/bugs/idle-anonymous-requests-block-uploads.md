# Idle anonymous requests blocked uploads

- **Found by:** an independent tester (a model).
- **Symptom:** Sixteen chunked Enroll requests without a body, at each manager, made a member's `put` exit 7.
- **Cause:** A request without a length reserved 16 MiB before authentication, and each address counted as a caller. Two addresses could likewise take every request slot.
- **Fix:** An anonymous RPC reserves at most its limit of 64 KiB, and all anonymous callers together count as one caller. A timeout for bodies was left out, since a caller can reconnect.
- **Test:** `TestIdleAnonymousRequestsLeaveRoomForMembers`.
- **Cost:** Readers of portable exNodes at one address get a quarter of a depot's request slots instead of half.
