# Tests that failed by chance before the release

| test | cause | what was done |
| --- | --- | --- |
| `TestASpareNodeDoesNotEndTheDoubtOfACopy` | A bug: [B196](bugs/696-b196-a-node-that-ran-on-was-doubted.md). | Fixed. |
| The planted bug "remove a journal whose segments are not synced" | `TestAnIdleNodeHasNoJournal` stopped its writers at the first commit, and so caught it only 117 times in 150. | The writers go on for 0.3 s. It then caught it 98 times in 98, and passed 300 times without it. |
| `TestListingAndDeletingSeveralPages`, under the race detector | The test's S3 server took over the client's 5 s to list a page. The promise check had been started on the same cores, and the load was 400. | Nothing. |

The other planted bugs that a single scenario must catch were then tried 12 times each, and none escaped.
