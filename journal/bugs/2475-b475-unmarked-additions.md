# B475: an addition that an older Go client retries counts twice

## How it showed

An independent test of the gateways cut the connections of Google's Go client v1.58.2 while it added 1 to many rows. Some sums were over 1.

## Cause

B375 took it that this client does not retry additions. That holds only from v1.59.0. Earlier ones retry them with no attempt number and no token.

## Fix

None. The retry has the same bytes as a second addition, and may reach another gateway, so two histories with different right sums look the same.

Refusing those versions would break their programs, and cannot be done behind `BIGTABLE_EMULATOR_HOST`, where the client leaves its version out of its user agent. The manual now names the least version.

## Test

`bigtable.TestBugAnAdditionThatIsRetriedWithNoMarkCountsTwice` is an expected failure.

## Cost

None.
