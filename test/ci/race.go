package main

import (
	"hash/crc32"
	"slices"
)

// The race detector makes a test five to ten times dearer. So it gets the tests of every package, but only a sample of those
// that start whole clusters, which run much the same code. With -run, -since, -sample 1 or a search, it gets the others too.
const defaultSample = 10

var sampled = []string{simulation, e2e, bench}

// alwaysRaced are the broadest tests of the sampled packages.
var alwaysRaced = []string{
	"TestSchedules", "TestSchedulesThroughRelays", "TestEveryStep", "TestTheVaultThroughSchedules", "TestEveryOffsitePointRestores",
	"TestExpiryUnderRandomClocks", "TestReductionsAgreeWithScansThroughSchedules", "TestLastingFaults", "TestSchedulesThroughGateways",
	"TestChaos", "TestTrafficOutlivesTheLeader", "TestTieringKeepsEveryRowUnderLoadAndFaults", "TestDrainingAStorageNode",
	"TestMastersAreAddedReplacedAndRemoved", "TestEveryCallAndPageIsClosedToThoseWithoutTheRight", "TestOffsiteCommands",
	"TestFleetOnItsOwnCluster",
}

// longModels start no goroutine, and take minutes under the detector.
var longModels = []string{
	"TestWithoutPushbackFilesPileUp", "TestTimeWindowsAgreeWithAMap", "TestWindowsOfWideRowsAgreeWithAMap",
	"TestRowsThatAreBarelyWideCostNoMoreThanTiered", "TestOneWideRowForEachDeviceGetsWindows",
}

// inSample reports whether a job of the step race is run. Each seed of a search takes another sample.
func (o options) inSample(j *job) bool {
	if o.narrowed() || slices.Contains(alwaysRaced, j.test) || !slices.Contains(sampled, j.dir) && !slices.Contains(longModels, j.test) {
		return true
	}
	return (uint64(crc32.ChecksumIEEE([]byte(j.test)))+o.seed)%uint64(o.sample) == 0
}
