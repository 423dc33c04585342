package workclass

import (
	"runtime"
	"testing"
)

func TestCoresAreCountedInFullWhileOneProcessorIsUsed(t *testing.T) {
	all := Cores()
	defer runtime.GOMAXPROCS(all)
	defer UseOneProcessor(false)
	for range 2 {
		if UseOneProcessor(true); Cores() != all || runtime.GOMAXPROCS(0) != 1 {
			t.Errorf("%d cores of %d, and %d processors", Cores(), all, runtime.GOMAXPROCS(0))
		}
	}
}
