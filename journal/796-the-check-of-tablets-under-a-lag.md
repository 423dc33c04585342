# The check of tablets under a lag

A second reader tried to break the tablets' side of [700](700-age-counts-while-the-cluster-runs.md): horizons, eras, timestamps and backups.

## What broke

All six came with that design, were found by reading, and failed their tests before the fix.

| fault | fix | test |
| --- | --- | --- |
| The time went back while a table's first age limit was being committed. A write cached the floor of the old rules, and later writes were acknowledged and hidden. | The floor belongs to the gate, which every change of rules replaces. | `sim.TestAFirstAgeLimitThatMeetsAMoveBackHidesNoLaterWrite` |
| A backup met a change of rules. It judged its rows' old limit by the new rules' horizon, which had no lag, and so lacked live cells. | The backup's horizon is the earliest for its rows' limits too. | `sim.TestABackupDuringAChangeOfRulesKeepsWhatTheLagKeeps` |
| The receiver of a tablet ended its era in a slow claim. The last owner hid a cell that fell due meanwhile, and the longer limit brought it back. | Such a handover holds the horizon, as a change of rules does. | `sim.TestAHandoverThatChangesRulesBringsNoCellBack` |
| On a tablet that was ahead, each append or increment replaced the column's newest version. | It goes a millisecond beyond that version. | `sim.TestAnAppendOnATabletThatIsAheadReplacesNoVersion` |
| A slice that was written without an age limit had the cluster time as `Judged`. Under a first, lagging limit, a replay in several parts dropped a version that a later delete uncovered. | Such a slice has none. | `tablet.TestAReplayUnderAFirstAgeLimitKeepsAVersionThatADeleteUncovers` |
| Tiering went by the horizon. After an outage or a slow clock, the storage nodes would hold that much more for a whole age limit. | It goes by the cluster time. Fast clocks can now upload windows early; they come back when the clocks are set. | `compaction.TestALagOfExpiryDelaysNoUpload` |

An increment does not follow its column as a put does. It is not held to one call a millisecond, so a busy counter would run into the future.

## What held

- `sim.TestErasUnderRandomChanges` is new. It moves the clocks, changes two families' rules (unions and intersections too), kills servers, and splits, merges, moves, flushes and compacts, all at once. It found nothing.
- **Real leaps.** 7b6468c and 82e4e8d6 ran in a time namespace whose uptime skipped 322 s, stamped cells, and recorded the leap at `confirm-time`. After the upgrade, those cells lived their three minutes,
  to within the 18 s between two reads. No cell returned, and the old backups restored whole. 54a231f has no leaps, and its cells were kept too. This was done once, by hand.
- By reading, the paths of writes and scans have no new lock or allocation for a row, unless the tablet is ahead. A scan copies the rules once if its limits have different lags.

## What is left

None of these was measured.

- A tablet that is ahead takes each server-stamped row as a transaction, until the time has caught up. That can be months.
- Windows are cut only up to the horizon. So `tern compact` under a long lag leaves the lag's span in one slice.
- Compaction goes by a tablet's longest lag, so cells with a short limit hold their space for that much longer.
- Each read walks the list of steps, which only grows.
