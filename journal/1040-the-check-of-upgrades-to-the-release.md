# The check of upgrades to the release

## Upgrades

**The upgrades were not run by hand.** This check started no cluster of 54a231f, 7b6468c, 82e4e8d6, 7329fbd1 or 0b853633, so it adds nothing to the automatic tests of upgrades.
Built at a27410120, `tern version` says 0.1.0.

The changelog was read beside that of 0b853633. It had two outdated lines beside their replacements, on expiry and on running on one thread. They are deleted.
It again names the flags that an import may need, and says what former MQTT shares can now do. No other step was missing.

## Second reading of changed tests

These were read, and not run.

| commit | finding |
| --- | --- |
| 03f2f6a94 | The oracle allows more lateness, only for a client's cell under slow clocks, and only until a failover's end. The checks of early expiry and of returning cells are the same. P35 and the page on time give both delays. Since b8e8cba48 the oracle counts a failover from 2 s before the masters die, though that page says that earlier timestamps are on time. |
| 7b1735615 | The replacements are as strict about loss, and one compares exact rows. The tests of the plan and the hash lost their subject. Sessions keep their names. |
| 34a81991b | Stricter: the same assertions, with more rows in journals. |
| c97957afa (B196) | No new way to confirm stale records was found. A node objects before `inTouch` is asked, and copied folders and outlasted nodes are doubted whatever it says. The new case needs the same process, the timeline just before, and records that are ahead of the node by under a lease. It does widen a stated limit: a rollback in place to within a lease after a node was cut off, with the third domain off. |
| 37556a1a9 (B197) | The old test is the same, and one is added. Held calls are released before each read of the socket, before a wait for room, and at the connection's end. |

The caveat that a lagging MQTT bridge can put back a deleted or corrected reading is true, and no message is lost by it. A corrected reading heals, and a deleted one stays back.
It now applies to those who keep `--share`, who never chose a standby. The guarantees do not list it.
