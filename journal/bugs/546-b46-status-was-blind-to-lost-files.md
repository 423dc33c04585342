# B46: With a file gone from every node, the status asked for nobody

## How it showed
A table's only file was gone from all three nodes, or from the bucket. Every read failed, and `tern status` said that nothing needed a person, so no alert fired. Nor could `TernRepairsStuck` fire: with a node of three lost, the count of repairs was zero.

## Cause
The keeper knows which files exist, and not which are needed. It forgot a file that it could not mend, and counted only the repairs under way. The collector has both lists, and did not compare them.

## Fix
The collector notes each needed file that is not listed, or has no sound copy. One that is so in two rounds running is among the status's needs, and so fires the alert for those. A new file is missing from one listing at most.
A volume with a node that is only down is left out, since the status asks for that node already. What a check finds damaged in the bucket counts too.

The keeper remembers what each volume's last round could not put right. A repair that has failed for two minutes is a need, and so is a closed segment with no copy. The count of repairs includes those, and copies whose node is lost or full.

Nothing but a check reads the bucket's objects through, and a new leader does not know what the last check found.

## Test
`TestBugScriptStatusIsBlindToLostFiles`, `TestBugStatusIsBlindToTheBucket`, `TestBugRepairThatKeepsFailingAsksForNobody` and `TestBugCopiesWithNowhereToGoAreNotCounted`.

## Cost
A look-up for each needed file in each round of collection: not measured. A file with no sound copy is pieced together every 30 s at most.

## Second review

With the same byte bad in all three copies, the status asks for a person, and stops once one copy is put right. But with the catalog's own file gone, no key could be read and the status
asked for nobody: the collector and the assigner waited for the catalog without end, so neither had anything to report. Now a read of the catalog that has failed for
over a minute, for whatever reason, is a need for as long as it does (`sim.TestBugALostFileOfTheCatalogAsksForNobody`).

A further reviewer had the catalog's files rot, emptied, removed and unreadable, with and without a power cut, and with their server or the leader killed. The status asked for a person each time, when
first asked after 80 s. It did not ask for the catalog's sake after any of 48 ordinary kills, pauses, power cuts and losses of quorum of up to 90 s.
