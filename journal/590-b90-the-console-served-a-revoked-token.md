# B90: A master that had lost etcd showed rows to a revoked token

## How it showed
A standby master's link to etcd was cut, and a token was revoked. 20 s later its console showed that token a row written since.

## Cause
The console judged the token by the master's own copy, and then read with the master's certificate. Nobody fences a master, so that copy can be of any age.

## Fix
The row browser reads with its visitor's token, as a gateway does, so the server that has the rows judges it. The other pages ask the leader with calls that only nodes may make. Each first
makes a small call to the leader with the visitor's token.

## Test
`TestBugConsoleServesRevokedToken`.

## Cost
One more call to the leader for each of the console's questions, with TLS, and connections for each token in use: not measured. Such a master still shows its own `/metrics` and profiles to a token whose revocation it has missed.

## Second review
By reading, every page with rows, keys or names of tables is judged by a server or the leader. **Still open:** 10 s after its revocation, a token was shown the `/metrics` and the profiles of a master
that had lost etcd. `TestBugCutOffMasterShowsMetricsToRevokedToken` is an expected failure. No fix was tried: such a master cannot tell that from a loss of etcd's quorum, when its metrics are needed most.
