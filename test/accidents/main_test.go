// Package accidents tests that operators' mistakes and hardware failures lose no data.
// The tests run real processes, and know Tern only by its command line and its Go client.
//
// Each test fills a cluster, causes one accident, undoes what an operator could undo, and
// calls mustSurvive. A node may refuse to run during the accident.
//
//	go test ./test/accidents                                 # the program in this tree
//	TERN_BINARY=/path/to/tern go test ./test/accidents       # any other build
//
// The fixed waits in these tests say how long a mistake lasts. Most are long enough for a
// lease to expire (5 s) or for two rounds of file collection (10 s each). Do not shorten them.
package accidents

import (
	"flag"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

// defaultParallel replaces go test's default, which is the number of cores. An accident
// mostly waits, so a small machine can run this many too.
const defaultParallel = "12"

func TestMain(m *testing.M) {
	err := flag.Set("test.parallel", defaultParallel) // The command line is parsed later, and overrides this.
	if err != nil {
		panic(err)
	}
	defer testkit.RemoveProgram()
	m.Run()
}

// currentBinary returns the path of the program under test.
func currentBinary(t *testing.T) string { return testkit.Program(t) }
