package transfer

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
)

// B322. The progress files say that all the imports began in one millisecond.
func TestBugImportsThatBeginTogetherOverwriteNothingOfEachOther(t *testing.T) {
	r := newRig(t)
	job := r.job("t", CSV)
	job.Resume = true
	for _, lines := range []int{2500, 1, 2500} {
		im := &Import{Job: job, Timestamp: tern.ServerTime}
		testkit.Check(t, im.save(checkpoint{Version: checkpointVersion, Job: im.job(), Timestamp: nine}))
		testkit.Check(t, im.Run(t.Context(), strings.NewReader("key,f:v\n"+strings.Repeat("k,1\n", lines))))
	}
	testkit.Equal(t, "the cells", len(r.cells("t")), 5001)
}

// B319.
func TestBugASecondExportLeavesTheFirstsFileAlone(t *testing.T) {
	r := newRig(t)
	for _, format := range []Format{CSV, Parquet} {
		path, second := filepath.Join(t.TempDir(), "out"), &Export{Job: r.job(string(format), format), Workers: 1}
		first, err := lockPartial(path)
		testkit.Check(t, err)
		_, err = first.WriteString("the first's")
		testkit.Check(t, err)
		err = second.ToFile(t.Context(), path)
		if left, _ := os.ReadFile(first.Name()); !strings.Contains(fmt.Sprint(err), "another export") || string(left) != "the first's" {
			t.Errorf("%s: the second gave %v, and left %q", format, err, left)
		}
		testkit.Check(t, first.Close())
		testkit.Check(t, second.ToFile(t.Context(), path))
	}
}
