# The check of the upgrade

A reader who wrote none of it went through [720](720-no-node-of-an-earlier-version.md) to [723](723-etcd-in-three-packages.md) and [B149](bugs/649-b149-nodes-used-another-etcd.md), and then two parts of [791](791-the-check-of-imports-and-clones.md).

## The upgrade, by the changelog

Each of 54a231f, 7b6468c and 82e4e8d6 ran once with three masters, three storage nodes and two servers, which were stopped machine by machine. Nobody ran a command to help, and each cluster passed `tern check` 3 s after its start.
Every cell, the list of backups, three restored backups and a copy that the old program had made were the same. A cell with a limit of 90 s went after 90 s, or 100 s from 54a231f, whose status told of that lag. A backup that was to expire did.

A Go client of 82e4e8d6 wrote throughout. 55 writes were acknowledged, and just those were stored. One was unknown, and 1,299 were refused with the advice to rebuild. A new client that was started before the upgrade waited, and then wrote.
The nine examples of 82e4e8d6 compile unchanged and pass.

## Faults

| what happened | fix | test, which failed without it |
| --- | --- | --- |
| **B149.** A learned address passed the check, and another etcd then took it. gRPC reconnected by itself, and about half of 60 writes went there. | Each new connection to a learned address is checked before it carries a call. That costs a second connection and a read. | `etcd.TestAClientUsesNoOtherEtcdThatTakesAnAddressWhichHadPassed` |
| A damaged label was replaced at once by one of format 2. A lone master then raised the version among old nodes, with no way back, and advised `forget-store` for all three. Nothing was lost. | A damaged label counts as an earlier version's. | `accidents.TestANodeWithADamagedLabelWaitsForTheRestOfTheUpgrade` |
| A lone master with a new peer address took itself for a copy, and looked for no old node. | It does so only if its client address is new too. | `embedded.TestOnlyAMemberWithTwoNewAddressesHasNoStoredValues` |
| With an outside etcd, a server of 54a231f woke and registered again, and a table could not be dropped. | Nobody waits for such a server if it has joined during the leader's term. After a change of leader a drop still waits until it has been fenced once. | `accidents.TestSleepersOfVersion1WakeBesideAnOutsideEtcd` |

For B149, to forget a verdict when a roll call finds nobody was not chosen: under overload that would cut off a node whose given masters are all gone.
`TestDamagedLabelIsReplacedNotBelieved` now expects `Earlier`, and also reads the new label back. A label that has been deleted still skips the wait, since a first start has none either and must not wait for etcd.

## B68 is a bug, and not a limit

[722](722-what-is-left-of-b40-and-b68.md) says that a member cannot know what it has forgotten. That holds only until the others have committed a write without it, which it sees to anyway. Each of the two then has all that it may have forgotten.
A member that stored that write's term and index, and voted only in later terms and for logs that reach so far, could vote at once. Ours leaves the voters until it has caught up, because etcd has no such rule.
The one of five could likewise be given the leader's list of members. So B68 is a known issue again, with the expected failure `embedded.TestBugAMemberThatMustCatchUpHasNoVoteMeanwhile`.

## B40's limit stands

One premise was too strong. Google's Go client does send a time, in the header `bigtable-client-attempt-epoch-usec`. But a second caller whose clock is slow sends the same header as the request that was held, and no client need send it.
To refuse old times would narrow the case, and keep such a caller from writing.

## The two cases that need a person stay

Both are upgrades from 7b6468c or before, which recorded nothing of where they ran.

- **The bucket.** The cluster could claim it after the seven days' hold. But if a copy marks the bucket first, an original of those versions cannot object, and would lose files that it reads. Only garbage waits for the person.
- **An absent failure domain.** The other folders are the same bytes as old copies of them, and the absent one may have the later writes. Starting that domain ends the wait too.

## What was only read

- **Forks among new members.** `agreement.go` asked them for the same comparison of claims that guards Raft's requests. A snapshot no longer ends streams of watches, but a client resumed those at the same revision anyway.
  A forked member that is sent a snapshot is behind the others' claim, and their timeline comes after that claim, so its watchers are told of the timeline.
- **`filegc/hold.go`.** No fault was found. A file in `due` was garbage before any later boot, an unknown hold keeps everything, and a leader that has lost the Seqs keeps more.
- **`logs\x01` and `bin\x86`.** The limit stands. A refusal is the only other answer, and the manual of 82e4e8d6 says that `\xNN` is a byte in any file. The export is stored data, and must open.

Nothing here ran under a fleet's load. The upgrades by hand had no bucket and no TLS, which the tests of `accidents` have.
One run of these tests had almost no processor time, at a load of 700 on 24 cores. Eight tests of `accidents` and four of `embedded` failed there: all by timeouts, but for a repeated `tern init` and a port in use.
At a load of 400, with fewer at once, all twelve passed unchanged.
