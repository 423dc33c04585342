# What is left of B42 is a limit

## Problem

After clocks that were ahead had been set, a tablet's timestamps stayed ahead. One write under clocks 100 days fast was enough: ten minutes after they were set, a new row was stamped 100 days ahead,
and a later write to it with a client's timestamp vanished under a version limit.

## Options

- Let the tablet's sequence go back. A column's next version would then be older than its last.
- Read the whole row, so that a row's timestamps keep rising. A wide row would be read for every put, and its new columns would be stamped ahead.
- Read the column, while the tablet is ahead.

## Choice

The last: `sim.TestNewRowsGetRightTimestampsOnceTheClocksAreRight`. Only the cells that were stamped during the error stay ahead, with the server's later versions of them.

No system can do better for those. In one execution a machine boots a day ahead and stamps a cell, and a client then writes with the true time. In the other it was off for a day, and the client fills in yesterday.
Everything that it sees is the same, and the order should differ. If the clock is set back afterwards, that may be the error just as well.
`sim.TestACellThatWasStampedUnderFastClocksOutranksAClientsLaterOne` asserts the outcome. The wait for NTP and the cap of 180 days stay.

## Wrong guess

That this argument covered all of B42. It covers only cells that were stamped during the error.
