# B731: a master took a stale server's word for a revoked token

## How it showed

The fix of B453 left it, and the manual said so. A master and a server missed a revocation, and then reached only each other. The master showed the token its profiles.

## Cause

With no leader in reach, a master asked table servers, for the sake of the old P70: "tokens work while the masters are down".

## Fix

It no longer asks them. P70 is now about rows, and servers and storage nodes already kept their profiles from a token that they could not check. The console's other pages for admins need a leader in any case, and its row browser never used this. A master's second watch on the servers goes too.

## Test

`e2e.TestBugAMasterThatIsCutOffWithAServerShowsItsProfilesToARevokedToken`, which failed.

`TestBugMasterWithNoLeaderRefusesASoundAdminToken` required the profiles in just this state, which the master cannot tell from the leak. It is now `TestAMasterWithNoLeaderGivesASoundAdminTokenOnlyItsHealth`, with the same faults and waits.

## Cost

While the masters have no quorum, a master's profiles need a machine's certificate.
