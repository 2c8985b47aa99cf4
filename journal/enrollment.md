# Enrollment and revocation

## Problem

Forty sites join nodes with one command each, over an untrusted network, and a depot's site must not be its own claim. Nothing
here is on the critical path, so the options were compared by reasoning, not by measurement.

| Question | Choice | Rejected |
|---|---|---|
| Where tokens live | Their hashes are in the catalog, so use counts and unique names are linearizable | Signed stateless tokens cannot be single-use |
| How a new node trusts a manager | The token carries the authority's certificate. It was 687 characters with four managers | A fingerprint is shorter, but needs a second TLS path with verification turned off |
| Who holds the authority's key | Every manager, so enrollment and renewal survive any site loss. Managers already hold every manage key | An offline authority makes certificate renewal manual |
| What is revoked | The name, forever. The set only grows, so a stale update is harmless | Serial numbers miss a certificate renewed just before the revocation |
| Token expiry | Catalog time, which no clock step affects. It stops while there is no leader | The wall clock of the proposing manager |

A retried enrollment must return the same result without using the token twice. Anonymous callers share one space of request IDs,
so the ID is a hash of the secret, the public key and a random value. With the public key alone, anyone who had seen a manager's
certificate could have replayed its enrollment.

## A wrong guess

The first version updated a client's manager list only on `depotfs login`. Following the deployment guide showed the fault: the
configuration that `init` writes lists one manager, so stopping that manager disconnected the admin from a cluster with three
healthy ones. Commands now renew the configuration once a day, and on every use while it lists fewer than three managers.
